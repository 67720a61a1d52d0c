package congestion

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestJitterWithRandomLossPausesNothing(t *testing.T) {
	for _, load := range []modelLoad{cameraLoad, groupLoad, classLoad} {
		for seed := range uint64(6) {
			link := newLoadedLink(load, 1e9, 100*time.Millisecond)
			link.random, link.loss = rand.New(rand.NewPCG(seed, 0)), 0.1
			if link.delay, link.jitter = 75*time.Millisecond, 15*time.Millisecond; seed%2 == 0 {
				link.delay, link.jitter = 200*time.Millisecond, 40*time.Millisecond
			}
			assert.Zero(t, link.runFor(time.Minute).pauseCount, "%+v, seed %d", load, seed)
		}
	}
}

func TestFalseLimitEndsDespiteJitterAndRandomLoss(t *testing.T) {
	for seed := range uint64(10) {
		link := newLoadedLink(groupLoad, 1e9, 100*time.Millisecond)
		link.random, link.loss, link.delay, link.jitter = rand.New(rand.NewPCG(seed, 0)), 0.1, 200*time.Millisecond, 40*time.Millisecond
		link.runFor(5 * time.Second)
		link.estimator.lowerLimit(link.now, 1e6, capacityFraction)
		link.runFor(time.Second)
		assert.Less(t, link.measureRecoveryTime(), 15*time.Second, "seed %d", seed)
	}
}

func TestCameraThatDoesNotFitIsPausedOnce(t *testing.T) {
	for _, bitrate := range []float64{0.5e6, 1e6, 1.2e6} {
		for _, maxQueue := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, time.Second} {
			assert.Equal(t, 1, newLoadedLink(cameraLoad, bitrate, maxQueue).runFor(time.Minute).pauseCount, "%.0f bit/s, queue %s", bitrate, maxQueue)
		}
	}
}

func TestAllVideoReturnsWithinFiveSecondsOfTheCapacity(t *testing.T) {
	for _, load := range []modelLoad{cameraLoad, classLoad} {
		for phase := range 10 {
			link := newLoadedLink(load, 20e6, 100*time.Millisecond)
			link.runFor(3 * time.Second)
			link.bitrate = 1.3e6
			require.Positive(t, link.runFor(20*time.Second+time.Duration(phase)*230*time.Millisecond).pauseCount)
			link.bitrate = 20e6
			assert.Less(t, link.measureRecoveryTime(), 5*time.Second, "%+v, phase %d", load, phase)
			assert.Zero(t, link.runFor(5*time.Second).pauseCount)
			assert.False(t, link.estimator.IsLimited())
		}
	}
}

func TestWaitDoublesWhenAResumedStreamCausesCongestion(t *testing.T) {
	load := cameraLoad
	load.microphoneCount = 0 // Without audio, only the stream itself can probe.
	link := newLoadedLink(load, 1.2e6, 100*time.Millisecond)
	var pauses []time.Duration
	for len(pauses) < 4 && link.now.Sub(startTime) < time.Minute {
		if link.runFor(100*time.Millisecond).pauseCount > 0 {
			pauses = append(pauses, link.measureRecoveryTime().Round(time.Second))
		}
	}
	require.Equal(t, []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second, 8 * time.Second}, pauses)
}

func TestOneOverflowingKeyframeShowsTheCapacity(t *testing.T) {
	for _, bitrate := range []float64{1e6, 2e6, 5e6} {
		link := newLoadedLink(modelLoad{microphoneCount: 1, frameIntervalMilliseconds: 1}, bitrate, 100*time.Millisecond)
		link.runFor(time.Second)
		for range 125 {
			link.sendPacket(1236)
		}
		link.runFor(450 * time.Millisecond)
		assert.InEpsilon(t, capacityFraction*bitrate, link.estimator.Limit(), 0.05)
		link.runFor(time.Minute)
		assert.InEpsilon(t, capacityFraction*bitrate, link.estimator.Limit(), 0.05, "the next keyframe needs pacing too")
	}
}

func TestPolicerWithoutAQueueIsDetected(t *testing.T) {
	link := newModelLink(2e6, 5*time.Millisecond)
	link.runFor(2 * time.Second)
	require.Less(t, link.estimator.Limit(), 2e6)
}
