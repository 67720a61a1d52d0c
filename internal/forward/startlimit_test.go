package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABrowserWithMuchVideoStartsANewLinkWithALimit(t *testing.T) {
	for name, c := range map[string]struct {
		cameraCount, lostFrameCount int
		usesParity, isLimited       bool
	}{
		"class":      {cameraCount: 24, lostFrameCount: 30, isLimited: true},
		"pair":       {cameraCount: 1, lostFrameCount: 30},
		"no silence": {cameraCount: 24},
		"Go client":  {cameraCount: 24, lostFrameCount: 30, usesParity: true},
	} {
		t.Run(name, func(t *testing.T) {
			room := loseFrames(t, c.cameraCount, 45, 1)
			room.subscriber.session.UsesParity = c.usesParity
			room.subscriber.receivedAt = room.now.Add(-frameInterval * time.Duration(c.lostFrameCount))
			room.changeAddress()
			require.Equal(t, c.isLimited, room.subscriber.session.Estimator.IsLimited())
			require.Equal(t, c.isLimited, len(room.subscriber.pausedTrackIDs) > 0)
			require.Less(t, len(room.subscriber.pausedTrackIDs), c.cameraCount)
		})
	}
}

// A browser requests the packets of its gap, although it needs a keyframe anyway.
func TestLimitedNewLinkCarriesNothingBeforeTheKeyframes(t *testing.T) {
	room := loseFrames(t, 24, 45, 1)
	room.subscriber.receivedAt = room.now.Add(-30 * frameInterval)
	room.changeAddress()
	room.processTasks(func() {
		for _, d := range room.subscriber.downlinks {
			lastIndex, _, _ := d.GetLastPacket()
			d.retransmitPacket(uint16(lastIndex), false)
		}
	})
	room.advanceTime(frameInterval)
	require.Zero(t, room.engine.Stats().Retransmissions)
	for _, d := range room.subscriber.downlinks {
		require.True(t, d.IsWaiting())
	}
	require.EqualValues(t, 24-len(room.subscriber.pausedTrackIDs), room.engine.Stats().KeyframeRequests-room.requestCount)
}
