package owner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxOfferDelay is how long commits may defer an offer. The first Step after it sends the offer.
	maxOfferDelay = 30 * time.Millisecond
	// idleOfferDelay avoids a collision with a client that publishes as soon as it is welcomed.
	idleOfferDelay = 500 * time.Millisecond
)

// sendOfferIfDue offers a changed intent. Offers cost far more than events and outcomes, so they follow
// those in a Step of their own, and a burst of track changes shares one.
func (o *Owner) sendOfferIfDue(session *session) {
	transport := session.transport
	switch isDeferrable := o.uptime-transport.intentChangedAt < maxOfferDelay; {
	case !transport.needsOffer:
	case isDeferrable && o.hasPublishedCommit:
		o.effects.NeedsStep = true
	case isDeferrable && o.write != nil && slices.ContainsFunc(o.write.commands, command.changesTracks):
	default:
		transport.needsOffer = false
		o.applyNegotiation(session, transport.negotiator.Negotiate())
	}
}

// offerIdleSectionIfDue connects the transport of a subscriber in a room without tracks, so that the first
// track does not wait for ICE and DTLS.
func (o *Owner) offerIdleSectionIfDue(session *session) {
	negotiator := session.transport.negotiator
	if _, negotiated := negotiator.Remote(); negotiated || o.uptime-session.transport.createdAt < idleOfferDelay {
		return
	}
	if participant, _ := o.state.FindParticipant(session.identity); participant.AutoSubscribe {
		o.applyNegotiation(session, negotiator.OfferIdleSection())
	}
}

func (c command) changesTracks() bool {
	return c.join != nil || c.request != nil && (c.request.Action == protocol.ActionPublish || c.request.Action == protocol.ActionUnpublish)
}
