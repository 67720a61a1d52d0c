package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// delayPackets withholds the track for duration, and then delivers the withheld packets at once.
func (m *member) delayPackets(trackID string, duration time.Duration) {
	var withheld []history.Packet
	m.droppedTrackID = trackID
	for range duration / packetInterval {
		m.advance(packetInterval)
		withheld = append(withheld, history.Packet{Number: m.sources[trackID].number - 1, Sent: m.now})
	}
	m.droppedTrackID = ""
	for _, packet := range withheld {
		m.record.RecordPacketReceived(trackID, m.node.Name, packet, m.now)
	}
}

func TestPlayoutCountsFrozenVideoAndMissingAudio(t *testing.T) {
	for name, test := range map[string]struct {
		frozenMilliseconds, missingMilliseconds int64
		build                                   func(b *builder)
	}{
		"no fault": {0, 0, func(*builder) {}},
		"mute": {0, 0, func(b *builder) {
			for _, action := range []protocol.Action{protocol.ActionMute, protocol.ActionUnmute} {
				b.alice.makeChange(action, "camera")
				b.alice.makeChange(action, "microphone")
				b.advance(2 * time.Second)
			}
		}},
		"crash with a late keyframe": {3100, 2 * 1000, func(b *builder) {
			b.resumeWithoutKeyframe()
			b.setKeyframeRequests(true)
		}},
		"announced pause": {2100, 0, func(b *builder) {
			b.bob.queuePackets(time.Second)
			b.bob.pauseTrack("camera", 2*time.Second)
		}},
		"short video stall": {0, 0, func(b *builder) { b.bob.delayPackets("camera", 200*time.Millisecond) }},
		"long video stall":  {400, 0, func(b *builder) { b.bob.delayPackets("camera", 400*time.Millisecond) }},
		"short audio stall": {0, 0, func(b *builder) { b.bob.delayPackets("microphone", 200*time.Millisecond) }},
		"long audio stall":  {0, 700, func(b *builder) { b.bob.delayPackets("microphone", time.Second) }},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBuilder(t)
			test.build(b)
			b.advance(time.Second)
			expectedPresence := 2 * b.now
			playout := measureRun(b).Playout

			assert.Equal(t, []int64{test.frozenMilliseconds, test.missingMilliseconds},
				convertToMilliseconds([]time.Duration{playout.FrozenVideo, playout.MissingAudio}))
			assert.InDelta(t, expectedPresence, playout.Presence, float64(time.Millisecond))
		})
	}
}

func TestGrowingQueueMakesTheEndOfARunLate(t *testing.T) {
	run := &history.PacketRun{LastSent: 4 * time.Second, LastArrival: 8 * time.Second}
	late, found := findLatePackets(run, time.Second, 0)
	assert.True(t, found)
	assert.Equal(t, interval{time.Second, 4 * time.Second}, late)
}
