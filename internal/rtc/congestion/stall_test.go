package congestion

import (
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const stallSeedCount = 20

// stallSchedule holds the times in which a process does not run, in ascending order.
type stallSchedule []stallInterval

type stallInterval struct{ start, end time.Time }

func (s stallSchedule) getResumeTime(at time.Time) time.Time {
	if i := sort.Search(len(s), func(i int) bool { return s[i].end.After(at) }); i < len(s) && !s[i].start.After(at) {
		return s[i].end
	}
	return at
}

// drawStalls returns 90 s of stalls of 20 to 100 ms, with up to 60 ms between them.
func drawStalls(random *rand.Rand) (stalls stallSchedule) {
	for end := startTime; end.Sub(startTime) < 90*time.Second; {
		start := end.Add(time.Duration(1+random.IntN(60)) * time.Millisecond)
		end = start.Add(time.Duration(20+random.IntN(81)) * time.Millisecond)
		stalls = append(stalls, stallInterval{start, end})
	}
	return stalls
}

func newContendedLink(seed uint64, bitrate float64, maxQueue time.Duration) *modelLink {
	link := newModelLink(bitrate, maxQueue)
	link.random = rand.New(rand.NewPCG(seed, 0))
	link.receiverStalls = drawStalls(link.random)
	return link
}

// measureDetectionTime lowers the bitrate of a fast link, and returns when the estimator limits it, or 10 s.
func (l *modelLink) measureDetectionTime(bitrate float64) (elapsed time.Duration) {
	l.runFor(3 * time.Second)
	for l.bitrate = bitrate; !l.estimator.IsLimited() && elapsed < 10*time.Second; elapsed += time.Millisecond {
		l.runFor(time.Millisecond)
	}
	return elapsed
}

func TestSchedulingStallsPauseNothing(t *testing.T) {
	for _, loss := range []float64{0, 0.01} {
		var pausedSeeds []uint64
		for seed := range uint64(stallSeedCount) {
			link := newContendedLink(seed, 1e9, time.Second)
			link.loss, link.senderStalls = loss, drawStalls(link.random)
			if link.runFor(20*time.Second).minPlaying < cameraCount {
				pausedSeeds = append(pausedSeeds, seed)
			}
		}
		assert.Empty(t, pausedSeeds, "loss %v", loss)
	}
}

func TestBottleneckIsDetectedWithAndWithoutStalls(t *testing.T) {
	const shallow, deep = 100 * time.Millisecond, time.Second
	for _, test := range []struct {
		bitrate                              float64
		maxQueue, maxTime, maxTimeWithStalls time.Duration
	}{
		{1e6, shallow, 500 * time.Millisecond, 700 * time.Millisecond},
		{1e6, deep, 500 * time.Millisecond, time.Second},
		{4.2e6, shallow, 900 * time.Millisecond, 2 * time.Second},
		{4.2e6, deep, 900 * time.Millisecond, 4 * time.Second},
	} {
		assert.Less(t, newModelLink(1e9, test.maxQueue).measureDetectionTime(test.bitrate), test.maxTime, "%+v", test)
		for seed := range uint64(stallSeedCount / 4) {
			link := newContendedLink(seed, 1e9, test.maxQueue)
			assert.Less(t, link.measureDetectionTime(test.bitrate), test.maxTimeWithStalls, "%+v, seed %d", test, seed)
			link.runFor(time.Second)
			counts := link.runFor(20 * time.Second)
			assert.Less(t, counts.audioLost, counts.audioSent/100, "%+v, seed %d", test, seed)
		}
	}
}

func TestStallsDoNotProlongALimit(t *testing.T) {
	var limitedSeeds []uint64
	for seed := range uint64(stallSeedCount) {
		link := newContendedLink(seed, 1e9, time.Second)
		link.senderStalls = drawStalls(link.random)
		link.runFor(3 * time.Second)
		link.estimator.lowerLimit(link.now, 1e6, capacityFraction)
		if link.runFor(15 * time.Second); link.estimator.IsLimited() {
			limitedSeeds = append(limitedSeeds, seed)
		}
	}
	assert.Empty(t, limitedSeeds)
}
