package checker

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	stateStable          = "stable"
	stateHaveLocalOffer  = "have-local-offer"
	stateHaveRemoteOffer = "have-remote-offer"
	stateClosed          = "closed"

	operationRollback  = "rollback"
	operationSupersede = "supersede"
)

// legalTransitions is the JSEP state machine without provisional answers, for a client that answers an offer at once, as {from, operation, to}.
var legalTransitions = [][3]string{
	{stateStable, "local-offer", stateHaveLocalOffer},
	{stateStable, "remote-offer", stateHaveRemoteOffer},
	{stateStable, operationSupersede, stateClosed},
	{stateHaveLocalOffer, "remote-answer", stateStable},
	{stateHaveLocalOffer, operationRollback, stateStable},
	{stateHaveLocalOffer, operationSupersede, stateClosed},
	{stateHaveRemoteOffer, "local-answer", stateStable},
}

// negotiationChecker checks offers, answers and collisions.
type negotiationChecker struct {
	findings   *findings
	faultModel *faultModel
}

func (k *negotiationChecker) checkNegotiation(c *client) {
	k.checkTransitions(c)
	for i, o := range c.signaling.offers {
		k.checkOfferRoles(c, o)
		k.checkOfferOutcome(c, o)
		if o.outcome != protocol.OfferAnswered && o.outcome != protocol.OfferRejected {
			k.checkIntentCarried(c, o, c.signaling.offers[i+1:])
		}
		if o.collided != nil {
			k.checkCollision(c, o)
		}
	}
}

func (k *negotiationChecker) checkTransitions(c *client) {
	lastByTransport := map[uint64]*history.Record{}
	for _, record := range c.signaling.transitions {
		k.findings.countCase(checkTransitions)
		transition, state := record.Transition, stateStable
		last := lastByTransport[transition.TransportID]
		if last != nil && !c.signaling.hasBecomePrimary(transition.TransportID, interval{last.Time, record.Time}) {
			state = last.Transition.To
		}
		if transition.From != state || !slices.Contains(legalTransitions, [3]string{state, transition.Operation, transition.To}) {
			k.findings.reportViolation(checkTransitions, c, evidence{last, record},
				"%s from %s to %s is illegal in state %s", transition.Operation, transition.From, transition.To, state)
		}
		if transition.Operation == operationRollback {
			k.findings.result.Measurements.Rollbacks++
			if transition.Cause != protocol.OfferCollided && transition.Cause != protocol.OfferRejected {
				k.findings.reportViolation(checkTransitions, c, evidence{record}, "the rollback of offer %d has the cause %q", transition.OfferID, transition.Cause)
			}
		}
		lastByTransport[transition.TransportID] = record
	}
}

// hasBecomePrimary reports whether the transport became primary within period. Its transitions start stable then.
func (s *signaling) hasBecomePrimary(transportID uint64, period interval) bool {
	t := s.transports[transportID]
	return t != nil && slices.ContainsFunc(t.primaryPeriods, func(primary interval) bool { return period.start < primary.start && primary.start <= period.end })
}

// checkOfferRoles checks that only the client rolls back, and only with a cause.
func (k *negotiationChecker) checkOfferRoles(c *client, o *offer) {
	records := evidence{o.sent, o.collided, o.rollback, o.reply}
	switch {
	case o.overtaken != nil:
		k.findings.reportViolation(checkTransitions, c, evidence{o.overtaken.sent, o.sent},
			"the %v sent offer %d while its offer %d was outstanding", o.side, o.id, o.overtaken.id)
	case o.side == serverSide && o.outcome == protocol.OfferCollided:
		k.findings.reportViolation(checkTransitions, c, records, "the polite client dropped the server's offer %d", o.id)
	case o.collided != nil && o.outcome == protocol.OfferAnswered:
		k.findings.reportViolation(checkTransitions, c, records, "the impolite server answered offer %d, which crossed its own", o.id)
	case o.rollback != nil && o.collided == nil && o.outcome != protocol.OfferRejected:
		k.findings.reportViolation(checkTransitions, c, records, "the client rolled back offer %d without a collision or a rejection", o.id)
	}
}

func (k *negotiationChecker) checkOfferOutcome(c *client, o *offer) {
	k.findings.countCase(checkOffers)
	if o.mismatch != "" {
		k.findings.reportViolation(checkCollision, c, evidence{o.sent, o.reply}, "the answer to the %v's offer %d does not match: %s", o.side, o.id, o.mismatch)
	}
	outstanding := interval{o.sent.Time, min(getTime(o.reply), getTime(o.rollback), c.end)}
	pending, found := outstanding.subtract(c.outages, k.findUnusablePeriods(o.transport)).findLasting(settleTimeout)
	if found && o.isOutstanding() {
		k.findings.reportViolation(checkOffers, c, evidence{o.sent, o.superseded}, "the %v's offer %d had no outcome after %v", o.side, o.id, pending.end-o.sent.Time)
	} else if o.side == clientSide && o.collided == nil && slices.ContainsFunc(o.transport.primaryPeriods.intersect(outstanding), c.exceedsSettleTimeout) {
		k.findings.reportViolation(checkOffers, c, evidence{o.sent, o.reply, o.superseded}, "the client's offer %d had no outcome for over %v without a fault", o.id, settleTimeout)
	}
}

