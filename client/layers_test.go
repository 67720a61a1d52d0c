package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestSavedUnmuteRequestsAKeyframeOfEveryLayer(t *testing.T) {
	t.Parallel()
	l := newIdleLoopback(t)
	var requestCounts [3]atomic.Int32
	screen := NewLocalTrack(TrackConfig{
		Kind: protocol.KindScreen, Muted: true, LayerCount: len(requestCounts), OnLayerKeyframeRequest: func(layer int) { requestCounts[layer].Add(1) },
	})
	l.Publish(screen)
	waitForRequests := func(expectedCount int32) {
		for layer := range requestCounts {
			require.Eventually(t, func() bool { return requestCounts[layer].Load() == expectedCount }, 10*time.Second, time.Millisecond, "layer %d", layer)
		}
	}
	// The node has none of these streams, so it requests no keyframe.
	var streams []table.Stream
	for layer := range uint8(len(requestCounts)) {
		streams = append(streams, table.Stream{TrackID: screen.id, Codec: codec.VP8, SSRC: 10 + uint32(layer), Layer: layer, PayloadType: 96})
	}
	l.route.Load().active.SetStreams(streams, nil)
	waitForRequests(1)
	l.driver.notifyApplication(clientstate.Completed{Tag: l.SetMuted(screen.id, false)})
	waitForRequests(2)

	// The unmute's request for a stopped layer is discarded, and must not suppress that of its restart.
	l.applyLayerDemand(clientstate.LayerDemandChanged{TrackID: screen.id, LayerCount: 1})
	active, topLayer := l.route.Load().active, screen.layers[2].name
	active.RepeatKeyframeRequest(topLayer)
	// Requests are served in order, so layer 0's shows that the one before it has been discarded.
	active.RepeatKeyframeRequest(screen.layers[0].name)
	require.Eventually(t, func() bool { return requestCounts[0].Load() == 3 }, 10*time.Second, time.Millisecond)
	l.applyLayerDemand(clientstate.LayerDemandChanged{TrackID: screen.id, LayerCount: 3})
	waitForRequests(3)
}
