package layers

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// A stream that did not fit stays paused for minPauseDuration. That time doubles, up to maxPauseDuration, if it
	// is paused again within resumeTrialDuration of resuming.
	minPauseDuration    = 2 * time.Second
	maxPauseDuration    = 8 * time.Second
	resumeTrialDuration = 2 * maxPauseDuration
	// maxIdlePauseDuration applies instead while all streams together need at most idleShare of the limit.
	maxIdlePauseDuration = 4 * time.Second
	idleShare            = 0.5
)

// PauseBackoff keeps one subscriber's streams from flapping. upgradeMargin alone cannot, because the sum of all
// bitrates fluctuates by more than a fraction of one. The zero value is ready to use.
type PauseBackoff struct {
	// records is keyed by SSRC, and has the streams that are paused or were within resumeTrialDuration.
	records map[uint32]pauseRecord
}

type pauseRecord struct {
	// The stream must stay paused for duration from pausedAt, unless its class rises above class.
	pausedAt time.Time
	duration time.Duration
	class    int
	// lastPausedAt is the last allocation that left it paused, and exceededAt the last in which it did not fit.
	lastPausedAt, exceededAt time.Time
}

// AllocateStreams is Allocate with a backoff for each paused stream, which ends early if nothing limits the streams.
// A stream that has fitted throughout maxPauseDuration resumes without upgradeMargin.
func (b *PauseBackoff) AllocateStreams(now time.Time, limit, audioBitrate float64, streams []Stream) Requirements {
	markSpeakers(streams)
	isLimited := !math.IsInf(limit, 1)
	totalBitrate, maxDuration := audioBitrate, maxPauseDuration
	for index := range streams {
		totalBitrate += streams[index].Bitrate
	}
	if totalBitrate <= idleShare*limit {
		maxDuration = maxIdlePauseDuration
	}
	for index := range streams {
		s := &streams[index]
		record, found := b.records[s.SSRC]
		s.isBackingOff = isLimited && s.IsPaused && now.Sub(record.pausedAt) < min(record.duration, maxDuration) && s.getClass() <= record.class
		s.hasStableFit = found && s.IsPaused && now.Sub(record.exceededAt) >= maxPauseDuration
	}
	requirements := Allocate(limit, audioBitrate, streams)
	b.recordPauses(now, streams)
	return requirements
}

// recordPauses starts no backoff for a stream that another has displaced, as at a change of speaker.
func (b *PauseBackoff) recordPauses(now time.Time, streams []Stream) {
	maps.DeleteFunc(b.records, func(_ uint32, record pauseRecord) bool { return now.Sub(record.lastPausedAt) >= resumeTrialDuration })
	for index := range streams {
		s := &streams[index]
		if !s.IsPaused {
			continue
		}
		record, found := b.records[s.SSRC]
		if !s.wasPaused && !slices.ContainsFunc(streams[:index], func(other Stream) bool { return other.wasPaused && !other.IsPaused }) {
			record.pausedAt, record.duration, record.class = now, min(max(2*record.duration, minPauseDuration), maxPauseDuration), s.getClass()
		}
		if record.lastPausedAt = now; !found || !s.wasPaused || s.exceedsLimit {
			record.exceededAt = now
		}
		if b.records == nil {
			b.records = map[uint32]pauseRecord{}
		}
		b.records[s.SSRC] = record
	}
}