// findUnusablePeriods returns when t was neither primary nor linked.
func (k *negotiationChecker) findUnusablePeriods(t *transport) intervalSet {
	return interval{0, never}.subtract(t.primaryPeriods, k.faultModel.findLinkedPeriods(t))
}

// checkIntentCarried checks that each change of a rolled-back offer is offered again on its transport, and that
// the next primary transport gets each track of a superseded offer, unless the application withdraws it.
func (k *negotiationChecker) checkIntentCarried(c *client, o *offer, laterOffers []*offer) {
	checkTrack := func(trackID string, discarded, carried *history.Record, exempt intervalSet) {
		pending := interval{discarded.Time, min(getTime(carried), c.findWithdrawal(trackID), c.end)}
		if pending.subtract(c.signalingOutages, exempt).reachesSettleTimeout() {
			k.findings.reportViolation(checkOffers, c, evidence{o.sent, discarded, carried},
				"track %s of the discarded offer %d was not offered again for %v", trackID, o.id, pending.duration())
		}
	}
	if o.superseded != nil {
		for _, trackID := range subtractIDs(o.trackIDs, o.carriedTrackIDs) {
			checkTrack(trackID, o.superseded, findClientOffer(laterOffers, func(later *offer) bool {
				return later.transport != o.transport && slices.Contains(later.trackIDs, trackID)
			}), nil)
		}
	}
	discarded := cmp.Or(o.rollback, o.reply)
	if discarded == nil {
		return
	}
	findOffer := func(trackID string, isOffered bool) *history.Record {
		return findClientOffer(laterOffers, func(later *offer) bool {
			return later.transport == o.transport && slices.Contains(later.trackIDs, trackID) == isOffered
		})
	}
	unusable := k.findUnusablePeriods(o.transport)
	for _, trackID := range subtractIDs(o.trackIDs, o.negotiatedTrackIDs) {
		checkTrack(trackID, discarded, findOffer(trackID, true), unusable)
	}
	for _, trackID := range subtractIDs(o.negotiatedTrackIDs, o.trackIDs) {
		carried := findOffer(trackID, false)
		pending := interval{discarded.Time, min(getTime(carried), c.end)}
		if pending.subtract(c.signalingOutages, unusable).reachesSettleTimeout() {
			k.findings.reportViolation(checkOffers, c, evidence{o.sent, discarded, carried},
				"the removal of track %s by the discarded offer %d was not offered again for %v", trackID, o.id, pending.duration())
		}
	}
}

// findClientOffer returns the record of the client's first offer that matches, or nil.
func findClientOffer(offers []*offer, matches func(*offer) bool) *history.Record {
	for _, o := range offers {
		if o.side == clientSide && matches(o) {
			return o.sent
		}
	}
	return nil
}

// findWithdrawal returns when c unpublished the track or learned that its publish failed, or never.
func (c *client) findWithdrawal(trackID string) history.Time {
	withdrawn := never
	for _, q := range c.requests {
		if q.Action == protocol.ActionUnpublish && q.TrackID == trackID {
			withdrawn = min(withdrawn, q.requested.Time)
		} else if q.Track != nil && q.Track.ID == trackID {
			withdrawn = min(withdrawn, getTime(q.findOutcome(false)))
		}
	}
	return withdrawn
}

// checkCollision times the collision of the client's offer o. The server's offer left half a round
// trip before it arrived.
func (k *negotiationChecker) checkCollision(c *client, o *offer) {
	k.findings.countCase(checkCollision)
	period := interval{min(o.sent.Time, o.collided.Time-c.RTT/2), getTime(o.settled)}
	if o.reply != nil {
		period.end = max(period.end, o.reply.Time)
	}
	pending := interval{period.start, min(period.end, c.end)}
	var unusable intervalSet
	if o.isPassiveCollision {
		unusable = k.findUnusablePeriods(o.transport)
	}
	if pending.subtract(c.signalingOutages, unusable).reachesSettleTimeout() || !o.isPassiveCollision && c.exceedsSettleTimeout(pending) {
		k.findings.reportViolation(checkCollision, c, evidence{o.sent, o.collided, o.rollback, o.reply, o.settled},
			"the collision of offer %d was unsettled for %v", o.id, pending.duration())
	} else if pending.subtract(unusable).reachesSettleTimeout() {
		k.findings.countExemption(exemptLateCollision)
	}
	if o.isPassiveCollision {
		return // no user waits for it
	}
	measurements := &k.findings.result.Measurements
	measurements.Collisions++
	switch {
	case o.settled == nil:
	case c.signalingOutages.overlaps(period):
		measurements.CollisionSettleAcrossOutage = append(measurements.CollisionSettleAcrossOutage, period.duration())
	default:
		measurements.CollisionSettle = append(measurements.CollisionSettle, period.duration())
	}
}
