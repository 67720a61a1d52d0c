package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// A standby is dialed minStandbyDelay plus up to standbyJitter after a welcome or a failure, so
	// that its handshake does not compete with the restore of the client's own room.
	minStandbyDelay = 500 * time.Millisecond
	standbyJitter   = 1500 * time.Millisecond
	// standbySetupTimeout covers the dial, the Hello and the DTLS handshake.
	standbySetupTimeout = 5 * time.Second
	// standbyRecoveryTimeout exceeds the 6 s after which an ICE agent sends the successor of a lost consent check
	// (RFC 7675, section 5.1).
	standbyRecoveryTimeout = 7 * time.Second
	// standbyPingInterval is below the idle timeout of common proxies.
	standbyPingInterval = 20 * time.Second
)

// placeholderIntent gives the standby offer the one section that ICE and DTLS need.
var placeholderIntent = []negotiation.Track{{ID: "standby"}}

// standby is an idle connection and transport at the node that will take the room next. A resume on it
// is an attempt with the same generation.
type standby struct {
	generation           uint64
	url                  string
	dialedAt, nextPingAt time.Duration
	negotiator           *negotiation.Negotiator
	// answered allows a resume, ready tells that the transport is connected, and promoted that the
	// node has claimed the room.
	answered, ready, promoted bool
	firstOffer                *negotiation.Output
	// recoveryDeadline is set when a ready transport disconnects.
	recoveryDeadline time.Duration
}

func (c *Client) isStandby(generation uint64) bool {
	return c.standby != nil && c.standby.generation == generation
}

func (c *Client) nameStandby(named *protocol.Standby) {
	c.welcome.Standby = named
	c.scheduleStandby(0)
	if c.isStandbyUrgent() {
		c.handover.announcedTime = c.now
	}
}

func (c *Client) isStandbyUrgent() bool {
	return c.welcome != nil && c.welcome.Standby != nil && c.welcome.Standby.Urgent
}

func (c *Client) scheduleStandby(urgentDelay time.Duration) {
	c.nextStandbyAt = c.uptime + urgentDelay
	if !c.isStandbyUrgent() {
		c.nextStandbyAt = c.uptime + minStandbyDelay + time.Duration(c.config.Random.Int64N(int64(standbyJitter)))
	}
}

// advanceStandby keeps a standby where the owner has named one. It changes nothing during a search.
func (c *Client) advanceStandby() {
	if c.search != nil {
		return
	}
	named, current := c.welcome.Standby, c.standby
	isExpected := named != nil && (named.Urgent || !c.config.NoStandby)
	switch {
	case current == nil:
		if isExpected && c.uptime >= c.nextStandbyAt {
			c.standby = &standby{generation: c.dialNode(named.URL), url: named.URL, dialedAt: c.uptime, nextPingAt: c.uptime + standbyPingInterval}
		}
	case !isExpected, current.url != named.URL, c.hasStandbyTimedOut():
		c.closeStandby()
	case c.uptime >= current.nextPingAt:
		current.nextPingAt = c.uptime + standbyPingInterval
		c.emit(Send{Generation: current.generation, Message: protocol.ClientMessage{Ping: &protocol.Ping{}}})
	}
}

// hasStandbyTimedOut lets a disconnected transport recover, unless a planned handover is waiting for it.
func (c *Client) hasStandbyTimedOut() bool {
	mayRecover := c.uptime < c.standby.recoveryDeadline && !c.isStandbyUrgent()
	return !c.standby.ready && !mayRecover && c.uptime-c.standby.dialedAt >= standbySetupTimeout
}

func (c *Client) sendStandbyHello() {
	if c.welcome.Standby == nil {
		c.closeStandby()
		return
	}
	standby := c.standby
	standby.negotiator = c.newNegotiator()
	standby.negotiator.SetIntent(placeholderIntent)
	c.emit(Send{Generation: standby.generation, Message: protocol.ClientMessage{Hello: &protocol.Hello{
		Standby: &protocol.StandbyRequest{Room: c.welcome.Room, Ticket: c.welcome.Standby.Ticket},
		StoreID: c.welcome.StoreID, Secret: c.config.Secret, Generation: standby.generation, Offer: standby.negotiator.Negotiate().Message.Offer,
	}}})
}

// handleStandbyMessage handles a message on a standby connection that has no resume pending.
func (c *Client) handleStandbyMessage(message protocol.ServerMessage) {
	standby := c.standby
	c.observeEpoch(message.Epoch)
	switch {
	case message.Promotion:
		standby.promoted = true
	case message.StandbyAnswer != nil && standby.negotiator != nil && !standby.answered:
		if _, err := standby.negotiator.Receive(protocol.Negotiation{Reply: message.StandbyAnswer}); err != nil {
			c.closeStandby()
			return
		}
		standby.negotiator.Reset()
		standby.answered = true
		c.configureTransport(standby.generation, standby.negotiator, protocol.Node{URL: standby.url})
	case message.IsLast(), message.Welcome != nil, message.StandbyAnswer != nil:
		// An error, or the reply to a resume that was withdrawn.
		c.closeStandby()
	}
}

func (c *Client) handleStandbyPath(state PathState) {
	if c.standby.ready && state == PathDisconnected {
		c.standby.recoveryDeadline = c.uptime + standbyRecoveryTimeout
	}
	if c.standby.ready = state == PathConnected; state == PathFailed {
		c.closeAttempts(func(attempt *attempt) bool { return c.isStandby(attempt.generation) })
		c.closeStandby()
	}
}

// withdrawFromStandby cancels the resume on the standby connection, if it matches, and keeps the standby.
func (c *Client) withdrawFromStandby(matches func(*attempt) bool) {
	c.attempts = slices.DeleteFunc(c.attempts, func(attempt *attempt) bool {
		if !c.isStandby(attempt.generation) || !matches(attempt) {
			return false
		}
		c.emit(Send{Generation: attempt.generation, Message: protocol.ClientMessage{Withdraw: true}})
		return true
	})
}

// getReadyStandbyURL returns the value of Ping.StandbyURL.
func (c *Client) getReadyStandbyURL() string {
	if !c.isStandbyUrgent() || c.standby == nil || !c.standby.ready {
		return ""
	}
	return c.standby.url
}

func (c *Client) closeStandby() {
	if c.standby != nil {
		c.emit(Close{Generation: c.standby.generation})
		c.emit(CloseTransport{TransportID: c.standby.generation})
		c.standby = nil
		c.scheduleStandby(firstRetryDelay)
	}
}
