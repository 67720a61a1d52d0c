package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/negotiation"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/protocol"
)

// attemptTimeout ends a dial, or a Hello whose node has gone silent. It allows four round trips of
// 700 ms for DNS, TCP, TLS and the upgrade.
const attemptTimeout = 3 * time.Second

// attempt is a connection that has not been welcomed.
type attempt struct {
	generation uint64
	url        string
	heardAt    time.Duration
	// isProbe marks a connection that only tests whether the node can be reached.
	isProbe bool

	// The remaining fields are set with the Hello. negotiator holds the first offer of the
	// transport that a Welcome may put in use.
	negotiator  *negotiation.Negotiator
	transitions []negotiation.Transition
	lastSentID  uint64
}

func (a *attempt) sentHello() bool {
	return a.negotiator != nil
}

func (c *Client) dial(url string) *attempt {
	c.lastGeneration++
	dialed := &attempt{generation: c.lastGeneration, url: url, heardAt: c.uptime}
	c.attempts = append(c.attempts, dialed)
	c.emit(Dial{Generation: dialed.generation, URL: url})
	return dialed
}

func (c *Client) findAttempt(generation uint64) *attempt {
	for _, attempt := range c.attempts {
		if attempt.generation == generation {
			return attempt
		}
	}
	return nil
}

func (c *Client) hasHelloAt(url string) bool {
	return slices.ContainsFunc(c.attempts, func(attempt *attempt) bool { return attempt.url == url && attempt.sentHello() })
}

func (c *Client) closeAttempts(matches func(*attempt) bool) {
	c.attempts = slices.DeleteFunc(c.attempts, func(attempt *attempt) bool {
		if !matches(attempt) {
			return false
		}
		c.emit(Close{Generation: attempt.generation})
		return true
	})
}

func (c *Client) closeAttempt(closed *attempt) {
	c.closeAttempts(func(attempt *attempt) bool { return attempt == closed })
}

func (c *Client) failAttempt(failed *attempt) {
	c.closeAttempt(failed)
	c.recordFailure(failed.url)
}

func (c *Client) expireAttempts() {
	c.closeAttempts(func(attempt *attempt) bool { return c.uptime-attempt.heardAt >= attemptTimeout })
}

func (c *Client) handleOpened(generation uint64) {
	opened := c.findAttempt(generation)
	switch {
	case opened == nil:
	case opened.isProbe:
		c.closeAttempt(opened)
		if c.primary != nil {
			c.sendPing(opened.url)
		}
	default:
		// One node has at most one Hello, so the client never gets a Welcome that it has superseded.
		c.closeAttempts(func(other *attempt) bool { return other != opened && other.url == opened.url })
		opened.heardAt = c.uptime
		c.emit(Send{Generation: generation, Message: protocol.ClientMessage{Hello: c.buildHello(opened)}})
	}
}

func (c *Client) buildHello(opened *attempt) *protocol.Hello {
	hello := &protocol.Hello{Secret: c.config.Secret, Generation: opened.generation, Epoch: c.epoch}
	if c.search != nil {
		hello.Suspects = slices.Clone(c.search.suspects)
		hello.Redirected = c.search.addTarget(opened.url, c.uptime).incarnation != ""
	}

	opened.negotiator = c.newNegotiator()
	output := opened.negotiator.Negotiate()
	if opened.transitions = output.Transitions; output.Message != nil {
		hello.Offer = output.Message.Offer
	}

	if c.welcome == nil {
		hello.Join = &c.config.Join
		return hello
	}
	hello.Resume = &protocol.Resume{Room: c.welcome.Room, Sequence: c.roster.Sequence}
	if c.transport != nil {
		hello.Resume.TransportID = c.transport.id
	}
	for _, pending := range c.getSendableRequests() {
		hello.Resume.Requests = append(hello.Resume.Requests, pending.Request)
		opened.lastSentID = pending.ID
	}
	return hello
}

func (c *Client) handleAttemptMessage(attempt *attempt, message protocol.ServerMessage) {
	attempt.heardAt = c.uptime
	switch {
	case message.Redirect != nil:
		c.closeAttempt(attempt)
		c.followRedirect(*message.Redirect)
	case message.Welcome != nil && c.canAcceptWelcome(attempt, message):
		c.acceptWelcome(attempt, message.Epoch, *message.Welcome)
	case message.Welcome != nil, message.Error != nil:
		c.failAttempt(attempt)
	}
}

func (c *Client) canAcceptWelcome(welcomed *attempt, message protocol.ServerMessage) bool {
	// The client may have discarded the transport that its Hello asked to keep.
	transportID := message.Welcome.TransportID
	hasTransport := transportID == welcomed.generation || c.transport != nil && c.transport.id == transportID
	return welcomed.sentHello() && hasTransport && message.Epoch >= c.epoch
}

func (c *Client) acceptWelcome(welcomed *attempt, epoch int64, welcome protocol.Welcome) {
	c.closePrimary()
	c.closeAttempts(func(other *attempt) bool { return other != welcomed })
	c.attempts, c.search = nil, nil
	if c.welcome == nil {
		c.roster = room.NewRoster(welcome.Sequence, welcome.Participants)
	}
	c.welcome, c.epoch = &welcome, epoch
	c.primary = &primaryConnection{
		generation: welcomed.generation, epoch: epoch, lastSentID: welcomed.lastSentID,
		heardAt: c.uptime, nextPingAt: c.uptime + protocol.PingInterval,
	}
	c.emit(Attached{Generation: welcomed.generation, Epoch: epoch, Welcome: welcome})

	if welcome.TransportID == welcomed.generation {
		c.replaceTransport(welcomed)
	} else {
		c.continueTransport()
	}
}
