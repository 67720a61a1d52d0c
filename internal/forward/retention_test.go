package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// startConfirmedStream returns a room of two with confirming clients, and the downlink of a resumed
// camera, whose only keyframe has just been forwarded.
func startConfirmedStream(t *testing.T) (*steppedRoom, *downlink) {
	room := newSteppedRoom(t, 2)
	room.sendsFeedback, room.entries[0].Resumed = true, true
	room.installKeys()
	room.forwardFrames(2)
	room.payload[0] = 0 // No later packet starts a keyframe.
	return room, room.router.getTrack(room.entries[0].Uplinks[0].Stream, 0).downlinks[0]
}

func (r *steppedRoom) isCached(d *downlink, index uint64) bool {
	_, found := d.track.source.cache.Find(r.now, index)
	return found
}

func TestFirstKeyframeStaysCachedForResumedSubscribers(t *testing.T) {
	room, d := startConfirmedStream(t)
	d.isPaused, room.router.nextMaintenanceAt = true, room.now.Add(time.Hour)
	room.advanceTime(maxCachedKeyframeAge - frameInterval)
	require.True(t, d.startFromCache())
}

func TestPacketsBehindALateKeyframeStayCachedUntilTheirRepair(t *testing.T) {
	room, d := startConfirmedStream(t)
	room.advanceTime(2 * rtpstream.MaxRepairAge)
	publisher := room.participants[0]
	keyframe := rtpstream.Packet{Index: publisher.nextIndex, RandomAccess: true}
	publisher.nextIndex++
	d.restartFromSource()

	room.advanceTime(900 * time.Millisecond)
	require.True(t, room.isCached(d, keyframe.Index+1), "before the backfill")
	d.track.source.forwardPacket(keyframe)
	room.advanceTime(300 * time.Millisecond)
	require.True(t, room.isCached(d, keyframe.Index+1), "a round trip after the backfill")
}

func TestOnlyUnconfirmedPacketsStayCached(t *testing.T) {
	for _, sendsFeedback := range []bool{false, true} {
		room := newSteppedRoom(t, 2)
		room.sendsFeedback = true
		room.connectPeers()
		d := room.router.getTrack(room.entries[0].Uplinks[0].Stream, 0).downlinks[0]
		index := d.track.source.NextIndex()
		room.sendsFeedback = sendsFeedback
		room.advanceTime(2 * time.Second)
		require.Equal(t, !sendsFeedback, room.isCached(d, index))
	}
}
