package rtpstream

import (
	"testing"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDescriptorAndShiftAgreeWithPion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payload := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0x10, 0x20, 0x40, 0x7f, 0x80, 0x90, 0xa0, 0xe0, 0xff}), 0, 8).Draw(t, "payload")
		shift := VP8Shift{rapid.Uint16().Draw(t, "picture id"), rapid.Uint8().Draw(t, "TL0 index")}
		var expected, shifted codecs.VP8Packet
		frame, err := expected.Unmarshal(payload)
		descriptor, ok := ParseVP8Descriptor(payload)
		shift.ApplyShift(payload)
		if require.Equal(t, err == nil && len(frame) > 0, ok); !ok {
			return
		}
		require.Equal(t, min(expected.TID, MaxTemporalLayer), descriptor.TemporalLayer)
		require.Equal(t, expected.Y == 1, descriptor.IsLayerSync)
		require.Zero(t, descriptor.ReadKeyframeHeight(payload))
		_, err = shifted.Unmarshal(payload)
		require.NoError(t, err)
		if expected.I == 1 {
			expected.PictureID = (expected.PictureID + shift.PictureID) & (1<<(7+8*(payload[2]>>7)) - 1)
		}
		expected.TL0PICIDX += expected.L * shift.TL0Index
		require.Equal(t, expected, shifted)
	})
}

func TestSenderReportsRelateTheClocksOfTwoLayers(t *testing.T) {
	const clockDifference = 3_000_000_000
	sender := new(SenderRegistry).OpenSender(videoStream)
	sender.EnableLayers()
	sender.Rewrite(startTime, Packet{Timestamp: 1000, RandomAccess: true})
	previous, next := NewClockReference(startTime, 1000), NewClockReference(startTime.Add(-time.Second), 1000+clockDifference-vp8ClockRate)
	sender.SwitchSource(7, previous, next)
	packet, _ := sender.Rewrite(addMilliseconds(60), Packet{Index: 7, Timestamp: 4000 + clockDifference, RandomAccess: true})
	require.EqualValues(t, 4000, packet.Timestamp, "the keyframe's delay of 27 ms does not reach the timestamp")
}
