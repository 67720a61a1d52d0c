package clientstate

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxOfferChainDuration is how long each answer may be followed by the next offer at once. After it the client
// becomes stable before it offers again, so that a collision settles even if the application never stops changing tracks.
const maxOfferChainDuration = time.Second

// transport is the signaling side of the media transport in use. There is one whenever there is a
// primary connection, and it outlives that connection.
type transport struct {
	id             uint64
	negotiator     *negotiation.Negotiator
	intentOutdated bool
	offeredAt      time.Duration
	// stableAt is the last uptime at which a Step began without an outstanding offer.
	stableAt time.Duration
	ready    bool
}

func (c *Client) newNegotiator() *negotiation.Negotiator {
	return negotiation.New(negotiation.Config{Role: negotiation.Polite, Fingerprint: c.config.Fingerprint, Random: c.config.Random})
}

func (c *Client) setIntent(negotiator *negotiation.Negotiator) {
	var intent []negotiation.Track
	for _, track := range c.listIntendedTracks() {
		intent = append(intent, negotiation.Track{ID: track.ID, Video: track.Kind.IsVideo()})
	}
	negotiator.SetIntent(intent)
}

// updateIntent passes the intent to the transport in use, unless its chain of offers must end first.
func (c *Client) updateIntent() {
	c.transport.intentOutdated = c.uptime-c.transport.stableAt >= maxOfferChainDuration
	if !c.transport.intentOutdated {
		c.setIntent(c.transport.negotiator)
	}
}

func (c *Client) recordStableState() {
	if c.transport != nil && c.transport.negotiator.PendingOfferID() == 0 {
		c.transport.stableAt = c.uptime
	}
}

// markSettledTransition sets Transitioned.IsSettled at the end of a Step.
func (c *Client) markSettledTransition() {
	for index, effect := range slices.Backward(c.effects) {
		if last, isTransition := effect.(Transitioned); isTransition {
			last.IsSettled = c.transport != nil && c.transport.negotiator.PendingOfferID() == 0
			c.effects[index] = last
			return
		}
	}
}

// replaceTransport puts in use the transport whose first offer was in the welcomed Hello.
func (c *Client) replaceTransport(welcomed *attempt) {
	c.closePreviousTransport()
	if c.transport != nil && c.transport.ready && c.welcome.Handover != protocol.HandoverNone {
		c.handover.previousID, c.handover.startedAt = c.supersedeTransport(), c.uptime
	}
	c.closeTransport()
	c.transport = &transport{id: welcomed.generation, negotiator: welcomed.negotiator, intentOutdated: true, offeredAt: c.uptime, stableAt: c.uptime}
	if c.isStandby(welcomed.generation) {
		c.transport.ready, c.standby = c.standby.ready, nil
	}
	c.applyNegotiation(negotiation.Output{Transitions: welcomed.firstOffer.Transitions})
}

// continueTransport repeats what may have been lost with the previous connection, whose loss may
// also mean that the client's address has changed.
func (c *Client) continueTransport() {
	c.transport.ready = false
	c.emit(VerifyTransport{})
	c.setIntent(c.transport.negotiator)
	c.applyNegotiation(c.transport.negotiator.Resend())
}

func (c *Client) handleNegotiation(message protocol.Negotiation) {
	c.sendRequests()
	c.updateIntent()
	output, err := c.transport.negotiator.Receive(message)
	if err != nil {
		c.rebuildTransport()
		return
	}
	c.applyNegotiation(output)
}

// advanceNegotiation offers a changed intent, once per Step, and detects a stuck negotiation.
func (c *Client) advanceNegotiation() {
	transport := c.transport
	if transport.intentOutdated {
		c.updateIntent()
		c.applyNegotiation(transport.negotiator.Negotiate())
	}
	if transport.negotiator.PendingOfferID() != 0 && c.primary.receivedAt-transport.offeredAt >= protocol.NegotiationTimeout {
		c.rebuildTransport()
	}
}

func (c *Client) applyNegotiation(output negotiation.Output) {
	transport := c.transport
	for _, transition := range output.Transitions {
		c.emit(Transitioned{TransportID: transport.id, Transition: transition})
	}
	// The streams are set before the answer is sent, which makes the owner start forwarding.
	if output.StreamsChanged {
		c.configureTransport(transport.id, transport.negotiator, c.welcome.Node)
	}
	if output.Message != nil {
		if output.Message.Offer != nil {
			transport.offeredAt = c.uptime
		}
		c.sendOnPrimary(protocol.ClientMessage{Negotiation: output.Message})
	}
	for _, trackID := range output.RejectedTrackIDs {
		c.emit(TrackRejected{TrackID: trackID, Reason: output.RejectionReason})
		c.handleSubmit(Submit{Request: protocol.Request{Action: protocol.ActionUnpublish, TrackID: trackID}})
	}
}

func (c *Client) configureTransport(id uint64, negotiator *negotiation.Negotiator, node protocol.Node) {
	if remote, negotiated := negotiator.Remote(); negotiated {
		c.emit(ConfigureTransport{
			TransportID: id, Node: node, Local: negotiator.Local(), Remote: remote,
			Sending: negotiator.Sending(), Receiving: negotiator.Receiving(),
		})
	}
}

func (c *Client) handlePathChanged(change PathChanged) {
	switch {
	case c.isStandby(change.TransportID):
		c.handleStandbyPath(change.State)
	case c.transport == nil || c.transport.id != change.TransportID:
	case change.State == PathFailed:
		c.rebuildTransport()
	default:
		c.transport.ready = change.State == PathConnected
	}
}

// isMediaReady reports whether the transport carries packets or has none to carry. A transport that
// had none stays ready during its first handshake, which is not a reconnect.
func (c *Client) isMediaReady() bool {
	if !c.transport.ready && c.roster.Sequence >= c.welcome.Sequence && len(c.listIntendedTracks()) == 0 {
		for range c.roster.Subscriptions(c.welcome.Identity) {
			return false
		}
		c.transport.ready = true
	}
	return c.transport.ready
}

// rebuildTransport discards the transport. Only a Hello creates one, so the connection goes too.
func (c *Client) rebuildTransport() {
	c.closeTransport()
	c.closePrimary()
}

func (c *Client) closeTransport() {
	if c.transport != nil {
		c.emit(CloseTransport{TransportID: c.supersedeTransport()})
	}
}

// supersedeTransport ends the signaling of the transport in use, and with it an outstanding offer.
func (c *Client) supersedeTransport() (id uint64) {
	transition := negotiation.Transition{Operation: "supersede", From: negotiation.Stable, To: "closed"}
	if transition.OfferID = c.transport.negotiator.PendingOfferID(); transition.OfferID != 0 {
		transition.From = negotiation.HaveLocalOffer
	}
	id, c.transport = c.transport.id, nil
	c.emit(Transitioned{TransportID: id, Transition: transition})
	return id
}
