package owner

import (
	"errors"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxOfferDelay is how long commits may defer an offer. The first Step after it sends the offer.
	maxOfferDelay = 30 * time.Millisecond
	// idleOfferDelay avoids a collision with a client that publishes as soon as it is welcomed.
	idleOfferDelay = 500 * time.Millisecond
)

var errOfferUnanswered = errors.New("offer was not answered within " + protocol.NegotiationTimeout.String())

// startNegotiation continues or begins negotiation on a connection that was just welcomed.
func (o *Owner) startNegotiation(session *session, keptTransport bool, firstOffer *protocol.Offer) {
	switch {
	case session.connection == nil:
	case keptTransport:
		if len(session.transport.pausedTrackIDs) > 0 {
			o.sendPaused(session)
		}
		o.applyNegotiation(session, session.transport.negotiator.Resend())
	case firstOffer != nil:
		if session.transport.resumed && o.incoming.phase == protocol.HandoverNone {
			// After a takeover, all publishers get their small answers first. The large offers then overlap
			// with the wait for keyframes.
			session.transport.negotiator.SetIntent(nil)
			o.hasUrgentMessages = true
		}
		o.handleNegotiation(session, protocol.Negotiation{Offer: firstOffer})
	}
}

func (o *Owner) handleNegotiation(session *session, message protocol.Negotiation) {
	output, err := session.transport.negotiator.Receive(message)
	if err != nil {
		o.discardTransport(session, err)
		return
	}
	o.applyNegotiation(session, output)
}

// advanceNegotiation offers a changed intent, and detects a stuck negotiation.
func (o *Owner) advanceNegotiation(session *session) {
	transport := session.transport
	o.sendOfferIfDue(session)
	o.offerIdleSectionIfDue(session)
	// A silent client is not stuck: it may come back and answer.
	if transport.negotiator.PendingOfferID() != 0 && session.connection.receivedAt-transport.offeredAt >= protocol.NegotiationTimeout {
		o.discardTransport(session, errOfferUnanswered)
	}
}

func (o *Owner) applyNegotiation(session *session, output negotiation.Output) {
	isRollback := func(transition negotiation.Transition) bool { return transition.Operation == negotiation.Rollback }
	if output.StreamsChanged || slices.ContainsFunc(output.Transitions, isRollback) {
		session.transport.entry, o.tableChanged = nil, true
	}
	if output.Message == nil {
		return
	}
	if output.Message.Offer != nil {
		session.transport.offeredAt = o.uptime
	}
	o.sendToSession(session, protocol.ServerMessage{Negotiation: output.Message})
}

// sendOfferIfDue offers a changed intent. Offers cost far more than events and outcomes, so they follow
// those in a Step of their own, and a burst of track changes shares one.
func (o *Owner) sendOfferIfDue(session *session) {
	transport := session.transport
	switch isDeferrable := o.uptime-transport.intentChangedAt < maxOfferDelay; {
	case !transport.needsOffer:
	case isDeferrable && o.hasUrgentMessages:
		o.effects.NeedsStep = true
	case isDeferrable && o.write != nil && slices.ContainsFunc(o.write.commands, command.changesTracks):
	default:
		transport.needsOffer = false
		transport.negotiator.SetIntent(transport.subscriptions) // startNegotiation may have cleared it.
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
