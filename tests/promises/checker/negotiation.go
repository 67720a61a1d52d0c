package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/protocol"
	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// legalTransitions lists the operation, the state before and the state after (RFC 8829, section 3.2).
var legalTransitions = [][3]string{
	{"local-offer", "stable", "have-local-offer"},
	{"remote-answer", "have-local-offer", "stable"},
	{"rollback", "have-local-offer", "stable"},
	{"remote-offer", "stable", "have-remote-offer"},
	{"local-answer", "have-remote-offer", "stable"},
	{"supersede", "stable", "closed"},
	{"supersede", "have-local-offer", "closed"},
}

func (c *roomChecker) checkTransitions(session *history.Session) {
	states := map[uint64]string{}
	for _, timed := range session.Transitions {
		step := timed.Value
		state := cmp.Or(states[step.TransportID], "stable")
		isLegal := step.From == state && slices.Contains(legalTransitions, [3]string{step.Operation, step.From, step.To})
		hasCause := step.Operation != "rollback" || step.Cause == protocol.OfferCollided || step.Cause == protocol.OfferRejected
		c.expect(LegalSignaling, isLegal && hasCause, timed.At, "%s made the transition %+v in state %s", session.Identity, step, state)
		// The transport of a former owner is superseded, and starts stable again if that node gets the room back.
		if states[step.TransportID] = step.To; step.To == "closed" && hasWelcomeAfter(session, step.TransportID, timed.At) {
			delete(states, step.TransportID)
		}
	}
	for _, sent := range session.Sent {
		if negotiation := sent.Value.Negotiation; negotiation != nil && negotiation.Reply != nil {
			c.expect(LegalSignaling, negotiation.Reply.Outcome != protocol.OfferCollided, sent.At, "%s told the server to roll back offer %d", session.Identity, negotiation.Reply.OfferID)
		}
	}
}

func hasWelcomeAfter(session *history.Session, transportID uint64, at time.Duration) bool {
	return slices.ContainsFunc(session.Welcomes, func(welcome history.Timed[protocol.Welcome]) bool {
		return welcome.At > at && welcome.Value.TransportID == transportID
	})
}

// checkOffers requires each offer of the client to end, and each collision to settle: the client's next
// offer is answered, or the client stays stable because it has nothing left to offer.
func (c *roomChecker) checkOffers(session *history.Session) {
	outages, sessionEnd := c.listOutages(session), c.run.Quiet.End
	if session.End != nil {
		sessionEnd = session.End.At
	}
	var offeredAt time.Duration
	for index, step := range session.Transitions {
		later := session.Transitions[index+1:]
		switch {
		case step.Value.Operation == "local-offer":
			offeredAt = step.At
			endedAt := sessionEnd
			if len(later) > 0 {
				endedAt = later[0].At
			}
			elapsed := outages.listGaps(offeredAt, endedAt).sumDurations()
			c.expect(OfferOutcome, elapsed <= settleTimeout, step.At, "offer %d of %s had no outcome for %v outside outages", step.Value.OfferID, session.Identity, elapsed)
		case step.Value.Cause == protocol.OfferCollided:
			elapsed := outages.listGaps(offeredAt, findSettlingTime(later, sessionEnd)).sumDurations()
			c.expect(Settling, elapsed <= settleTimeout, step.At, "the collision of offer %d of %s took %v outside outages", step.Value.OfferID, session.Identity, elapsed)
		}
	}
}

func findSettlingTime(steps []history.Timed[history.Transition], sessionEnd time.Duration) time.Duration {
	for index, step := range steps {
		staysStable := step.Value.To == "stable" && (index+1 == len(steps) || steps[index+1].At-step.At > transitMargin)
		if step.Value.Operation == "remote-answer" || staysStable {
			return step.At
		}
	}
	return sessionEnd
}
