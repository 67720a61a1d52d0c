package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// switchTimeout is how long after leaving the old owner a publisher switches without being told
	// to. The new owner's own timeout is shorter, unless it is starved; the old one forwards for 1.8 s.
	switchTimeout = 1200 * time.Millisecond
	// previousTransportTimeout also lets the old owner's last packets arrive.
	previousTransportTimeout = 3 * time.Second
)

// handover is the client's side of a planned move.
type handover struct {
	phase protocol.HandoverPhase
	// previousID is the transport to the old owner, or 0.
	previousID uint64
	startedAt  time.Duration
	// announcedTime is the time of the owner's last message while it planned a move. It is not on the run
	// clock, because the old owner's timer does not wait for a starved client.
	announcedTime time.Time
	selection     SelectTransports
}

// restrictPreviousTransport keeps the old owner, whose table is frozen, from bypassing event.
// laterEvents follow it in the same message.
func (c *Client) restrictPreviousTransport(event protocol.Event, laterEvents []protocol.Event) {
	isResubscribe := func(later protocol.Event) bool {
		return later.Type == protocol.EventSubscribed && later.Identity == event.Identity && later.TrackID == event.TrackID
	}
	isFromOldOwner := event.Sequence <= c.welcome.Sequence && event.Epoch != c.primary.epoch
	switch {
	case c.handover.previousID == 0 || !canStopStream(event.Type):
	case !isFromOldOwner:
		c.closePreviousTransport()
	case event.Type == protocol.EventUnsubscribed && event.Identity == c.welcome.Identity && !slices.ContainsFunc(laterEvents, isResubscribe):
		// The old owner enforces its other events at once, but this one only if the store's reply reaches it.
		c.emit(StopReceiving{TransportID: c.handover.previousID, TrackID: event.TrackID})
	}
}

func canStopStream(eventType protocol.EventType) bool {
	switch eventType {
	case protocol.EventMuted, protocol.EventUnpublished, protocol.EventUnsubscribed, protocol.EventLeft, protocol.EventReplaced,
		protocol.EventModeratorMuted, protocol.EventGrantsChanged:
		return true
	default:
		return false
	}
}

func (c *Client) advanceHandover() {
	if c.isStandbyUrgent() && c.isOwnerResponsive() {
		c.handover.announcedTime = c.now
	}
	if c.uptime-c.handover.startedAt >= previousTransportTimeout {
		c.closePreviousTransport()
	}
	c.selectTransports()
}

func (c *Client) selectTransports() {
	var selection SelectTransports
	if c.handover.previousID != 0 && c.handover.phase != protocol.HandoverNone {
		selection.PreviousID = c.handover.previousID
		selection.Switching = c.handover.phase == protocol.HandoverSwitch || c.now.Sub(c.handover.announcedTime) >= switchTimeout
	}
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
	return isMediaFlowing && c.now.Sub(c.handover.announcedTime) < reconnectingTimeout
}

// isPreparedForHandover returns the value of Ping.MediaReady.
func (c *Client) isPreparedForHandover() bool {
	negotiator := c.transport.negotiator
	if c.handover.phase != protocol.HandoverPrepare || c.roster.Sequence < c.welcome.Sequence || !c.isMediaReady() {
		return false
	}
	return len(negotiator.Receiving()) == c.roster.CountSubscriptions(c.welcome.Identity)
}

func (c *Client) closePreviousTransport() {
	if id := c.handover.previousID; id != 0 {
		c.handover.previousID = 0
		c.selectTransports()
		c.emit(CloseTransport{TransportID: id})
	}
}
