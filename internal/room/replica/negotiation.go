package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxOfferDelay is how long commits may defer an offer. The first Step after it sends the offer.
	maxOfferDelay = 30 * time.Millisecond
	// passiveOfferInterval merges the offers on a link that carries no media.
	passiveOfferInterval = 500 * time.Millisecond
	// idleOfferDelay avoids a collision with a client that publishes as soon as it is welcomed.
	idleOfferDelay = 500 * time.Millisecond
	// answerTimeoutPerTrack extends protocol.NegotiationTimeout for a large offer, which a browser applies slowly.
	answerTimeoutPerTrack = 150 * time.Millisecond
)

// startNegotiation continues or begins negotiation on a connection that was just welcomed.
func (r *Replica) startNegotiation(session *session, keptTransport bool, firstOffer *protocol.Offer) {
	r.sendSpeakers(session)
	r.longPackets.sendPacketTime(r, session)
	switch {
	case session.connection == nil:
	case keptTransport:
		if session.transport.hasPauses() {
			r.sendPaused(session)
		}
		r.sendLayers(session)
		session.transport.negotiator.RequestRestart()
		if session.transport.move.isUnconfirmed() {
			r.sendMove(session)
		} else {
			r.applyNegotiation(session, session.transport.negotiator.Resend())
		}
	case firstOffer != nil:
		if session.transport.resumed {
			// After a takeover, all publishers get their small answers first. The large offers then overlap
			// with the wait for keyframes.
			session.transport.negotiator.SetIntent(nil)
			r.hasUrgentMessages = true
		}
		r.handleNegotiation(session, protocol.Negotiation{Offer: firstOffer})
	}
}

func (r *Replica) handleNegotiation(session *session, message protocol.Negotiation) {
	if session.transport.move.isUnconfirmed() {
		return // It is for the replaced transport.
	}
	// An offer that has crossed the server's is answered at once, because that changes no state.
	if t := session.transport; t.negotiator.IsPaused() {
		if message.Offer != nil && (message.Reply != nil || t.negotiator.PendingOfferID() == 0) {
			t.move.heldOffer, message.Offer = message.Offer, nil
		}
	}
	if offer := message.Offer; offer != nil && offer.ID != 0 && offer.ID == session.connection.repliedOfferID {
		// The connection delivers the first reply, which can be thousands of times larger than this message.
		if message.Offer = nil; message.Reply == nil {
			return
		}
	}
	output, err := session.transport.negotiator.Receive(message)
	if err != nil {
		r.discardTransport(session, string(protocol.CodeTransportFailed), err)
		return
	}
	session.rejected.recordNegotiation(r.uptime, session.transport.negotiator, output)
	r.applyNegotiation(session, output)
}

// advanceNegotiation offers a changed intent, and detects a stuck negotiation.
func (r *Replica) advanceNegotiation(session *session) {
	transport := session.transport
	r.announceSelection(session)
	if transport.move.isUnconfirmed() {
		return
	}
	r.sendOfferIfDue(session)
	r.offerIdleSectionIfDue(session)
	// A silent client is not stuck: it may come back and answer. Behind a full link the offer is only late, and a new transport adds load.
	if transport.negotiator.PendingOfferID() != 0 && session.connection.receivedAt-transport.offeredAt >= transport.answerTimeout && r.tryReplaceTransport() {
		r.discardTransport(session, string(protocol.CodeTransportFailed), fmt.Errorf("offer was not answered within %s", transport.answerTimeout))
	}
}

func (r *Replica) tryReplaceTransport() bool {
	return r.config.TryGrantRelay == nil || r.config.TryGrantRelay()
}

func (r *Replica) applyNegotiation(session *session, output negotiation.Output) {
	isRollback := func(transition negotiation.Transition) bool { return transition.Operation == negotiation.Rollback }
	if output.StreamsChanged || slices.ContainsFunc(output.Transitions, isRollback) {
		session.transport.entry, r.tableChanged = nil, true
	}
	r.tableChanged = r.tableChanged || session.transport.move.MayMove && r.writer != nil && len(output.Transitions) > 0
	if output.Message == nil {
		return
	}
	if reply := output.Message.Reply; reply != nil && session.connection != nil {
		session.connection.repliedOfferID = reply.OfferID
	}
	if offer := output.Message.Offer; offer != nil {
		r.chargeOffer(session.transport)
		session.transport.offeredAt = r.uptime
		session.transport.answerTimeout = max(protocol.NegotiationTimeout, time.Duration(len(offer.Tracks))*answerTimeoutPerTrack)
	}
	r.sendToSession(session, protocol.ServerMessage{Negotiation: output.Message})
}

// sendOfferIfDue offers a changed intent. Offers cost far more than events and outcomes, so they follow
// those in a Step of their own, and a burst of track changes shares one.
func (r *Replica) sendOfferIfDue(session *session) {
	transport := session.transport
	switch isDeferrable := r.uptime-transport.intentChangedAt < maxOfferDelay; {
	case !transport.needsOffer, transport.negotiator.IsPaused(), r.isOfferPaced(transport):
	case !r.isActive() && r.uptime >= r.mergesOffersAt && r.uptime < transport.nextPassiveOfferAt:
	case isDeferrable && r.hasUrgentMessages:
		r.effects.NeedsStep = true
	case isDeferrable && r.writer != nil && r.writer.write != nil && slices.ContainsFunc(r.writer.write.commands, command.changesTracks):
	default:
		transport.needsOffer, transport.nextPassiveOfferAt = false, r.uptime+passiveOfferInterval
		transport.negotiator.SetIntent(transport.subscriptions) // startNegotiation may have cleared it.
		r.applyNegotiation(session, transport.negotiator.Negotiate())
	}
}

// offerIdleSectionIfDue connects the transport of a subscriber that has no track to receive, so that the first
// track does not wait for ICE and DTLS. A client whose ICE the node controls waits for the first offer, and gets it at once.
func (r *Replica) offerIdleSectionIfDue(session *session) {
	t := session.transport
	isAwaited := t.move.ControlsICE && !t.needsOffer
	if _, negotiated := t.negotiator.Remote(); negotiated || !isAwaited && r.uptime-t.createdAt < idleOfferDelay {
		return
	}
	if participant, _ := r.state.FindParticipant(session.identity); isAwaited || participant.AutoSubscribe || len(participant.Exceptions) > 0 {
		r.applyNegotiation(session, t.negotiator.OfferIdleSection())
	}
}
