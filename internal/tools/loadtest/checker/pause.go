package checker

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// A stream whose link has the capacity may be paused for an allowance.
const (
	// basePauseAllowance is the time in which a node recovers from shedding all video. It applies to a
	// lossless link, and only after a cause that the history shows.
	basePauseAllowance = 20 * time.Second
	// baselineLead is how long before a pause a stream must have delivered, so that its delay without overload is known.
	baselineLead = 2 * time.Second
	// lossyPauseAllowance applies where a node can mistake random loss or its own bursts for congestion.
	lossyPauseAllowance = settleTimeout
)

const (
	// packetOverheadBytes are the IPv4, UDP, RTP and SRTP bytes around a payload.
	packetOverheadBytes = 64
	// capacityHeadroom is the factor by which a link must exceed the mean rate of its streams to carry them.
	capacityHeadroom = 1.25
	// probeAllowance is how long a node may take to find that a link has the capacity again.
	probeAllowance = 15 * time.Second
	// A stream flaps if it is paused flappingPauseCount times within flappingWindow.
	flappingPauseCount = 6
	flappingWindow     = 20 * time.Second
)

// findCongestedPeriods returns when the link of c could not carry all its subscriptions, without and with probeAllowance after.
func (c *client) findCongestedPeriods() (saturated, congested intervalSet) {
	if len(c.downlinks) == 0 {
		return nil, nil
	}
	demandChanges, limits := map[history.Time]float64{never: 0}, map[history.Time]float64{}
	for _, record := range c.downlinks {
		demandChanges[record.Time], limits[record.Time] = 0, record.DownKbps
	}
	for _, s := range c.streams {
		kbps := s.track.computeKbps()
		for _, subscription := range s.subscriptions {
			if active := subscription.active; active.duration() > 0 {
				demandChanges[active.start] += kbps
				demandChanges[active.end] -= kbps
			}
		}
	}
	var demandKbps, limitKbps float64
	var previous history.Time
	for _, at := range slices.Sorted(maps.Keys(demandChanges)) {
		if limitKbps > 0 && demandKbps*capacityHeadroom > limitKbps {
			saturated, congested = append(saturated, interval{previous, at}), append(congested, interval{previous, at + probeAllowance})
		}
		if kbps, hasChanged := limits[at]; hasChanged {
			limitKbps = kbps
		}
		previous, demandKbps = at, demandKbps+demandChanges[at]
	}
	return mergeIntervals(saturated...), mergeIntervals(congested...)
}

// addNodeLinkLimits counts the link of c as too small while that of its node is limited, and throughout if its
// room exceeds any node.
func (m *faultModel) addNodeLinkLimits(c *client) {
	if c.ExceedsNode {
		c.saturated, c.congested = intervalSet{{0, never}}, intervalSet{{0, never}}
	}
	if len(c.attachments) == 0 {
		return
	}
	for _, period := range m.findNodeFaults(c, func(fault history.Fault) bool { return fault.Action == history.LimitNodeLink }) {
		c.saturated = mergeIntervals(append(c.saturated, period)...)
		c.congested = mergeIntervals(append(c.congested, interval{period.start, period.end + probeAllowance})...)
	}
}

// computeKbps returns the mean rate on the wire while the track was sending.
func (t *track) computeKbps() float64 {
	var byteCount uint64
	for _, run := range t.sentRuns {
		byteCount += run.PayloadBytes + (run.Last-run.First+1)*packetOverheadBytes
	}
	return float64(byteCount) * 8 / 1000 / max(t.sending.sumDurations(), time.Second).Seconds()
}

// findPauses returns the periods for which the selected replica had announced to c that it withholds the track.
func (c *client) findPauses(trackID string) (pauses intervalSet) {
	isPaused := false
	for _, record := range c.pauseRecords {
		paused := record.Received.Paused
		if isPaused == (paused != nil && slices.Contains(paused.TrackIDs, trackID)) {
			continue
		}
		if isPaused = !isPaused; isPaused {
			pauses = append(pauses, interval{record.Time, never})
		} else {
			pauses[len(pauses)-1].end = record.Time
		}
	}
	return mergeIntervals(pauses...)
}

