package forward

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// BenchmarkUplinkCopies prints what a crash costs a camera's subscribers under each copyPolicy.
func BenchmarkUplinkCopies(b *testing.B) {
	for _, link := range []struct {
		delay        time.Duration
		lossPerMille int
	}{{20 * time.Millisecond, 1}, {40 * time.Millisecond, 10}, {80 * time.Millisecond, 20}} {
		for _, maxHeights := range [][]uint16{{720}, {360, 360, 360, 360}, slices.Repeat([]uint16{180}, 11)} {
			for _, policy := range []string{"", "lossy", "all"} {
				simulatedDelay, copyPolicy = link.delay, policy
				const crashCount = 100
				var gaps []time.Duration
				keyframeCount := 0
				for seed := range uint64(crashCount) {
					seedGaps, hasKeyframe := measureCrash(b, seed, link.lossPerMille, maxHeights)
					if gaps = append(gaps, seedGaps...); hasKeyframe {
						keyframeCount++
					}
				}
				slices.Sort(gaps)
				fmt.Printf("rtt %v loss %d/1000 subscribers %d policy %q: keyframes %d%%, gap p50 %v p90 %v p99 %v\n", 2*link.delay, link.lossPerMille,
					len(maxHeights), policy, keyframeCount, gaps[len(gaps)/2], gaps[len(gaps)*9/10], gaps[len(gaps)*99/100])
			}
		}
	}
}

// cleanupScope runs the cleanups of one simulation.
type cleanupScope struct {
	testing.TB
	cleanups []func()
}

func (c *cleanupScope) Cleanup(cleanup func()) { c.cleanups = append(c.cleanups, cleanup) }

func measureCrash(b *testing.B, seed uint64, lossPerMille int, maxHeights []uint16) (gaps []time.Duration, hasKeyframe bool) {
	scope := &cleanupScope{TB: b}
	s := newMoveSimulation(scope, seed, maxHeights...)
	for _, subscriber := range s.subscribers {
		subscriber.isLost = func([]byte) bool { return s.random.IntN(1000) < lossPerMille }
	}
	s.runFor(4*time.Second + time.Duration(s.random.IntN(20))*simulationStep)
	requestCount := s.publisher.keyframeRequestCount
	s.crashReplica(s.active)
	s.schedule(60*time.Millisecond, func() { s.takeOver() })
	gaps = make([]time.Duration, len(s.subscribers))
	frameCounts, framesAt := make([]int, len(gaps)), slices.Repeat([]time.Time{s.now}, len(gaps))
	for range 2 * time.Second / simulationStep {
		s.runFor(simulationStep)
		for index, subscriber := range s.subscribers {
			if gaps[index] = max(gaps[index], s.now.Sub(framesAt[index])); subscriber.frameCount != frameCounts[index] {
				frameCounts[index], framesAt[index] = subscriber.frameCount, s.now
			}
		}
	}
	for _, cleanup := range scope.cleanups {
		cleanup()
	}
	return gaps, s.publisher.keyframeRequestCount > requestCount
}
