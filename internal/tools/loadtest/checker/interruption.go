package checker

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Interruption is what one participant noticed of one fault, from its start until observationMargin after the restore.
type Interruption struct {
	Exposure
	// Restore is the participant's sample of Measurements.Restore.
	Restore time.Duration
	// AudioGap is the longest time between two packets that advanced one audio stream, or 0 if no audio was due.
	AudioGap time.Duration
	// AudioPacketsLost is part of AudioPacketsDue.
	AudioPacketsLost, AudioPacketsDue uint64
	// VideoCount is the number of video tracks that the participant was sending. KeyframeCount covers all of them.
	VideoCount, KeyframeCount int
}

// measureInterruption takes the time at which c was restored after fault.
func (k *meter) measureInterruption(c *client, fault history.Fault, restored history.Time) {
	period := interval{fault.Start, restored + observationMargin}
	sample := Interruption{Exposure: k.newExposure(c, fault), Restore: restored - getRestoreStart(fault)}
	for _, s := range c.streams {
		if s.track.isVideo || len(s.subscriptions) == 0 {
			continue
		}
		due := s.findPlayoutPeriods().subtract(s.findShedPeriods())
		sample.AudioGap = max(sample.AudioGap, s.findLongestArrivalGap(due, period))
		// A packet that was sent just before the fault may still have been on its way.
		sendTimes := due.intersect(interval{period.start - s.getTransitTime(), period.end})
		sample.AudioPacketsDue += k.room.countMissing(s.track, gap{last: math.MaxUint64}, sendTimes)
		for _, missing := range s.listGaps() {
			sample.AudioPacketsLost += k.room.countMissing(s.track, missing, sendTimes)
		}
	}
	for _, t := range k.room.tracks {
		if t.publisher == c && t.isVideo && t.sending.overlaps(interval{fault.Start, fault.Start}) {
			sample.VideoCount++
			sample.KeyframeCount += t.countKeyframes(period)
		}
	}
	k.findings.result.Measurements.Interruptions.add(fault.Action, sample)
}

// findLongestArrivalGap returns the longest part of due in which no packet advanced s, of those that overlap period.
// A run records only its longest gap, so a shorter one of the same run is missed.
func (s *stream) findLongestArrivalGap(due intervalSet, period interval) (longest time.Duration) {
	addGap := func(gap interval) {
		for _, part := range due.intersect(gap) {
			if part.overlaps(period) {
				longest = max(longest, part.duration())
			}
		}
	}
	var advancedAt history.Time
	var highestNumber uint64
	for _, record := range slices.SortedStableFunc(slices.Values(s.runs), compareFirstArrivals) {
		if run := record.Packets; run.Last > highestNumber {
			addGap(interval{advancedAt, run.FirstArrival})
			addGap(interval{run.LongestGapEnd - run.LongestGap, run.LongestGapEnd})
			advancedAt, highestNumber = run.LastArrival, run.Last
		}
	}
	addGap(interval{advancedAt, never})
	return longest
}

func compareFirstArrivals(a, b *history.Record) int {
	return cmp.Compare(a.Packets.FirstArrival, b.Packets.FirstArrival)
}

func (t *track) countKeyframes(period interval) (count int) {
	for _, run := range t.sentRuns {
		for _, sent := range run.KeyframeTimes {
			if period.contains(interval{sent, sent}) {
				count++
			}
		}
	}
	return count
}
