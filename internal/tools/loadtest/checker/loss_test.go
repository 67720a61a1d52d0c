package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// missPackets advances by packetCount packets, of which those of trackID do not reach m.
func (m *member) missPackets(trackID string, packetCount int) {
	m.droppedTrackID = trackID
	m.advance(time.Duration(packetCount) * packetInterval)
	m.droppedTrackID = ""
}

// subscriptionEdgeCases run while the owner drains.
var subscriptionEdgeCases = map[string]struct {
	expectedLostCount int
	build             func(*builder)
}{
	"before the negotiation": {0, func(b *builder) {
		b.alice.saveChange(protocol.ActionPublish, "music")
		b.bob.missPackets("music", 3)
		b.negotiateAll()
	}},
	"before and after the negotiation": {1, func(b *builder) {
		b.alice.saveChange(protocol.ActionPublish, "music")
		b.bob.missPackets("music", 3)
		b.negotiateAll()
		b.bob.missPackets("music", 1)
	}},
	"negotiation that stalls for 3 s": {20, func(b *builder) {
		b.alice.saveChange(protocol.ActionPublish, "music")
		b.bob.missPackets("music", 30)
		b.negotiateAll()
	}},
	"negotiation interrupted by the move": {2, func(b *builder) {
		b.alice.saveChange(protocol.ActionPublish, "music")
		b.bob.missPackets("music", 3)
		b.now += time.Millisecond
		b.bob.record.RecordDisconnected(b.bob.generation)
		b.bob.missPackets("music", 2)
		b.changeOwner()
		b.resumeAll()
	}},
	"first packet after an unmute": {1, func(b *builder) {
		b.alice.makeChange(protocol.ActionMute, "microphone")
		b.advance(time.Second)
		b.alice.makeChange(protocol.ActionUnmute, "microphone")
		b.bob.missPackets("microphone", 1)
	}},
	"keyframe later than its request": {2, func(b *builder) {
		b.alice.makeChange(protocol.ActionMute, "camera")
		b.advance(time.Second)
		b.alice.makeChange(protocol.ActionUnmute, "camera")
		b.bob.missPackets("camera", 3)
	}},
	"in transit at a mute": {0, func(b *builder) {
		b.bob.missPackets("microphone", 1)
		b.alice.makeChange(protocol.ActionMute, "microphone")
	}},
	"before the packet in transit at a mute": {1, func(b *builder) {
		b.bob.missPackets("microphone", 2)
		b.alice.makeChange(protocol.ActionMute, "microphone")
	}},
	"in transit at a mute during a reconnect": {1, func(b *builder) {
		b.bob.record.RecordDisconnected(b.bob.generation)
		b.bob.missPackets("microphone", 1)
		b.alice.makeChange(protocol.ActionMute, "microphone")
		b.bob.resume()
	}},
	"sent after an unsubscribe": {0, func(b *builder) {
		b.advance(packetInterval)
		b.now += packetInterval * 9 / 10
		b.bob.makeChange(protocol.ActionUnsubscribe, "microphone")
	}},
}

func TestGapAtASubscriptionEdgeCountsOnlyDuePackets(t *testing.T) {
	for name, test := range subscriptionEdgeCases {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			endFault := b.recorder.StartFault(history.Fault{Action: history.RestartNode, Node: b.node.Name})
			test.build(b)
			b.advance(time.Second)
			endFault()
			assert.EqualValues(t, test.expectedLostCount, b.finishRun().Measurements.PacketsLost)
		})
	}
}
