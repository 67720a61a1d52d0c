package checker

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// The other checks accept an outage that the SDK reports. Those of this file apply to lossless links, and accept
// only the time around an injected fault or a move, so that the system cannot excuse itself.

// addRecoveryTime extends a fault to the packets in transit at its start, and to the recovery from it.
func addRecoveryTime(start, end history.Time) interval {
	return interval{start - observationMargin, end + settleTimeout}
}

// findFaultPeriods returns the faults that match, each with its recovery time.
func (r *room) findFaultPeriods(matches func(history.Fault) bool) intervalSet {
	var periods []interval
	for _, fault := range r.faults {
		if matches(fault) {
			periods = append(periods, addRecoveryTime(fault.Start, fault.End))
		}
	}
	return mergeIntervals(periods...)
}

// findClientFaultPeriods returns when c had a fault or was closed.
func (r *room) findClientFaultPeriods(c *client) intervalSet {
	periods := r.findFaultPeriods(func(fault history.Fault) bool { return fault.Client == c.number })
	return mergeIntervals(append(periods, interval{getTime(c.closed) - observationMargin, never})...)
}

// findExplainedOutages returns when an injected fault excuses the media and the negotiation of c. A store fault counts only
// together with a fault of a node, because the room cannot move then, or of c, which may have missed a move.
func (r *room) findExplainedOutages(c *client) intervalSet {
	storeFaults := r.findFaultPeriods(func(fault history.Fault) bool { return fault.StoreMember != "" })
	outages := append(r.findClientFaultPeriods(c), r.findFaultPeriods(func(fault history.Fault) bool {
		return fault.Node != "" && (r.mayHaveBeenOwner(fault) || storeFaults.overlaps(addRecoveryTime(fault.Start, fault.End)))
	})...)
	outages = append(outages, r.findReturnsFromRelays(c)...)
	for i := range outages {
		for _, storeFault := range storeFaults {
			if storeFault.overlaps(outages[i]) {
				outages[i].end = max(outages[i].end, storeFault.end)
			}
		}
	}
	return mergeIntervals(outages...)
}

// findReturnsFromRelays returns when c, which a fault has cut from a node, replaced its relayed transport.
func (r *room) findReturnsFromRelays(c *client) (periods []interval) {
	if !slices.ContainsFunc(r.faults, func(fault history.Fault) bool {
		return fault.Client == c.number && fault.Action == history.BlockNode || isClientPartition(fault)
	}) {
		return nil
	}
	for i := 1; i < len(c.attachments); i++ {
		if next := c.attachments[i]; c.attachments[i-1].getWelcome().RelayURL != "" && next.getWelcome().RelayURL == "" {
			periods = append(periods, interval{next.attached.Time, next.attached.Time}.expand(observationMargin))
		}
	}
	return periods
}

// mayHaveBeenOwner reports whether the node of fault may have owned the room during it.
func (r *room) mayHaveBeenOwner(fault history.Fault) bool {
	return slices.ContainsFunc(r.epochRises, func(rise *history.Record) bool {
		epoch := getShownEpoch(rise)
		owner := r.epochOwners[epoch]
		return epoch != 0 && (owner == nil || owner.getNode().Name == fault.Node) &&
			addRecoveryTime(rise.Time, getTime(r.findLaterEpoch(epoch))).overlaps(interval{fault.Start, fault.End})
	})
}

// findMoves returns the changes of owner, each with its recovery time.
func (r *room) findMoves() (moves intervalSet) {
	for i := 1; i < len(r.epochRises); i++ {
		if getShownEpoch(r.epochRises[i-1]) != 0 {
			moves = append(moves, addRecoveryTime(r.epochRises[i].Time, r.epochRises[i].Time))
		}
	}
	return mergeIntervals(moves...)
}

// isGapUnexplained reports whether a gap has audio, or settleTimeout of video, that was due outside all faults and moves.
func (r *room) isGapUnexplained(s *stream, missing gap) bool {
	publisher := s.track.publisher
	if s.subscriber.Lossy || publisher.Lossy {
		return false
	}
	var due intervalSet
	for _, subscription := range s.subscriptions {
		start := subscription.start.seen + settleTimeout
		if s.excluded.overlaps(interval{subscription.start.seen, subscription.active.start}) {
			start = max(start, subscription.active.start+observationMargin)
		}
		settled := interval{start, subscription.active.end - observationMargin}
		due = append(due, settled.intersect(missing.sent).subtract(s.subscriber.explainedOutages, publisher.explainedOutages, r.moves, s.pauses.expand(observationMargin), s.declined.expand(observationMargin))...)
	}
	if due = due.intersect(s.track.sending...); s.track.isVideo {
		return due.reachesSettleTimeout()
	}
	return due.sumDurations() > 0
}

// exceedsSettleTimeout reports whether the parts of period outside the explained outages of c add up to more than settleTimeout.
func (c *client) exceedsSettleTimeout(period interval) bool {
	return !c.Lossy && period.subtract(c.explainedOutages).sumDurations() > settleTimeout
}

// checkPresenceCause requires a fault that is not harmless for an event that shows c as reconnecting.
func (r *room) checkPresenceCause(c *client, entry *logEntry) {
	if c.Lossy || getTime(c.departure) < entry.seen.Time {
		return
	}
	// The event may have committed before any outage in which its witnesses could not see it.
	committed := interval{entry.seen.Time, entry.seen.Time}
	if !c.hasWitness(committed.expand(observationMargin)) {
		committed.start = c.findLastWitnessed(entry.seen.Time - observationMargin)
	}
	causes := r.findFaultPeriods(func(fault history.Fault) bool {
		return fault.Client == c.number || fault.Client == 0 && !fault.IsHarmless
	})
	if !causes.overlaps(committed) {
		r.reportViolation(checkPresence, c, evidence{entry.seen}, "it became reconnecting at sequence %d without a fault that explains it", entry.Sequence)
	}
}

// findLastWitnessed returns the last time until limit at which another client of the same log was connected, or 0.
func (c *client) findLastWitnessed(limit history.Time) (last history.Time) {
	for _, other := range c.log.clients {
		for _, connected := range other.getLifetime().intersect(interval{0, limit}).subtract(other.outages) {
			if other != c {
				last = max(last, connected.end)
			}
		}
	}
	return last
}

// checkQuietConnection requires that c stays connected throughout the quiet period.
func (r *room) checkQuietConnection(c *client) {
	if c.Lossy || c.end < r.quiet.end || c.outages.contains(r.quiet) {
		return // checkSessionEnd reports the last case
	}
	if reconnecting := c.findReconnectingStates().intersect(r.quiet); reconnecting.sumDurations() > 0 {
		r.reportViolation(checkQuiet, c, evidence{c.getLastAttachment().welcome},
			"it was reconnecting from %v to %v, in the quiet period", reconnecting[0].start, reconnecting[0].end)
	}
}

// checkLeaveTimeout accepts the unknown outcome of a leave only after leaveTimeout of faults.
func (r *room) checkLeaveTimeout(c *client) {
	r.countCase(checkOutcomes)
	leaving := interval{getTime(c.departure), c.ended.Time}
	storeFaults := r.findFaultPeriods(func(fault history.Fault) bool { return fault.StoreMember != "" })
	if available := leaving.subtract(c.explainedOutages, storeFaults).sumDurations(); leaving.duration() < leaveTimeout || available > observationMargin && !c.Lossy {
		r.reportViolation(checkOutcomes, c, evidence{c.departure, c.ended}, "its leave ended with %s after %v, of which %v had no fault", protocol.CodeLeaveTimeout, leaving.duration(), available)
	}
}
