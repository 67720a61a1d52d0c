package replica

import (
	"time"

	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// In a planned move the owner pauses its negotiations for ClaimTimeout, at most once per minPauseInterval. The target waits
	// for settleDelay, in which the mirror delivers the owner's last state, so no client has another one at the move.
	minPauseInterval = ClaimTimeout + time.Second
	settleDelay      = 150 * time.Millisecond
	// moveDelay is how long a client may take to learn of the move. The pause lasts no longer on a replica that is the standby again.
	moveDelay = 300 * time.Millisecond
)

// awaitsConfirmations reports whether a planned claim should wait, because every client expects to move and one may not be able to yet.
func (r *Replica) awaitsConfirmations() bool {
	isExpected := false
	for _, session := range r.sessions {
		if t := session.transport; t != nil && t.hasStreams {
			if isExpected = t.move.movable.TransportID != 0; !isExpected {
				return false
			}
		}
	}
	isSettled := r.uptime < r.mergesOffersAt && r.uptime >= r.mergesOffersAt-ClaimTimeout+settleDelay
	return isExpected && !r.isActive() && (!isSettled || r.mover.findRefusalReason(r.sessions, r.position.Epoch) != "")
}

// pauseNegotiations keeps the state of the owner's transports until the target of a planned move has continued them.
func (r *Replica) pauseNegotiations() {
	if m := &r.mover; r.uptime >= m.nextPauseAt {
		m.pausedUntil, m.nextPauseAt = r.uptime+ClaimTimeout, r.uptime+minPauseInterval
		for _, session := range r.sessions {
			// A transport without an exchange is in no mirror.
			if t := session.transport; t != nil && t.move.MayMove && t.entry != nil {
				t.negotiator.SetPaused(true)
			}
		}
	}
}

// resumeNegotiationIfDue ends the pause of the session's transport.
func (r *Replica) resumeNegotiationIfDue(session *session) {
	t := session.transport
	if !t.negotiator.IsPaused() || r.uptime < r.mover.pausedUntil || session.connection == nil {
		return
	}
	t.negotiator.SetPaused(false)
	if t.requestOffer(r.uptime); t.move.heldOffer != nil {
		held := t.move.heldOffer
		t.move.heldOffer = nil
		r.handleNegotiation(session, protocol.Negotiation{Offer: held})
	}
}
