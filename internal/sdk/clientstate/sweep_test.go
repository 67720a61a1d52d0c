package clientstate_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
)

func TestClientThatReturnsAtTheEndOfTheResumeWindowDialsEverySeed(t *testing.T) {
	const (
		// A dial and its handshake must fit in the 3 s by which the owner extends the resume window.
		handshakeTime, lastDialDelay = 400 * time.Millisecond, 2600 * time.Millisecond
		maxSocketCount               = 128 + 6*6
	)
	for _, seedCount := range []int{1, 7, 57, 60, 500} {
		for _, isNotified := range []bool{false, true} {
			var urls []string
			for index := range seedCount {
				urls = append(urls, "ws://seed-"+strconv.Itoa(index))
			}
			f := newFixtureWithSeeds(t, urls)
			f.stepClient(clientstate.Closed{Generation: joinGeneration})
			f.advanceTime(29 * time.Second)
			require.LessOrEqual(t, len(filterEffects[clientstate.Dial](f))-len(filterEffects[clientstate.Close](f)), maxSocketCount)

			f.effects = nil
			if isNotified {
				f.stepClient(clientstate.NetworkChanged{})
			}
			dialTimes, dialedURLs := map[uint64]time.Time{}, []string{}
			for range lastDialDelay / tick {
				f.advanceTime(tick)
				for _, dial := range filterEffects[clientstate.Dial](f) {
					dialTimes[dial.Generation], dialedURLs = f.now, append(dialedURLs, dial.URL)
				}
				for _, closed := range filterEffects[clientstate.Close](f) {
					require.GreaterOrEqual(t, f.now.Sub(dialTimes[closed.Generation]), handshakeTime, "%d seeds", seedCount)
				}
				f.effects = nil
			}
			require.Subset(t, dialedURLs, urls, "%d seeds", seedCount)
		}
	}
}
