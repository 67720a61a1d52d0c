package owner

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// promotionTimeout closes a standby connection on which no resume follows the promotion.
const promotionTimeout = 5 * time.Second

// Standby is a client's idle connection and transport at a node that does not own its room.
type Standby struct {
	Connection ConnectionID
	// Negotiator has both endpoints and no section.
	Negotiator *negotiation.Negotiator
}

// BuildStandbyTable returns the table that keeps the transports of standbys connected.
func BuildStandbyTable(standbys []Standby) table.Table {
	var idle table.Table
	for _, standby := range standbys {
		idle.Transports = append(idle.Transports, *buildIdleEntry(standby.Connection, standby.Negotiator))
	}
	return idle
}

// TicketKey is the secret with which the nodes of a cluster sign and verify standby tickets.
type TicketKey string

// SignTicket returns the ticket that admits one session's standby under one epoch.
func (k TicketKey) SignTicket(roomName string, epoch int64, hash room.SecretHash) string {
	mac := hmac.New(sha256.New, []byte(k))
	_, _ = fmt.Fprintf(mac, "%d %x %s", epoch, hash, roomName)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// nameStandby returns where the session's client is to keep its standby, or nil if there is no other node.
func (o *Owner) nameStandby(session *session) *protocol.Standby {
	standby := &protocol.Standby{Ticket: o.config.TicketKey.SignTicket(o.config.Room, o.config.Epoch, session.hash)}
	switch {
	case o.outgoing.target != nil:
		standby.URL, standby.Urgent = o.outgoing.target.URL, true
	case len(o.status.FallbackURLs) > 0:
		standby.URL = o.status.FallbackURLs[0]
	default:
		return nil
	}
	return standby
}

// promoteStandbys makes every client resume, whether or not it has noticed that its owner is gone.
func (o *Owner) promoteStandbys() {
	o.standbys, o.config.Standbys = o.config.Standbys, nil
	for _, standby := range o.standbys {
		o.sendMessage(standby.Connection, protocol.ServerMessage{Promotion: true})
	}
}

// takeStandby returns the negotiator of the connection's standby transport, or nil if it has none.
func (o *Owner) takeStandby(id ConnectionID) *negotiation.Negotiator {
	index := slices.IndexFunc(o.standbys, func(standby Standby) bool { return standby.Connection == id })
	if index < 0 {
		return nil
	}
	negotiator := o.standbys[index].Negotiator
	o.standbys = slices.Delete(o.standbys, index, index+1)
	return negotiator
}

func (o *Owner) expireStandbys() {
	if o.uptime < promotionTimeout {
		return
	}
	for _, standby := range o.standbys {
		o.sendError(standby.Connection, protocol.Errorf(protocol.CodeRetry, "no resume within %s of the promotion", promotionTimeout))
		o.tableChanged = true
	}
	o.standbys = nil
}
