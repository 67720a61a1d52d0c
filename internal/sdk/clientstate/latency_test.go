package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

// runSlowDials lets each Dial take dialDuration. It returns the first Hello within timeout, or nil.
func (f *fixture) runSlowDials(dialDuration, timeout time.Duration, inputs ...clientstate.Input) *protocol.Hello {
	openTimes := map[uint64]time.Time{}
	for range timeout / tick {
		for _, dial := range filterEffects[clientstate.Dial](f) {
			if openTimes[dial.Generation].IsZero() {
				openTimes[dial.Generation] = f.now.Add(dialDuration)
			} else if openTimes[dial.Generation].Equal(f.now) {
				f.stepClient(clientstate.Opened{Generation: dial.Generation})
				if hello := f.getLastMessage(dial.Generation).Hello; hello != nil {
					return hello
				}
			}
		}
		f.advanceTime(tick, inputs...)
	}
	return nil
}

func TestResumeWithHighRoundTripTime(t *testing.T) {
	for _, roundTripTime := range []time.Duration{1100 * time.Millisecond, 2 * time.Second} {
		for outage := time.Duration(0); outage <= 12*time.Second; outage += time.Second {
			f := newFixture(t)
			f.stepClient(clientstate.Closed{Generation: joinGeneration})
			if f.advanceTime(outage); outage > 0 {
				f.effects = nil // These dials never complete.
			}
			require.NotNil(t, f.runSlowDials(3*roundTripTime, 30*time.Second-outage), "round trip %s, outage %s", roundTripTime, outage)
		}
	}
}

func TestStandbyLinkWithHighRoundTripTime(t *testing.T) {
	hello := newFixture(t).runSlowDials(6*time.Second, 10*time.Second, buildOwnerHeartbeat())
	require.NotNil(t, hello)
	require.True(t, hello.Passive)
}

func TestStalledStandbyDialIsRepeated(t *testing.T) {
	for outage := 2 * time.Second; outage <= 14*time.Second; outage += time.Second {
		f := newFixture(t)
		f.advanceTime(outage, buildOwnerHeartbeat())
		require.LessOrEqual(t, len(f.listDialedURLs())-len(filterEffects[clientstate.Close](f)), 2, "open dials")
		f.effects = nil // These dials never complete.
		hello := f.runSlowDials(tick, 4*time.Second, buildOwnerHeartbeat())
		require.NotNil(t, hello, "outage %s", outage)
		require.True(t, hello.Passive)
	}
}
