package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxOfferChainDuration is how long each answer may be followed by the next offer at once. After it the client
// becomes stable before it offers again, so that a collision settles even if the application never stops changing tracks.
const maxOfferChainDuration = time.Second

// transport is the signaling side of a link's media transport.
type transport struct {
	id             uint64
	negotiator     *negotiation.Negotiator
	intentOutdated bool
	offeredAt      time.Duration
	// stableAt is the last uptime at which a Step began without an outstanding offer.
	stableAt time.Duration
	ready    bool
	// isSilent tells that the last PathChanged was PathDisconnected.
	isSilent bool
	// mayMove tells that its replica has protocol.CapabilityMovingTransport. awaitsMove lasts from a move until the next
	// replica's protocol.ServerMessage.Move.
	mayMove, awaitsMove bool
	// hasLeft marks the placeholder of a transport that has moved to another link. Its id is 0.
	hasLeft bool
	// lastVote is the number of the last protocol.Ballot that the client has granted.
	lastVote uint32
}

func (t *transport) mayNegotiate() bool { return !t.awaitsMove && !t.hasLeft }

// newTransport returns the transport whose first offer was in the Hello of welcomed.
func newTransport(welcomed *attempt, now time.Duration) *transport {
	return &transport{id: welcomed.generation, negotiator: welcomed.negotiator, intentOutdated: true, offeredAt: now, stableAt: now}
}

func (c *Client) newNegotiator() *negotiation.Negotiator {
	return negotiation.New(negotiation.Config{Role: negotiation.Polite, Fingerprint: c.config.Fingerprint, Random: c.config.Random})
}

func (c *Client) setIntent(negotiator *negotiation.Negotiator) {
	var intent []negotiation.Track
	for _, track := range c.listIntendedTracks() {
		intent = append(intent, negotiation.Track{ID: track.ID, Codec: codec.GetForTrack(track), LayerCount: c.getLayerCount(track.ID)})
	}
	negotiator.SetIntent(intent)
}

func (c *Client) markIntentOutdated() {
	for _, l := range c.links {
		l.transport.intentOutdated = true
	}
}

// updateIntent passes the intent to t, unless its chain of offers must end first.
func (c *Client) updateIntent(t *transport) {
	t.intentOutdated = c.uptime-t.stableAt >= maxOfferChainDuration
	if !t.intentOutdated {
		c.setIntent(t.negotiator)
	}
}

func (c *Client) recordStableStates() {
	for _, l := range c.links {
		if l.transport.negotiator.PendingOfferID() == 0 {
			l.transport.stableAt = c.uptime
		}
	}
	if c.welcome == nil {
		c.ownerStableAt = c.uptime
	} else if c.ownerTransport != nil {
		c.ownerStableAt = c.ownerTransport.stableAt
	}
}

// continueTransport repeats what may have been lost with the link's previous connection, whose loss may
// also mean that the client's address has changed.
func (c *Client) continueTransport(l *link) {
	l.transport.ready = false
	c.emit(VerifyTransport{TransportID: l.transport.id})
	if l.transport.mayNegotiate() {
		c.setIntent(l.transport.negotiator)
		c.applyNegotiation(l, l.transport.negotiator.Resend())
	}
}

func (c *Client) handleNegotiation(l *link, message protocol.Negotiation) {
	if !l.transport.mayNegotiate() {
		return
	}
	c.sendRequests()
	c.updateIntent(l.transport)
	output, err := l.transport.negotiator.Receive(message)
	if err != nil {
		c.closeLink(l)
		return
	}
	c.applyNegotiation(l, output)
}

// advanceNegotiation offers a changed intent, once per Step, and detects a stuck negotiation.
func (c *Client) advanceNegotiation(l *link) {
	t := l.transport
	if !t.mayNegotiate() {
		return
	}
	if t.intentOutdated {
		c.updateIntent(t)
		c.applyNegotiation(l, t.negotiator.Negotiate())
	}
	// A transport without media stays ready during its first handshake, which is not a reconnect.
	t.ready = t.ready || !c.hasMedia()
	if t.negotiator.PendingOfferID() != 0 && l.connection.receivedAt-t.offeredAt >= protocol.NegotiationTimeout {
		c.closeLink(l)
	}
}

// hasMedia reports whether the session may have a track to send or receive.
func (c *Client) hasMedia() bool {
	for range c.roster.Subscriptions(c.welcome.Identity) {
		return true
	}
	return c.roster.Sequence < c.welcome.Sequence || len(c.listIntendedTracks()) > 0
}

func (c *Client) applyNegotiation(l *link, output negotiation.Output) {
	t := l.transport
	c.reportTransitions(t, output.Transitions...)
	// The streams are set before the answer is sent, which makes the replica start forwarding.
	if remote, negotiated := t.negotiator.Remote(); negotiated && output.StreamsChanged {
		c.emit(ConfigureTransport{
			TransportID: t.id, Node: l.node, Local: t.negotiator.Local(), Remote: remote,
			Sending: t.negotiator.Sending(), Receiving: t.negotiator.Receiving(), MayMove: t.mayMove,
		})
	}
	if output.Message != nil {
		if output.Message.Offer != nil {
			t.offeredAt = c.uptime
		}
		c.sendOnLink(l, protocol.ClientMessage{Negotiation: output.Message})
	}
	for _, trackID := range output.RejectedTrackIDs {
		// Every replica rejects the track, and the first one ends it.
		if slices.ContainsFunc(c.listIntendedTracks(), func(track protocol.Track) bool { return track.ID == trackID }) {
			c.emit(TrackRejected{TrackID: trackID, Reason: output.RejectionReason})
			c.handleSubmit(Submit{Request: protocol.Request{Action: protocol.ActionUnpublish, TrackID: trackID}})
		}
	}
}

func (c *Client) handlePathChanged(change PathChanged) {
	switch l := c.findLinkByTransport(change.TransportID); {
	case l == nil:
	case change.State == PathFailed:
		c.closeLink(l)
	default:
		if l.transport.isSilent && change.State == PathConnected {
			c.redialOwner()
		}
		l.transport.ready, l.transport.isSilent = change.State == PathConnected, change.State == PathDisconnected
	}
}
