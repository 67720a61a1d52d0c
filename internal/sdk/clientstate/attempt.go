package clientstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxDialTimeout applies to the oldest dial of a sweep, and of each other URL. It allows six round trips of 2 s: DNS, TCP,
	// TLS and the upgrade, with retransmissions. dialTimeout applies to the later ones. It thus bounds the handshakes that
	// the cluster gets at once when the client's network returns.
	maxDialTimeout = 12 * time.Second
	dialTimeout    = 2500 * time.Millisecond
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
	// isSweep counts the attempt toward the limits of a sweep.
	isSweep bool
	// isPassive tells that the attempt opens the link to the standby, and is not part of a search.
	isPassive bool

	// The remaining fields are set with the Hello. negotiator holds the first offer of the
	// transport that a Welcome may put in use.
	negotiator *negotiation.Negotiator
	lastSentID uint64
	isJoin     bool
}

func (a *attempt) sentHello() bool {
	return a.negotiator != nil
}

func (c *Client) startAttempt(url string) *attempt {
	c.lastGeneration++
	started := &attempt{generation: c.lastGeneration, url: url, receivedAt: c.uptime}
	c.attempts = append(c.attempts, started)
	c.emit(Dial{Generation: started.generation, URL: url})
	return started
}

func (c *Client) hasResumePending() bool {
	return slices.ContainsFunc(c.attempts, func(attempt *attempt) bool { return !attempt.isPassive })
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
		if attempt.isPassive {
			c.scheduleStandby(firstRetryDelay)
		}
		return true
	})
}

func (c *Client) closeAttempt(closed *attempt) {
	c.closeAttempts(func(attempt *attempt) bool { return attempt == closed })
}

// failAttempt ends failed. refusal is the error with which its node has replied, or nil.
func (c *Client) failAttempt(failed *attempt, refusal *protocol.Error) {
	c.closeAttempt(failed)
	if !failed.isPassive {
		c.recordFailure(failed, refusal)
	}
}

// expireAttempts also closes a Hello that has outlived its search, because no ping confirms events while it is pending.
func (c *Client) expireAttempts() {
	helloTimeout := maxHelloTimeout
	if c.search != nil && !c.search.hasHelloExpired {
		helloTimeout = minHelloTimeout
	}
	dialedURLs := map[string]bool{}
	c.closeAttempts(func(attempt *attempt) bool {
		silence := c.uptime - attempt.receivedAt
		if !attempt.sentHello() {
			url := attempt.url
			if attempt.isSweep {
				url = ""
			}
			isExpired := silence >= maxDialTimeout || silence >= dialTimeout && dialedURLs[url]
			if !isExpired {
				dialedURLs[url] = true
			}
			return isExpired
		}
		if silence >= helloTimeout && c.search != nil {
			c.search.hasHelloExpired = true
		}
		return silence >= helloTimeout
	})
}

func (c *Client) handleOpened(generation uint64) {
	opened := c.findAttempt(generation)
	if opened == nil {
		return
	}
	if opened.isSweep && c.search != nil && !c.maySendSweepHello() {
		c.closeAttempt(opened)
		return
	}
	opened.receivedAt, opened.negotiator = c.uptime, c.newNegotiator()
	// One URL has at most one Hello. If two URLs lead to one node, Hello.PendingGenerations makes it refuse the second.
	c.closeAttempts(func(other *attempt) bool { return other != opened && other.url == opened.url })
	c.emit(Send{Generation: opened.generation, Message: protocol.ClientMessage{Hello: c.buildHello(opened)}})
}

