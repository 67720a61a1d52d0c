package checker

import (
	"slices"
	"sort"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// transitMargin plus the RTTs of both ends is how long a packet or an answer may take to reach the node.
	transitMargin = 50 * time.Millisecond
	// keyframeRequestMargin is how long a node may defer a keyframe request after the previous one.
	keyframeRequestMargin = 150 * time.Millisecond
)

// countOutageLoss returns how many packets of a gap were due in the subscriptions that had an outage
// within paddedPeriod.
func (k *packetChecker) countOutageLoss(s *stream, missing gap, paddedPeriod interval) (count uint64) {
	for _, subscription := range s.subscriptions {
		// The outage that a join or a leave causes only touches an active period.
		inner := subscription.active.intersect(paddedPeriod).expand(-1)
		if s.subscriber.mediaOutages.overlaps(inner) || s.track.publisher.mediaOutages.overlaps(inner) {
			count += k.room.countMissing(s.track, missing, s.findDuePeriod(subscription, missing).subtract(s.findShedPeriods()))
		}
	}
	return count
}

// findDuePeriod returns the send times at which packets of the gap would have arrived without a fault.
// If the gap begins or ends the subscription, that omits the setup or the last transit time, but only
// as far as neither end was interrupted.
func (s *stream) findDuePeriod(subscription subscription, missing gap) interval {
	subscriber, publisher := s.subscriber, s.track.publisher
	active, due := subscription.active, subscription.active
	uninterrupted := active.subtract(subscriber.interruptions, publisher.interruptions)
	if len(uninterrupted) == 0 {
		return due
	}
	transit := s.getTransitTime()
	isFirstGap := missing.previous == nil || missing.previous.Packets.LastSent < subscription.start.requested
	if first := uninterrupted[0]; isFirstGap && first.start == active.start {
		due.start = min(s.findSetupEnd(active.start)+transit, first.end)
	}
	isLastGap := missing.next == nil || missing.next.Packets.FirstSent > subscription.end.seen
	if last := uninterrupted[len(uninterrupted)-1]; isLastGap && last.end == active.end {
		due.end = max(active.end-transit, last.start)
	}
	return due
}

// getTransitTime bounds the time for a packet or a request to travel from one end of s to the other.
func (s *stream) getTransitTime() time.Duration {
	return transitMargin + s.subscriber.RTT + s.track.publisher.RTT
}

// findSetupEnd returns when a stream that was committed at since could start. A negotiation that
// takes longer than observationMargin has been delayed by the fault.
func (s *stream) findSetupEnd(since history.Time) history.Time {
	negotiated := max(s.subscriber.signaling.findNegotiated(serverSide, s.track.id, since),
		s.track.publisher.signaling.findNegotiated(clientSide, s.track.id, since))
	negotiated = min(negotiated, since+observationMargin)
	if s.track.isVideo {
		return negotiated + keyframeRequestMargin
	}
	return negotiated
}

// findNegotiated returns the first time from since on at which sender could send the track, or never.
func (s *signaling) findNegotiated(sender side, trackID string, since history.Time) history.Time {
	for _, d := range s.descriptions.listInEffect(interval{since, never}) {
		if slices.Contains(d.tracks[sender], trackID) {
			return max(d.record.Time, since)
		}
	}
	return never
}

// countMissing returns how many packets of the gap were sent in the measured phase and within periods.
// It assumes a constant rate between the packets whose send times are recorded.
func (r *room) countMissing(t *track, missing gap, periods intervalSet) (count uint64) {
	for _, run := range t.listSentRuns(missing.first, missing.last) {
		if !r.isMeasured(run) {
			continue
		}
		first, last, bounds := max(run.First, missing.first), min(run.Last, missing.last), missing.narrowRun(*run)
		countSentBefore := func(limit history.Time) int {
			return sort.Search(int(last-first+1), func(offset int) bool { return interpolateSendTime(bounds, first+uint64(offset)) >= limit })
		}
		for _, period := range periods {
			count += uint64(countSentBefore(period.end+1) - countSentBefore(period.start))
		}
	}
	return count
}

// narrowRun limits a sent run that overlaps the gap to the gap and the received packets next to it.
func (g gap) narrowRun(run history.PacketRun) history.PacketRun {
	if run.First < g.first {
		run.First, run.FirstSent = g.first-1, g.sent.start
	}
	if run.Last > g.last {
		run.Last, run.LastSent = g.last+1, g.sent.end
	}
	return run
}

func interpolateSendTime(run history.PacketRun, number uint64) history.Time {
	fraction := float64(number-run.First) / float64(max(run.Last-run.First, 1))
	return run.FirstSent + time.Duration(fraction*float64(run.LastSent-run.FirstSent))
}

// isGapUnexplained reports whether a gap has audio, or settleTimeout of video, that was due outside all faults and moves.
func (k *packetChecker) isGapUnexplained(s *stream, missing gap) bool {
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
		due = append(due, settled.intersect(missing.sent).subtract(s.subscriber.explainedOutages, publisher.explainedOutages, k.faultModel.moves, s.pauses.expand(observationMargin), s.declined.expand(observationMargin))...)
	}
	if due = due.intersect(s.track.sending...); s.track.isVideo {
		return due.reachesSettleTimeout()
	}
	return due.sumDurations() > 0
}
