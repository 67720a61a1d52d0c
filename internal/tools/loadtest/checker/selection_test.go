package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/protocol"
)

// newLecture returns a large room in which bob selects among 15 unmuted microphones. All others receive them all.
func newLecture(t *testing.T, listenerCount int) (b *builder, microphoneIDs []string) {
	b, microphoneIDs = newBuilder(t), []string{"microphone"}
	for index := range 14 {
		microphoneIDs = append(microphoneIDs, fmt.Sprint("open", index))
		b.join(history.ClientInfo{Identity: microphoneIDs[index+1]}, protocol.Track{ID: microphoneIDs[index+1], Kind: protocol.KindAudio})
		b.advance(packetInterval)
	}
	for index := range listenerCount {
		b.join(history.ClientInfo{Identity: fmt.Sprint("listener", index)})
		b.advance(packetInterval)
	}
	return b, microphoneIDs
}

// selectAudio announces the selection, and sends and negotiates only that.
func (m *member) selectAudio(trackIDs []string) {
	m.receive(protocol.ServerMessage{Paused: &protocol.Paused{Selection: protocol.Selection{Audio: trackIDs}}})
	m.selection = protocol.Selection{Audio: trackIDs}
	m.negotiateAll()
	m.advance(2 * settleTimeout)
}

func TestSelectionExemptsOnlyTheTracksThatItOmits(t *testing.T) {
	for expectedMessage, build := range map[string]func(b *builder, ids []string){
		"": func(b *builder, ids []string) {
			b.bob.selectAudio(ids[:12])
			b.bob.selectAudio(ids[3:])
		},
		"missing on a lossless link": func(b *builder, ids []string) {
			b.bob.selectAudio(ids[:12])
			b.bob.dropPackets(ids[0])
		},
		"delivered nothing in the quiet period": func(b *builder, ids []string) {
			b.bob.selectAudio(ids[:12])
			b.bob.droppedTrackID = ids[14]
			b.bob.selectAudio(ids[3:])
		},
		"has 11 audio": func(b *builder, ids []string) { b.bob.selectAudio(ids[:11]) },
		"was muted or not subscribed": func(b *builder, ids []string) {
			b.bob.selectAudio(ids[:12])
			b.alice.makeChange(protocol.ActionMute, "microphone")
		},
		"missing [open13]": func(b *builder, ids []string) {
			b.bob.selectAudio(ids[:12])
			b.bob.receive(protocol.ServerMessage{Paused: &protocol.Paused{Selection: protocol.Selection{Audio: slices.Concat(ids[:11], ids[14:])}}})
		},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			t.Parallel()
			b, microphoneIDs := newLecture(t, protocol.MaxSmallRoomSize-15)
			build(b, microphoneIDs)
			if result := b.finishRun(); expectedMessage == "" {
				require.Empty(t, result.Violations)
				require.Zero(t, result.Measurements.PacketsLost)
				require.Less(t, result.Measurements.Playout.MissingAudio, time.Second)
			} else {
				require.Contains(t, fmt.Sprint(result.Violations), expectedMessage)
			}
		})
	}
}

func TestSmallRoomMayHaveNoSelection(t *testing.T) {
	b, microphoneIDs := newLecture(t, 0)
	b.bob.selectAudio(microphoneIDs[:12])
	require.Contains(t, fmt.Sprint(b.finishRun().Violations), "is for a room of only 17")
}

func TestUnmuteIsTimedUntilItsFirstPacket(t *testing.T) {
	b := newBuilder(t)
	b.alice.makeChange(protocol.ActionMute, "microphone")
	b.advance(time.Second)
	b.alice.makeChange(protocol.ActionUnmute, "microphone")
	b.bob.droppedTrackID = "microphone"
	b.advance(2 * packetInterval)
	b.bob.droppedTrackID = ""
	b.advance(time.Second)
	b.alice.makeChange(protocol.ActionMute, "microphone")
	b.advance(packetInterval)
	b.alice.makeChange(protocol.ActionUnmute, "microphone")
	b.advance(time.Second)
	samples := b.finishRun().Measurements.Unmute
	require.Len(t, samples, 1)
	require.InDelta(t, 3*packetInterval, samples[0], float64(packetInterval/2))
}
