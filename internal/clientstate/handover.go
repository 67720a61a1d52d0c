package clientstate

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// previousTransportTimeout is the time after which the old owner has stopped forwarding.
const previousTransportTimeout = 2 * time.Second

// handover is the client's side of a planned move.
type handover struct {
	phase protocol.HandoverPhase
	// previousID is the transport to the old owner, or 0.
	previousID uint64
	startedAt  time.Duration
	// announcedAt is the last time at which the owner was heard while it planned a move.
	announcedAt time.Duration
	selection   SelectTransports
}

// setHandoverPhase closes the previous transport at once when the handover is over, because the next
// event may be a mute that the old owner does not enforce.
func (c *Client) setHandoverPhase(phase protocol.HandoverPhase) {
	if c.handover.phase = phase; phase == protocol.HandoverNone {
		c.closePreviousTransport()
	}
}

func (c *Client) advanceHandover() {
	if c.isStandbyUrgent() && c.isOwnerHeard() {
		c.handover.announcedAt = c.uptime
	}
	if c.uptime-c.handover.startedAt >= previousTransportTimeout {
		c.closePreviousTransport()
	}
	c.selectTransports()
}

func (c *Client) selectTransports() {
	selection := SelectTransports{PreviousID: c.handover.previousID, Switching: c.handover.phase == protocol.HandoverSwitch}
	if c.transport != nil {
		selection.CurrentID = c.transport.id
	}
	if selection != c.handover.selection {
		c.handover.selection = selection
		c.emit(selection)
	}
}

// isMovingAsPlanned reports whether the client is between two owners with its media flowing, which the
// application need not know.
func (c *Client) isMovingAsPlanned() bool {
	isMediaFlowing := c.handover.previousID != 0 || c.transport != nil && c.transport.ready
	return isMediaFlowing && c.handover.announcedAt != 0 && c.uptime-c.handover.announcedAt < reconnectingTimeout
}

// isPreparedForHandover returns the value of Ping.MediaReady.
func (c *Client) isPreparedForHandover() bool {
	negotiator := c.transport.negotiator
	if c.handover.phase != protocol.HandoverPrepare || c.roster.Sequence < c.welcome.Sequence || !c.isMediaReady() {
		return false
	}
	subscriptionCount := 0
	for range c.roster.Subscriptions(c.welcome.Identity) {
		subscriptionCount++
	}
	return len(negotiator.Receiving()) == subscriptionCount
}

func (c *Client) closePreviousTransport() {
	if id := c.handover.previousID; id != 0 {
		c.handover.previousID = 0
		c.selectTransports()
		c.emit(CloseTransport{TransportID: id})
	}
}