// checkPauses judges the pauses within reachable, which is when s was subscribed without an outage.
func (k *packetChecker) checkPauses(s *stream, reachable intervalSet) {
	if len(s.pauses) == 0 {
		return
	}
	c, allowance := s.subscriber, basePauseAllowance
	if c.Lossy {
		allowance = lossyPauseAllowance
	}
	records := evidence{s.getLastRun(), c.pauseRecords[len(c.pauseRecords)-1]}
	carriable := reachable.intersect(interval{0, never}.subtract(c.congested)...)
	if paused, total := carriable.intersect(s.pauses...).sumDurations(), carriable.sumDurations(); paused > allowance+observationMargin {
		k.findings.reportViolation(checkPackets, c, records,
			"track %s from %s was paused for %v of %v on a link that could carry it", s.track.id, s.track.publisher.Identity, paused, total)
		return
	}
	if paused := k.findNeedlessPauses(s).intersect(carriable...).sumDurations(); paused > observationMargin {
		k.findings.reportViolation(checkPackets, c, records,
			"track %s from %s was paused for %v on a lossless link, without a delay or an outage before it", s.track.id, s.track.publisher.Identity, paused)
		return
	}
	if period, isFlapping := findFlapping(s.pauses); isFlapping {
		k.findings.reportViolation(checkPackets, c, records,
			"track %s from %s was paused %d times between %v and %v", s.track.id, s.track.publisher.Identity, flappingPauseCount, period.start, period.end)
		return
	}
	for _, pause := range s.pauses {
		if c.congested.overlaps(pause) {
			k.findings.countExemption(exemptPauseByLink)
		} else {
			k.findings.countExemption(exemptPauseInAllowance)
		}
	}
}

// findNeedlessPauses returns the parts of the pauses on a lossless link that follow neither delayed packets in the
// room, which a lack of CPU time causes, nor an outage of the subscriber, which loses packets. It omits the pause
// of a stream that did not deliver baselineLead before it, because no packet may have shown a delay.
func (k *packetChecker) findNeedlessPauses(s *stream) intervalSet {
	if s.subscriber.Lossy {
		return nil
	}
	causes := slices.Concat(k.room.delayed, s.subscriber.mediaOutages)
	for _, pause := range s.pauses {
		if !s.hasArrivalIn(interval{pause.start - baselineLead - observationMargin, pause.start - baselineLead}) {
			causes = append(causes, interval{pause.start, pause.start})
		}
	}
	var recoveries []interval
	for _, cause := range causes {
		recoveries = append(recoveries, interval{cause.start - observationMargin, cause.end + basePauseAllowance})
	}
	return s.pauses.intersect(interval{0, never}.subtract(mergeIntervals(recoveries...))...)
}

func (s *stream) hasArrivalIn(period interval) bool {
	return slices.ContainsFunc(s.runs, func(record *history.Record) bool {
		return period.overlaps(interval{record.Packets.FirstArrival, record.Packets.LastArrival})
	})
}

func findFlapping(pauses intervalSet) (period interval, found bool) {
	for first := 0; first+flappingPauseCount <= len(pauses); first++ {
		if period = (interval{pauses[first].start, pauses[first+flappingPauseCount-1].start}); period.duration() <= flappingWindow {
			return period, true
		}
	}
	return interval{}, false
}

// findJustifiedPauses returns the pauses that a lack of capacity explains: the link's, or on a lossless link the node's.
func (s *stream) findJustifiedPauses() intervalSet {
	if s.subscriber.Lossy {
		return s.pauses.intersect(s.subscriber.congested...)
	}
	return s.pauses
}

// isQuietPauseExempt reports whether a link or a node that is still too small left s no time to deliver in the quiet period.
func (k *packetChecker) isQuietPauseExempt(s *stream) bool {
	c, pauses := s.subscriber, s.findJustifiedPauses()
	_, wasDue := k.room.quiet.subtract(pauses).findLasting(observationMargin + c.RTT + s.track.publisher.RTT)
	return (c.Lossy && !c.LosslessWhenQuiet || c.ExceedsNode) && pauses.overlaps(k.room.quiet) && !wasDue
}
