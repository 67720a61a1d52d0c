package congestion

import (
	"math"
	"time"
)

const (
	// A room sheds video when even its fastest batch of a period, which has at least minShedBatchCount,
	// took maxBatchDelay. One stall of the process therefore sheds nothing.
	shedPeriod        = time.Second
	minShedBatchCount = 4
	maxBatchDelay     = 40 * time.Millisecond
	// The share of video that plays falls by shedFactor, and rises by recoveryStep in a period with a
	// batch within half of maxBatchDelay.
	shedFactor   = 0.6
	recoveryStep = 0.05
	// The step doubles with each such period, because a brief lack of CPU time is likelier than too much load. That
	// does not hold for shedding within recurrenceWindow of the last step.
	recurrenceWindow = 30 * time.Second
	// At maxVideoDelay all video is shed at once. If a batch without video takes maxAudioDelay, so is audio that has
	// waited that long.
	maxVideoDelay = 250 * time.Millisecond
	maxAudioDelay = time.Second
	// A process that uses less than minCPUShare of its workers' time between two late batches is stalled, not overloaded.
	minCPUShare = 0.5
)

// Shedder limits the video of a room whose packets wait for the server's processors. The zero value
// sheds nothing.
type Shedder struct {
	shedShare float64
	// The next step restores recoveryStep plus extraStep, which grows unless isRecurring. The last was at restoredAt.
	extraStep   float64
	isRecurring bool
	restoredAt  time.Time

	periodEndsAt time.Time
	batchCount   int
	minDelay     time.Duration

	// The last batch started at lastStartAt, after lastWait. lastCPUTime is valid if that was at least maxVideoDelay.
	lastStartAt time.Time
	lastWait    time.Duration
	lastCPUTime time.Duration
	// isAudioLate is true if the last batch had no video and took maxAudioDelay.
	isAudioLate bool
}

// RecordWait precedes a batch, and takes the time for which its oldest packet has waited. It sheds all video, and
// reports true, if this wait is longer than the previous one and that was at least maxVideoDelay.
// It also requires minCPUShare between the two batches. readCPUTime returns the CPU time of the process per worker,
// and is called only for a wait of at least maxVideoDelay.
//
// A long wait makes the next batch larger, so the period of RecordBatch could last many seconds. One stall does not
// count twice, because the batches that it has delayed start together.
func (s *Shedder) RecordWait(now time.Time, wait time.Duration, readCPUTime func() time.Duration) (isSaturated bool) {
	if wait >= maxVideoDelay {
		cpuTime, elapsed := readCPUTime(), now.Sub(s.lastStartAt)
		isGrowing := s.lastWait >= maxVideoDelay && wait > s.lastWait && elapsed >= maxVideoDelay
		isSaturated = isGrowing && float64(cpuTime-s.lastCPUTime) >= minCPUShare*float64(elapsed)
		s.lastCPUTime = cpuTime
	}
	if s.lastStartAt, s.lastWait = now, wait; isSaturated {
		s.batchCount = 0
		s.shedVideo(now, 1)
	}
	return isSaturated
}

// RecordBatch takes the time that the oldest packet of a batch has spent in the server. It reports whether
// the batch has ended a period in which the room was too slow to play more video than it does.
func (s *Shedder) RecordBatch(now time.Time, delay time.Duration) (isSaturated bool) {
	if s.batchCount++; s.batchCount == 1 {
		s.periodEndsAt, s.minDelay = now.Add(shedPeriod), delay
	}
	s.minDelay = min(s.minDelay, delay)
	s.isAudioLate = s.shedShare == 1 && delay >= maxAudioDelay
	if s.batchCount < minShedBatchCount || now.Before(s.periodEndsAt) {
		return false
	}
	s.batchCount = 0
	switch {
	case s.minDelay >= maxVideoDelay:
		s.shedVideo(now, 1)
	case s.minDelay >= maxBatchDelay:
		s.shedVideo(now, 1-(1-s.shedShare)*shedFactor)
	case s.minDelay < maxBatchDelay/2:
		s.restoreVideo(now)
		return false
	}
	return s.IsShedding()
}

func (s *Shedder) shedVideo(now time.Time, share float64) {
	s.shedShare, s.extraStep, s.isRecurring = share, 0, now.Sub(s.restoredAt) < recurrenceWindow
}

func (s *Shedder) restoreVideo(now time.Time) {
	if !s.IsShedding() {
		return
	}
	step := recoveryStep + s.extraStep
	if s.shedShare, s.restoredAt = max(s.shedShare-step, 0), now; !s.isRecurring {
		s.extraStep += step
	}
}

// IsTooLate reports whether a packet that has spent delay in the server is to be dropped. That keeps a
// node that cannot even carry the audio responsive to connectivity checks.
func (s *Shedder) IsTooLate(delay time.Duration) bool {
	return s.isAudioLate && delay >= maxAudioDelay
}

// IsShedding reports whether LimitCount may reduce a count.
func (s *Shedder) IsShedding() bool { return s.shedShare > 0 }

// LimitCount returns how many of a subscriber's streamCount video streams may play.
func (s *Shedder) LimitCount(streamCount int) int {
	return int(math.Round((1 - s.shedShare) * float64(streamCount)))
}
