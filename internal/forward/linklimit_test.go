package forward

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// countFirstKeyframeRepairs sends a large keyframe through 1 Mbit/s, as a node does that has just taken a room.
func countFirstKeyframeRepairs(t *testing.T, inherited table.InheritedLimit) uint64 {
	room, reportedBitrate := newScreenRoom(t, 1e6, 125), 0.0
	room.SetLimitHandler(func(_ uint64, bitrate float64) { reportedBitrate = bitrate })
	room.hasAudio, room.interframeInterval, room.entries[1].InheritedLimit = true, 100*time.Millisecond, inherited
	room.applyEntries()
	require.Less(t, room.measurePictureTime(), 2*time.Second)
	require.InEpsilon(t, 900e3, reportedBitrate, 0.1)
	return room.engine.Stats().Retransmissions
}

func TestInheritedLimitPreventsLossOnASmallLink(t *testing.T) {
	require.Zero(t, countFirstKeyframeRepairs(t, table.InheritedLimit{Epoch: 1, Bitrate: 900e3}))
}

func TestDeactivatedRoomSendsNoPadding(t *testing.T) {
	room := newScreenRoom(t, 1e6, 2)
	room.hasAudio, room.entries[1].InheritedLimit = true, table.InheritedLimit{Epoch: 1, Bitrate: 900e3}
	room.applyEntries()
	room.runFor(2200 * time.Millisecond)
	paddingCount := room.paddingCount
	require.Positive(t, paddingCount)

	room.applyEntries()
	room.next.table.Activation = table.Activation{}
	room.runFor(3 * time.Second)
	require.Equal(t, paddingCount, room.paddingCount)
}

const lossySwitchBitrate = 700e3

// measureLimitAfterSwitch returns the first limit after a switch from 20 Mbit/s to lossySwitchBitrate.
func measureLimitAfterSwitch(t *testing.T, seed uint64, lossFraction float64, interframeInterval time.Duration) float64 {
	room, random := newScreenRoom(t, 20e6, 16), rand.New(rand.NewPCG(seed, 0))
	subscriber := room.getSubscriber()
	subscriber.session.UsesParity = true
	room.hasAudio, room.interframeInterval = true, interframeInterval
	room.isLost = func(uint16) bool { return random.Float64() < lossFraction }
	room.runFor(time.Second)

	room.bitrate, room.downstream, room.needsKeyframe = lossySwitchBitrate, nil, true
	subscriber.session.Estimator.Reset()
	subscriber.resumeDownlinks(50 * time.Millisecond)
	subscriber.downlinks[room.screenStream.SSRC].ProtectNextKeyframe()
	for room.elapsed < 5*time.Second && !subscriber.session.Estimator.IsLimited() {
		room.runStep()
	}
	return subscriber.session.Estimator.Limit()
}

// Retransmissions and parity occupy the new link, but have no feedback.
func TestFirstLimitAfterALossySwitchOmitsTheTimeOfRepairs(t *testing.T) {
	for seed := range uint64(12) {
		for _, lossFraction := range []float64{0, 0.1} {
			limit := measureLimitAfterSwitch(t, seed, lossFraction, 15*time.Millisecond)
			require.InEpsilon(t, 0.9*lossySwitchBitrate, limit, 0.1, "seed %d, lossFraction %v", seed, lossFraction)
		}
	}
}
