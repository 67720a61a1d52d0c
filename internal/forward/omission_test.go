package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

const middleLayer = 1 << 1

func newRoomWithoutMiddleLayer(t *testing.T) *simulcastRoom {
	room := newSimulcastRoom(t, 0)
	room.sendFrames(4 * time.Second)
	require.EqualValues(t, middleLayer, room.omitted)
	require.Equal(t, 3, room.demand)
	return room
}

func TestSubscriberMovesDirectlyToAnOmittedLayer(t *testing.T) {
	room := newRoomWithoutMiddleLayer(t)
	subscriber := room.subscribers[0]
	frameCount, keyframeCount := subscriber.FrameCount, subscriber.KeyframeCount
	room.setPreference(table.Preference{MaxHeight: 360})
	var demand protocol.Layers
	room.SetDemandHandler(func(_ uint64, latest protocol.Layers) { demand = latest })
	room.sendFrames(1200 * time.Millisecond)
	require.EqualValues(t, 720, subscriber.Height, "it keeps its layer while the demand is on its way")
	require.Equal(t, protocol.Layers{Counts: map[string]int{camera: 3}, Omitted: map[string]uint8{}}, demand)
	room.omitted = 0
	room.sendFrames(300 * time.Millisecond)
	require.EqualValues(t, 360, subscriber.Height)
	require.GreaterOrEqual(t, subscriber.FrameCount-frameCount, 14)
	require.LessOrEqual(t, subscriber.KeyframeCount-keyframeCount, 2)
}

func TestOmittedLayerGetsNoKeyframeRequests(t *testing.T) {
	room := newRoomWithoutMiddleLayer(t)
	room.layers[1].requestCount = 0
	for _, p := range room.router.peers {
		p.requestUplinkKeyframes()
	}
	room.sendFrames(3 * time.Second)
	require.Zero(t, room.layers[1].requestCount, "a browser would answer on its other layers")
}

func TestOmittedLayerReplacesOneThatThePublisherCannotSend(t *testing.T) {
	room := newRoomWithoutMiddleLayer(t)
	room.maxLayerCount = 2
	room.sendFrames(time.Second)
	require.Equal(t, []uint16{360}, room.listHeights())
	require.Zero(t, room.omitted)
}

func TestLimitedLinkKeepsEveryLayer(t *testing.T) {
	room := newRoomWithoutMiddleLayer(t)
	room.entries[1].InheritedLimit = table.InheritedLimit{Epoch: 1, Bitrate: 50e6}
	room.applyEntries()
	room.sendFrames(3 * frameInterval)
	require.Zero(t, room.omitted)
	require.Equal(t, []uint16{720}, room.listHeights())
}

func TestNextNodeKeepsALayerOmitted(t *testing.T) {
	room := newSimulcastRoom(t, 0)
	room.router.simulcasts[camera].close()
	delete(room.router.simulcasts, camera)
	room.omitted = middleLayer
	room.applyEntries()
	for range 30 {
		room.layers[2].needsKeyframe = true
		room.sendFrames(frameInterval)
		require.EqualValues(t, middleLayer, room.omitted)
	}
}
