package clientstate

import (
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

// primaryConnection is the connection on which the session is attached.
type primaryConnection struct {
	generation             uint64
	epoch                  int64
	degraded               bool
	receivedAt, nextPingAt time.Duration
	// predatesProbe is set by a NetworkChanged.
	predatesProbe bool
	// reported is the last ping, without its sequence.
	reported protocol.Ping
	// lastSentID is the last request sent on this connection.
	lastSentID uint64
	// resendAt, if not 0, is when the pending requests are sent again after a retry outcome.
	resendAt time.Duration
}

func (c *Client) handleReceived(received Received) {
	c.emit(received)
	attempt, message := c.findAttempt(received.Generation), received.Message
	if !isWrongClusterRefusal(message) {
		clear(c.refusedSince)
	}
	switch {
	case attempt == nil && c.isStandby(received.Generation):
		c.handleStandbyMessage(message)
	case attempt == nil && !c.isPrimary(received.Generation):
		// The client has closed this connection.
	case attempt != nil && isWrongClusterRefusal(message):
		c.handleRefusal(attempt, message.Error)
	case message.Error != nil && message.Error.IsFinal():
		c.handleFinalError(message.Error)
	case attempt != nil:
		c.handleAttemptMessage(attempt, message)
	default:
		c.handlePrimaryMessage(message)
	}
}

func (c *Client) handleClosed(generation uint64) {
	if attempt := c.findAttempt(generation); attempt != nil {
		c.failAttempt(attempt)
	} else if c.isPrimary(generation) {
		c.closePrimary()
	} else if c.isStandby(generation) {
		c.closeStandby()
	}
}

func (c *Client) isPrimary(generation uint64) bool {
	return c.primary != nil && c.primary.generation == generation
}

// observeEpoch closes the connection to an owner that is known to be stale. Its messages are thereby
// ignored, and its media is kept until there is a new transport.
func (c *Client) observeEpoch(epoch int64) {
	c.epoch = max(c.epoch, epoch)
	if c.primary != nil && c.primary.epoch < c.epoch {
		c.closePrimary()
	}
}

func (c *Client) handlePrimaryMessage(message protocol.ServerMessage) {
	if !c.isOwnerResponsive() {
		// The answer may be queued behind this message.
		c.transport.offeredAt = c.uptime
	}
	c.primary.receivedAt = c.uptime
	switch {
	case message.Events != nil && !c.isJoinCanceled(): // A canceled join may have no roster.
		c.applyEvents(message.Events)
	case message.Outcome != nil:
		c.handleOutcome(*message.Outcome)
	case message.Negotiation != nil:
		c.handleNegotiation(*message.Negotiation)
	case message.Heartbeat != nil:
		c.handleHeartbeat(*message.Heartbeat)
	case message.Paused != nil:
		c.setPaused(message.Paused.TrackIDs)
	case message.Redirect != nil:
		c.closePrimary()
		c.followRedirect(*message.Redirect)
	case message.Error != nil && message.Error.Code == protocol.CodeTransportFailed:
		c.rebuildTransport()
	case message.Error != nil:
		c.closePrimary()
	}
}

func (c *Client) applyEvents(events []protocol.Event) {
	for index, event := range events {
		if event.Sequence <= c.roster.Sequence {
			continue
		}
		var err error
		before := c.roster
		if !event.Type.IsKnown() && event.Sequence == before.Sequence+1 {
			c.roster.Sequence = event.Sequence
		} else if c.roster, err = before.Apply(event); err != nil {
			c.endSession(fmt.Errorf("node %s broke the protocol: %w", c.welcome.Node.Name, err))
			return
		}
		c.restrictPreviousTransport(event, events[index+1:])
		c.reportModeration(before, event)
		c.emit(Applied{Event: event})
	}
}

func (c *Client) handleHeartbeat(heartbeat protocol.Heartbeat) {
	c.primary.degraded = heartbeat.Degraded
	if len(heartbeat.FallbackURLs) > 0 {
		c.welcome.FallbackURLs = heartbeat.FallbackURLs
	}
	if heartbeat.Standby != nil {
		c.nameStandby(heartbeat.Standby)
	}
	c.handover.phase = heartbeat.Handover
}

func (c *Client) setPaused(trackIDs []string) {
	if !slices.Equal(trackIDs, c.pausedTrackIDs) {
		c.pausedTrackIDs = trackIDs
		c.emit(PausedChanged{TrackIDs: trackIDs})
	}
}

// advancePrimary sends what is due. Requests precede the offer that reflects them.
func (c *Client) advancePrimary() {
	if c.primary == nil {
		return
	}
	if c.uptime-c.primary.receivedAt >= abandonTimeout {
		c.closePrimary()
		return
	}
	c.sendRequests()
	c.advanceNegotiation()
	if c.primary != nil {
		c.sendPingIfDue()
	}
}

// sendPingIfDue does not wait for the interval with a change that a handover is waiting for.
func (c *Client) sendPingIfDue() {
	ping := protocol.Ping{StandbyURL: c.getReadyStandbyURL(), MediaReady: c.isPreparedForHandover()}
	if ping != c.primary.reported || c.uptime >= c.primary.nextPingAt {
		c.primary.reported, c.primary.nextPingAt = ping, c.uptime+protocol.PingInterval
		if len(c.attempts) == 0 { // Otherwise the owner could trim the events that a pending Hello asks for.
			ping.Sequence = c.roster.Sequence
		}
		c.sendOnPrimary(protocol.ClientMessage{Ping: &ping})
	}
}

func (c *Client) sendOnPrimary(message protocol.ClientMessage) {
	c.emit(Send{Generation: c.primary.generation, Message: message})
}

func (c *Client) closePrimary() {
	if c.primary != nil {
		c.emit(Close{Generation: c.primary.generation})
		c.primary = nil
	}
}

// isOwnerResponsive reports whether the primary connection works, even if the owner cannot commit.
func (c *Client) isOwnerResponsive() bool {
	return c.primary != nil && c.uptime-c.primary.receivedAt < silenceTimeout
}
