package layers

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const allocationInterval = 100 * time.Millisecond

func TestPauseDurationDoublesWhileTheLoadFluctuates(t *testing.T) {
	var backoff PauseBackoff
	var pauseStarts []time.Duration
	streams := []Stream{{SSRC: 1, Bitrate: 20}}
	for step := range 300 {
		elapsed, wasPaused := time.Duration(step)*allocationInterval, streams[0].IsPaused
		backoff.AllocateStreams(startTime.Add(elapsed), 1000, float64(990-50*(step%2)), streams)
		if streams[0].IsPaused && !wasPaused {
			pauseStarts = append(pauseStarts, elapsed.Truncate(time.Second))
		}
	}
	require.Equal(t, []time.Duration{0, 2 * time.Second, 6 * time.Second, 14 * time.Second, 22 * time.Second}, pauseStarts)
	backoff.AllocateStreams(startTime.Add(30*time.Second), math.Inf(1), 990, streams)
	require.False(t, streams[0].IsPaused, "the end of the limit ends the backoff")
}

func TestStreamThatFitsWithoutTheMarginResumes(t *testing.T) {
	var backoff PauseBackoff
	streams := []Stream{{SSRC: 1, Bitrate: 95}}
	backoff.AllocateStreams(startTime, 50, 0, streams)
	for elapsed := allocationInterval; elapsed <= maxPauseDuration; elapsed += allocationInterval {
		backoff.AllocateStreams(startTime.Add(elapsed), 100, 0, streams)
		require.Equal(t, elapsed < maxPauseDuration, streams[0].IsPaused, "after %s", elapsed)
	}
}

func TestChangeOfSpeakerHasNoBackoff(t *testing.T) {
	var backoff PauseBackoff
	streams := []Stream{{SSRC: 1, Bitrate: 100, SpokeAt: startTime}, {SSRC: 2, Bitrate: 100, IsPaused: true}}
	for now := startTime; now.Sub(startTime) < time.Minute; {
		now = now.Add(speakerHoldTime + allocationInterval)
		speakerSSRC := streams[1].SSRC
		streams[1].SpokeAt = now
		backoff.AllocateStreams(now, 150, 0, streams)
		require.Equal(t, speakerSSRC, streams[0].SSRC)
		require.False(t, streams[0].IsPaused)
	}
}

func TestNoOtherStreamResumesInPlaceOfOneInBackoff(t *testing.T) {
	var backoff PauseBackoff
	streams := []Stream{{SSRC: 1, Bitrate: 100, IsScreen: true}, {SSRC: 2, Bitrate: 100, IsPaused: true}}
	backoff.AllocateStreams(startTime, 150, 100, streams)
	backoff.AllocateStreams(startTime.Add(time.Second), 150, 0, streams)
	require.True(t, streams[0].IsPaused && streams[1].IsPaused)
}

func TestBackoffDoesNotDelayAnotherStreamThatAlsoFits(t *testing.T) {
	var backoff PauseBackoff
	streams := []Stream{{SSRC: 1, Bitrate: 100, IsScreen: true}, {SSRC: 2, Bitrate: 100, IsPaused: true}}
	backoff.AllocateStreams(startTime, 250, 200, streams)
	backoff.AllocateStreams(startTime.Add(time.Second), 250, 0, streams)
	require.Equal(t, []bool{true, false}, []bool{streams[0].IsPaused, streams[1].IsPaused})
}

func TestBackoffIsShorterOnAMostlyIdleLink(t *testing.T) {
	var backoff PauseBackoff
	streams := []Stream{{SSRC: 1}}
	for now := startTime; now.Sub(startTime) < time.Minute; now = now.Add(11 * time.Second) {
		streams[0].Bitrate = 2000
		backoff.AllocateStreams(now, 1000, 0, streams)
		streams[0].Bitrate = 50
		backoff.AllocateStreams(now.Add(4*time.Second), 1000, 0, streams)
		require.False(t, streams[0].IsPaused)
	}
}
