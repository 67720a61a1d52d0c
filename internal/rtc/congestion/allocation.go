package congestion

import (
	"cmp"
	"slices"
	"time"
)

const (
	// speakerHoldTime is how much later a paused camera's publisher must have spoken than a playing
	// one's to displace it.
	speakerHoldTime = 3 * time.Second
	// resumeMargin is the fraction of its bitrate that a paused stream needs to spare, so that it is
	// not paused again by the next fluctuation.
	resumeMargin = 0.2
)

// VideoStream is one video stream to a subscriber.
type VideoStream struct {
	SSRC     uint32
	Bitrate  float64
	IsScreen bool
	// SpokeAt is when its publisher last spoke.
	SpokeAt  time.Time
	IsPaused bool
}

// Allocate sorts streams by priority, screens and then the cameras of recent speakers, and sets IsPaused
// so that at most maxPlayingCount play, within the limit of estimator beside audioBitrate. It probes
// for the capacity that the paused ones need.
func Allocate(now time.Time, estimator *Estimator, audioBitrate float64, streams []VideoStream, maxPlayingCount int) {
	slices.SortFunc(streams, comparePriority)
	used, demand, nextBitrate := audioBitrate, audioBitrate, 0.0
	for i := range streams {
		stream := &streams[i]
		required := used + stream.Bitrate
		if stream.IsPaused {
			required += resumeMargin * stream.Bitrate
		}
		demand += stream.Bitrate
		stream.IsPaused = required > estimator.Limit() || maxPlayingCount == 0
		if stream.IsPaused {
			nextBitrate = cmp.Or(nextBitrate, used+(1+2*resumeMargin)*stream.Bitrate)
		} else {
			used += stream.Bitrate
			maxPlayingCount--
		}
	}
	estimator.ProbeIfDue(now, nextBitrate, demand)
}

func comparePriority(a, b VideoStream) int {
	switch {
	case a.IsScreen == b.IsScreen:
		return cmp.Or(b.getRankTime().Compare(a.getRankTime()), cmp.Compare(a.SSRC, b.SSRC))
	case a.IsScreen:
		return -1
	default:
		return 1
	}
}

func (s VideoStream) getRankTime() time.Time {
	if s.IsPaused {
		return s.SpokeAt
	}
	return s.SpokeAt.Add(speakerHoldTime)
}
