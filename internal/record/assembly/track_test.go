package assembly

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

func TestReorderBufferWaitsOnlyAtAGap(t *testing.T) {
	var b reorderBuffer
	releaseAt := func(milliseconds int, sequenceNumbers ...uint16) (released []int) {
		now := time.Duration(milliseconds) * time.Millisecond
		for _, number := range sequenceNumbers {
			b.addPacket(Packet{ArrivedAt: now, SequenceNumber: number})
		}
		// A negative number follows a loss.
		b.releasePackets(now, func(packet *Packet, followsLoss bool) {
			released = append(released, map[bool]int{false: 1, true: -1}[followsLoss]*int(packet.SequenceNumber))
		})
		return released
	}
	require.Empty(t, releaseAt(0, 65_535))
	require.Equal(t, []int{65_534, 65_535, 0}, releaseAt(700, 0, 65_534, 2))
	require.Equal(t, []int{1, 2, 3}, releaseAt(800, 1, 3, 3, 5))
	require.Equal(t, []int{-5, 6}, releaseAt(1500, 6))
	require.Empty(t, releaseAt(1600, 4))
	require.Empty(t, releaseAt(5000, 1, 2))
	require.Equal(t, []int{-1, 2}, releaseAt(5700), "the numbers have restarted")
}

// A publisher chooses every field of a packet except its arrival.
func TestAnyPacketsGiveOrderedFramesNearTheirArrival(t *testing.T) {
	payloads := [][]byte{
		nil, {0xf8, 0xff, 0xfe}, {0x1b, 2}, {0xff, 63}, {0x80},
		{0x10, 0x00, 0, 0, 0x9d, 0x01, 0x2a, 16, 0, 16, 0}, {0x10, 0x01, 0, 0},
		{0x78, 0, 10, 0x67, 0x42, 0xc0, 0x0a, 0xda, 0x7b, 0x01, 0x10, 0x00, 0x00, 0, 2, 0x68, 0xce, 0, 2, 0x65, 0x88}, {0x41, 0x9a}, {0x7c, 0x85, 0x88},
	}
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom([]codec.Codec{codec.Opus, codec.VP8, codec.H264}).Draw(t, "codec")
		track := NewTrack(Config{Codec: format, Clock: &PublisherClock{}})
		var packet Packet
		var previous *Frame
		for range 300 {
			packet.ArrivedAt += time.Duration(rapid.Int64Range(0, 400).Draw(t, "milliseconds")) * time.Millisecond
			packet.SequenceNumber += rapid.OneOf(rapid.Just[uint16](1), rapid.Just[uint16](1), rapid.Uint16Range(0, 3), rapid.Uint16()).Draw(t, "sequence step")
			packet.Timestamp += rapid.OneOf(rapid.Uint32Range(0, 20_000), rapid.Uint32()).Draw(t, "timestamp step")
			packet.CapturedAt, packet.HasCaptureTime = time.Duration(rapid.Int64Range(0, 1<<62).Draw(t, "capture time")), rapid.Bool().Draw(t, "has it")
			packet.Payload = rapid.OneOf(rapid.SampledFrom(payloads), rapid.SliceOfN(rapid.Byte(), 0, 20)).Draw(t, "payload")
			packet.Marker = rapid.Bool().Draw(t, "marker")
			track.AddPacket(packet)
			for _, frame := range track.Poll(packet.ArrivedAt).Frames {
				require.True(t, frame.Time <= packet.ArrivedAt+maxLead+time.Second && frame.Time >= -maxDelay, "frame at %s", frame.Time)
				switch {
				case previous == nil:
					require.True(t, frame.IsKeyframe)
				case format.IsVideo():
					require.Greater(t, frame.Time, previous.Time)
				default:
					require.Equal(t, previous.Time+measureOpusDuration(previous.Data), frame.Time)
				}
				previous = &frame
			}
		}
	})
}