func (c *Client) buildHello(opened *attempt) *protocol.Hello {
	hello := &protocol.Hello{
		Secret: c.config.Secret, Generation: opened.generation, Epoch: c.epoch, Codecs: c.config.Codecs,
		Passive: opened.isPassive, Capabilities: []string{protocol.CapabilityLinks, protocol.CapabilityMessages},
	}
	if c.config.MovesTransport {
		hello.Capabilities = append(hello.Capabilities, protocol.CapabilityMovingTransport)
	}
	if c.config.ReportsQuality {
		hello.Capabilities = append(hello.Capabilities, protocol.CapabilityQuality)
	}
	if c.config.ReportsPacketTime {
		hello.Capabilities = append(hello.Capabilities, protocol.CapabilityPacketTime)
	}
	if c.config.ReportsSpeakers {
		hello.Capabilities = append(hello.Capabilities, protocol.CapabilitySpeakers)
	}
	if c.search != nil && !opened.isPassive {
		hello.Suspects = slices.Clone(c.search.suspects)
		hello.Redirected = c.search.addTarget(opened.url).incarnation != ""
		if c.welcome != nil && c.welcome.Link != nil {
			hello.StandbyURL = c.welcome.Link.URL
		}
	}
	c.setIntent(opened.negotiator)
	if message := opened.negotiator.Negotiate().Message; message != nil {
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
	hello.Resume = c.buildResume(opened)
	return hello
}

func (c *Client) buildResume(opened *attempt) *protocol.Resume {
	resume := &protocol.Resume{Room: c.getRoomName(), Sequence: c.roster.Sequence}
	// A URL without a link may be a load balancer's, which leads to the owner after a redirect at most.
	// A standby may have an earlier state of a transport that has moved.
	if kept := cmp.Or(c.findLinkByURL(opened.url), c.ownerLink); kept != nil && (kept.node.URL == opened.url || !opened.isPassive || !kept.transport.mayMove) {
		resume.TransportID = kept.transport.id
	}
	if !opened.isPassive {
		for _, pending := range c.getSendableRequests() {
			if pending.Action.CarriesData() {
				break // It follows the Welcome, as do the requests behind it.
			}
			resume.Requests, opened.lastSentID = append(resume.Requests, pending.Request), pending.ID
		}
	}
	return resume
}

func (c *Client) handleAttemptMessage(attempt *attempt, message protocol.ServerMessage) {
	attempt.receivedAt, attempt.replied = c.uptime, true
	switch {
	case message.Welcome != nil && c.canAcceptWelcome(attempt, message):
		c.acceptWelcome(attempt, message.Epoch, *message.Welcome)
	case message.Welcome != nil, attempt.isPassive:
		c.closeIfContinued(message)
		c.failAttempt(attempt, nil)
	case message.Error != nil:
		c.handleAttemptError(attempt, message)
	case message.Redirect != nil:
		c.closeAttempt(attempt)
		c.followRedirect(*message.Redirect)
	case message.Heartbeat != nil && c.search == nil && !c.isAwaitingPromotion():
		// The Hello outlived its search in case it had reached the owner, but another node holds it.
		c.closeAttempt(attempt)
	}
}

func (c *Client) handleAttemptError(refused *attempt, message protocol.ServerMessage) {
	switch {
	case isWrongClusterRefusal(message):
		c.handleRefusal(refused, message.Error)
	case message.Error.IsFinal():
		c.handleFinalError(message.Error)
	case message.Error.Code == protocol.CodeNoCapacity:
		c.postponeSearch()
	default:
		c.failAttempt(refused, message.Error)
	}
}

func (c *Client) canAcceptWelcome(welcomed *attempt, message protocol.ServerMessage) bool {
	// The client may have discarded the transport that its Hello asked to keep.
	existing, transportID := c.findLinkByURL(message.Welcome.Node.URL), message.Welcome.TransportID
	hasTransport := transportID == welcomed.generation || existing != nil && existing.transport.id == transportID
	// The node has displaced this connection if it has welcomed a later one.
	isDisplaced := existing != nil && existing.connection != nil && existing.connection.generation > welcomed.generation
	isFromStandby := message.Epoch == 0 && c.welcome != nil
	// No replay follows the Welcome of a join, so only a resume can continue a roster that is behind it.
	skipsEvents := welcomed.isJoin && c.welcome != nil && message.Welcome.Sequence > c.roster.Sequence
	return welcomed.sentHello() && hasTransport && !isDisplaced && !skipsEvents && (isFromStandby || message.Epoch >= max(c.epoch, 1))
}

func (c *Client) acceptWelcome(welcomed *attempt, epoch int64, welcome protocol.Welcome) {
	c.attempts = slices.DeleteFunc(c.attempts, func(other *attempt) bool { return other == welcomed })
	attached := c.attachLink(welcomed, welcome)
	if epoch == 0 {
		c.handleActivation(attached, welcome.Activation)
	} else {
		c.acceptOwner(attached, epoch, welcome, welcomed.lastSentID)
	}
	if welcome.TransportID != welcomed.generation {
		c.continueTransport(attached)
	}
}
