package forward

import (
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
