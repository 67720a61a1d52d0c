package clientstate_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestClientThatReturnsAtTheEndOfTheResumeWindowDialsEverySeed(t *testing.T) {
	const (
		// A dial and its handshake must fit in the 3 s by which the owner extends the resume window.
		handshakeTime, lastDialDelay = 400 * time.Millisecond, 2600 * time.Millisecond
		maxSocketCount               = 128 + 6*6
	)
	for _, seedCount := range []int{1, 7, 57, 60, 200, 500} {
		for _, isNotified := range []bool{false, true} {
			urls := buildSeedURLs(seedCount)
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

func buildSeedURLs(count int) (urls []string) {
	for index := range count {
		urls = append(urls, "ws://seed-"+strconv.Itoa(index))
	}
	return urls
}

// holdHellos lets every node for which isReachable holds accept each dial, and hold its Hello for 5 s. It returns the
// URLs that got a Hello, the number of dials, and the highest number of Hellos that were held at once.
func (f *fixture) holdHellos(duration time.Duration, isReachable func(url string) bool) (helloURLs []string, dialCount, maxHeldCount int) {
	heldSince := map[uint64]time.Time{}
	for range duration / tick {
		effects, inputs := f.effects, []clientstate.Input{}
		f.effects = nil
		for _, effect := range effects {
			switch effect := effect.(type) {
			case clientstate.Dial:
				if dialCount++; isReachable(effect.URL) {
					inputs, helloURLs = append(inputs, clientstate.Opened{Generation: effect.Generation}), append(helloURLs, effect.URL)
				}
			case clientstate.Send:
				heldSince[effect.Generation] = f.now
			case clientstate.Close:
				delete(heldSince, effect.Generation)
			}
		}
		for generation, since := range heldSince {
			message := protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}}
			if f.now.Sub(since) >= 5*time.Second {
				message = protocol.ServerMessage{Error: &protocol.Error{Code: protocol.CodeRetry}}
			}
			inputs = append(inputs, buildReceived(generation, 0, message))
		}
		maxHeldCount = max(maxHeldCount, len(heldSince))
		f.advanceTime(tick, inputs...)
	}
	return helloURLs, dialCount, maxHeldCount
}

func TestCostOfASearchDoesNotGrowWithTheCluster(t *testing.T) {
	for _, seedCount := range []int{60, 200} {
		f := newFixtureWithSeeds(t, buildSeedURLs(seedCount))
		f.stepClient(clientstate.Closed{Generation: joinGeneration})
		helloURLs, _, maxHeldCount := f.holdHellos(time.Minute, func(url string) bool { return url != ownerURL })
		require.LessOrEqual(t, maxHeldCount, 3, "%d seeds", seedCount)
		require.LessOrEqual(t, len(helloURLs), 36, "%d seeds", seedCount)

		f = newFixtureWithSeeds(t, buildSeedURLs(seedCount))
		f.stepClient(clientstate.Closed{Generation: joinGeneration})
		_, dialCount, _ := f.holdHellos(28*time.Second, func(string) bool { return false })
		require.LessOrEqual(t, dialCount, 28*2+10, "%d silent seeds", seedCount)
	}
}

func TestOnlyReachableNodeOfALargeClusterKeepsAHello(t *testing.T) {
	urls := buildSeedURLs(200)
	f := newFixtureWithSeeds(t, urls)
	f.stepClient(clientstate.Closed{Generation: joinGeneration})
	// The resume window restarts while the first node holds a Hello, so the second has to be found in the next one.
	for _, reachableURL := range urls[:2] {
		isReachable := func(url string) bool { return url == reachableURL }
		f.holdHellos(29*time.Second, func(string) bool { return false })
		helloURLs, _, _ := f.holdHellos(2600*time.Millisecond, isReachable)
		require.Contains(t, helloURLs, reachableURL)
		helloURLs, _, _ = f.holdHellos(20*time.Second, isReachable)
		require.GreaterOrEqual(t, len(helloURLs), 3)
	}
}
