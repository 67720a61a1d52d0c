package cluster

import (
	"crypto/hmac"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxStandbysPerRoom leaves room for the connections of sessions that have ended.
const maxStandbysPerRoom = 2 * protocol.MaxParticipants

// standbyRoom has the idle connections of a room that another node owns.
type standbyRoom struct {
	// endpoint is nil until the media has opened. The offers wait for it.
	endpoint *owner.MediaEndpoint
	entries  []*standbyEntry
}

type standbyEntry struct {
	owner.Standby
	secretHash room.SecretHash
	// epoch is that of the owner that signed the ticket.
	epoch int64
	// offer is nil once it is answered.
	offer *protocol.Offer
}

func (a *Agent) admitStandby(name string, attach owner.Attach) {
	hash := room.HashSecret(attach.Hello.Secret)
	if reason := a.checkStandby(name, attach.Hello, hash); reason != "" {
		a.refuseStandby(attach.Connection, reason)
		return
	}
	if a.standbys[name] == nil {
		a.standbys[name] = &standbyRoom{}
		a.emit(OpenStandbyMedia{Room: name})
	}
	added := &standbyEntry{
		Standby: owner.Standby{Connection: attach.Connection}, secretHash: hash,
		epoch: a.directory.getOwner(name).Epoch, offer: attach.Hello.Offer,
	}
	standbys := a.standbys[name]
	standbys.entries = append(standbys.entries, added)
	oldest, isFull := standbys.entries[0], len(standbys.entries) > maxStandbysPerRoom
	a.closeStandbys(name, "displaced by a newer standby", func(entry *standbyEntry) bool {
		return entry != added && entry.secretHash == hash || isFull && entry == oldest
	})
}

// checkStandby returns why the standby is refused, or "".
func (a *Agent) checkStandby(name string, hello protocol.Hello, hash room.SecretHash) (reason string) {
	expectedTicket := a.config.TicketKey.SignTicket(name, a.directory.getOwner(name).Epoch, hash)
	switch {
	case !hmac.Equal([]byte(hello.Standby.Ticket), []byte(expectedTicket)):
		return "ticket is not from the owner that this node knows"
	case a.drain.active:
		return "node is draining"
	case a.running[name] != nil:
		return "node owns the room"
	default:
		return ""
	}
}

// getStandbyEpoch returns the epoch under which the session opened its standby here, or 0 if it has none.
func (a *Agent) getStandbyEpoch(name string, hash room.SecretHash) int64 {
	if standbys := a.standbys[name]; standbys != nil {
		for _, entry := range standbys.entries {
			if entry.secretHash == hash {
				return entry.epoch
			}
		}
	}
	return 0
}

func (a *Agent) handleStandbyMediaOpened(opened StandbyMediaOpened) {
	if standbys := a.standbys[opened.Room]; standbys != nil {
		standbys.endpoint = &opened.Endpoint
		a.reconcileStandbys(opened.Room)
	}
}

// closeStandbys closes the standby connections of a room that match.
func (a *Agent) closeStandbys(name, reason string, matches func(*standbyEntry) bool) {
	standbys := a.standbys[name]
	if standbys == nil {
		return
	}
	standbys.entries = slices.DeleteFunc(standbys.entries, func(entry *standbyEntry) bool {
		if !matches(entry) {
			return false
		}
		a.withdrawHello(name, entry.Connection)
		a.refuseStandby(entry.Connection, reason)
		return true
	})
	a.reconcileStandbys(name)
}

// reconcileStandbys answers the waiting offers, after the table that admits their transports.
func (a *Agent) reconcileStandbys(name string) {
	standbys := a.standbys[name]
	if standbys.endpoint == nil {
		return
	}
	var replies []Effect
	standbys.entries = slices.DeleteFunc(standbys.entries, func(entry *standbyEntry) bool {
		if entry.offer == nil {
			return false
		}
		reply := a.answerStandby(entry, *standbys.endpoint)
		replies = append(replies, SendToClient{Connection: entry.Connection, Message: reply})
		return reply.IsLast()
	})
	if len(standbys.entries) == 0 {
		delete(a.standbys, name)
		a.emit(CloseStandbyMedia{Room: name})
	} else {
		a.emit(UpdateStandbyMedia{Room: name, Table: owner.BuildStandbyTable(standbys.listStandbys())})
	}
	a.effects = append(a.effects, replies...)
}

func (a *Agent) answerStandby(entry *standbyEntry, endpoint owner.MediaEndpoint) protocol.ServerMessage {
	negotiator := owner.NewNegotiator(endpoint, a.config.Random)
	output, err := negotiator.Receive(protocol.Negotiation{Offer: entry.offer})
	if err != nil {
		return protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeTransportFailed, "%v", err)}
	}
	if _, negotiated := negotiator.Remote(); !negotiated {
		return protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeTransportFailed, "offer has no acceptable section")}
	}
	negotiator.Reset()
	entry.Negotiator, entry.offer = negotiator, nil
	return protocol.ServerMessage{StandbyAnswer: output.Message.Reply}
}

// takeStandbys removes the standbys of a room that was claimed, for its owner.
func (a *Agent) takeStandbys(name string) []owner.Standby {
	standbys := a.standbys[name]
	if standbys == nil {
		return nil
	}
	if standbys.endpoint == nil {
		a.closeStandbys(name, "node owns the room", matchAnyStandby)
	}
	delete(a.standbys, name)
	return standbys.listStandbys()
}

func (s *standbyRoom) listStandbys() []owner.Standby {
	standbys := make([]owner.Standby, len(s.entries))
	for index, entry := range s.entries {
		standbys[index] = entry.Standby
	}
	return standbys
}

func (a *Agent) refuseStandby(id owner.ConnectionID, reason string) {
	a.emit(SendToClient{Connection: id, Message: protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeRetry, Message: reason}}})
}

func matchAnyStandby(*standbyEntry) bool { return true }
