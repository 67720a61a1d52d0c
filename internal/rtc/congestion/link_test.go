package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAudioSurvivesASmallLinkAndVideoReturnsWithCapacity(t *testing.T) {
	for _, bitrate := range []float64{800e3, 1e6, 1.5e6, 3e6} {
		for _, maxQueue := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second} {
			link := newModelLink(bitrate, maxQueue)
			link.runFor(2 * time.Second)
			counts := link.runFor(time.Minute)
			t.Logf("%.0f bit/s, queue %s: %+v", bitrate, maxQueue, counts)
			assert.Less(t, counts.audioLost, counts.audioSent/100)
			fittingCount := int((bitrate - classLoad.computeAudioBitrate()) / classLoad.computeCameraBitrate())
			assert.GreaterOrEqual(t, counts.minPlaying, fittingCount*2/3)
			assert.GreaterOrEqual(t, counts.maxPlaying, min(fittingCount, 1))
			assert.LessOrEqual(t, counts.pauseCount, 2)

			link.bitrate = 20e6
			link.runFor(20 * time.Second)
			assert.Equal(t, cameraCount, link.runFor(10*time.Second).minPlaying)
			assert.False(t, link.estimator.IsLimited())
		}
	}
}

func TestNothingIsPausedWithoutCongestion(t *testing.T) {
	for name, disturb := range map[string]func(*modelLink){
		"random loss":         func(l *modelLink) { l.loss = 0.05 },
		"longer route":        func(l *modelLink) { l.delay += 100 * time.Millisecond },
		"receiver stall":      func(l *modelLink) { l.stalledUntil = l.now.Add(700 * time.Millisecond) },
		"long receiver stall": func(l *modelLink) { l.stalledUntil = l.now.Add(5 * time.Second) },
		"outage": func(l *modelLink) {
			l.loss = 1
			l.runFor(200 * time.Millisecond)
			l.loss = 0
		},
	} {
		link := newModelLink(20e6, 100*time.Millisecond)
		link.runFor(3 * time.Second)
		disturb(link)
		assert.Equal(t, cameraCount, link.runFor(2*time.Minute).minPlaying, name)
	}
}

func TestRateMeterFollowsAStreamAndItsEnd(t *testing.T) {
	var meter RateMeter
	now := startTime
	require.Zero(t, meter.GetBitrate(now))
	for range 170 {
		meter.AddDatagram(now, 100-packetOverheadBytes)
		now = now.Add(20 * time.Millisecond)
	}
	require.InEpsilon(t, 40_000, meter.GetBitrate(now), 0.02)
	require.Less(t, meter.GetBitrate(now.Add(time.Minute)), 1000.0)
}

func TestQueueThatOutlastsTheHistoryIsDrained(t *testing.T) {
	for _, bitrate := range []float64{1e6, 1.2e6, 2e6} {
		for _, maxQueue := range []time.Duration{3 * time.Second, 10 * time.Second} {
			link := newModelLink(20e6, maxQueue)
			link.runFor(3 * time.Second)
			link.bitrate, link.idleAt = bitrate, link.now.Add(3*time.Second)
			link.runFor(40 * time.Second)
			counts := link.runFor(10 * time.Second)
			assert.Zero(t, counts.audioLost)
			assert.Positive(t, counts.maxPlaying)
			assert.Less(t, link.idleAt.Sub(link.now), time.Second)
		}
	}
}

func TestReturnAfterAFailureAndASilenceCausesNoPause(t *testing.T) {
	for _, silence := range []time.Duration{3 * time.Second, 40 * time.Second, 3 * time.Hour} {
		for phase := range 10 {
			link := newModelLink(20e6, 100*time.Millisecond)
			link.runFor(3*time.Second + time.Duration(phase)*13*time.Millisecond)
			link.loss = 0.5 // The path fails shortly before the room moves.
			link.runFor(150 * time.Millisecond)
			if link.estimator.IsLimited() {
				continue
			}
			link.loss, link.now = 0.02, link.now.Add(silence)
			link.delay += silence / 20_000 // The clocks drift by 50 ppm.
			for i := range link.cameras {
				link.cameras[i].needsKeyframe = true
			}
			assert.Equal(t, cameraCount, link.runFor(5*time.Second).minPlaying, "silence %s, phase %d", silence, phase)
		}
	}
}
