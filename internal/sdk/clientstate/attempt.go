package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/roster"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// dialTimeout allows four round trips of 700 ms, for DNS, TCP, TLS and the upgrade.
	dialTimeout = 3 * time.Second
	// minHelloTimeout is three heartbeats of a node that holds the Hello. Once it has passed in a search,
	// maxHelloTimeout applies, so that an overloaded node does not welcome only connections that have closed.
	minHelloTimeout = 1500 * time.Millisecond
	maxHelloTimeout = 5 * time.Second
)

// attempt is a connection that has not been welcomed.
type attempt struct {
	generation uint64
	url        string
	receivedAt time.Duration
	// replied is set by any message from the node.
	replied bool
	// isSweep counts the attempt toward maxSweepAttemptCount.
	isSweep bool

	// The remaining fields are set with the Hello. negotiator holds the first offer of the
	// transport that a Welcome may put in use.
	negotiator *negotiation.Negotiator
	firstOffer negotiation.Output
	lastSentID uint64
	isJoin     bool
}

func (a *attempt) sentHello() bool {
	return a.negotiator != nil
}

func (c *Client) dialNode(url string) (generation uint64) {
	c.lastGeneration++
	c.emit(Dial{Generation: c.lastGeneration, URL: url})
	return c.lastGeneration
}

// startAttempt uses the standby connection if it leads to url.
func (c *Client) startAttempt(url string) *attempt {
	started := &attempt{url: url, receivedAt: c.uptime}
	c.attempts = append(c.attempts, started)
	standby := c.standby
	if standby == nil || !standby.answered || standby.url != url {
		started.generation = c.dialNode(url)
		return started
	}
	// Every resume on this connection has the same offer, because the node may answer one that was withdrawn.
	if standby.firstOffer == nil {
		c.setIntent(standby.negotiator)
		standby.firstOffer = new(standby.negotiator.Negotiate())
	}
	started.generation, started.negotiator, started.firstOffer = standby.generation, standby.negotiator, *standby.firstOffer
	c.sendHello(started)
	return started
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
		if c.isStandby(attempt.generation) {
			c.closeStandby()
		} else {
			c.emit(Close{Generation: attempt.generation})
		}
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

// expireAttempts also closes a Hello that has outlived its search, because no ping confirms events while it is pending.
func (c *Client) expireAttempts() {
	helloTimeout := maxHelloTimeout
	if c.search != nil && !c.search.hasHelloExpired {
		helloTimeout = minHelloTimeout
	}
	c.closeAttempts(func(attempt *attempt) bool {
		silence := c.uptime - attempt.receivedAt
		if !attempt.sentHello() {
			return silence >= dialTimeout
		}
		if silence >= helloTimeout && c.search != nil {
			c.search.hasHelloExpired = true
		}
		return silence >= helloTimeout
	})
}

func (c *Client) handleOpened(generation uint64) {
	if c.isStandby(generation) {
		c.sendStandbyHello()
	} else if opened := c.findAttempt(generation); opened != nil {
		opened.receivedAt, opened.negotiator = c.uptime, c.newNegotiator()
		c.setIntent(opened.negotiator)
		opened.firstOffer = opened.negotiator.Negotiate()
		c.sendHello(opened)
	}
}

func (c *Client) sendHello(opened *attempt) {
	// One URL has at most one Hello. If two URLs lead to one node, Hello.PendingGenerations makes it refuse the second.
	c.closeAttempts(func(other *attempt) bool { return other != opened && other.url == opened.url })
	c.emit(Send{Generation: opened.generation, Message: protocol.ClientMessage{Hello: c.buildHello(opened)}})
}

func (c *Client) buildHello(opened *attempt) *protocol.Hello {
	hello := &protocol.Hello{Secret: c.config.Secret, Generation: opened.generation, Epoch: c.epoch}
	if c.search != nil {
		hello.Suspects = slices.Clone(c.search.suspects)
		hello.Redirected = c.search.addTarget(opened.url, c.uptime).incarnation != ""
	}
	if message := opened.firstOffer.Message; message != nil {
		hello.Offer = message.Offer
	}
	for _, other := range c.attempts {
		if other.generation < opened.generation {
			hello.PendingGenerations = append(hello.PendingGenerations, other.generation)
		}
	}

	if c.welcome != nil {
		hello.StoreID = c.welcome.StoreID
	} else if !c.isJoinCanceled() {
		hello.Join, opened.isJoin, c.hasSentJoin = &c.config.Join, true, true
		return hello
	}
	hello.Resume = &protocol.Resume{Room: c.getRoomName(), Sequence: c.roster.Sequence}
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
	attempt.receivedAt, attempt.replied = c.uptime, true
	switch {
	case message.Promotion:
		c.observeEpoch(message.Epoch)
	case message.Redirect != nil:
		c.closeAttempt(attempt)
		c.followRedirect(*message.Redirect)
	case message.Welcome != nil && c.canAcceptWelcome(attempt, message):
		c.acceptWelcome(attempt, message.Epoch, *message.Welcome)
	case message.Error != nil && message.Error.Code == protocol.CodeNoCapacity:
		c.postponeSearch()
	case message.Welcome != nil, message.Error != nil:
		c.failAttempt(attempt)
	case message.Heartbeat != nil && c.search == nil:
		// The Hello outlived its search in case it had reached the owner, but another node holds it.
		c.closeAttempt(attempt)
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
	// A standby that has not replied was lost together with the client's previous address.
	c.withdrawFromStandby(func(other *attempt) bool { return other != welcomed && other.replied })
	c.closeAttempts(func(other *attempt) bool { return other != welcomed })
	c.attempts, c.search = nil, nil
	if c.welcome == nil {
		c.roster = roster.New(welcome.Sequence, welcome.Participants)
	}
	if c.welcome == nil && !c.isJoinCanceled() {
		c.reportModeratedJoin()
	}
	c.welcome, c.epoch = &welcome, epoch
	c.setPaused(nil)
	c.primary = &primaryConnection{
		generation: welcomed.generation, epoch: epoch, lastSentID: welcomed.lastSentID,
		receivedAt: c.uptime, nextPingAt: c.uptime + protocol.PingInterval,
	}
	c.emit(Attached{Generation: welcomed.generation, Epoch: epoch, Welcome: welcome})

	if welcome.TransportID == welcomed.generation {
		c.replaceTransport(welcomed)
	} else {
		c.continueTransport()
	}
	c.handover.phase = welcome.Handover
	c.nameStandby(welcome.Standby)
}
