package codec

import (
	"bytes"
	"testing"

	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// vp8Keyframe starts a keyframe of 640 by 360 pixels with the picture id 0x1234 and the TL0 index 5.
var vp8Keyframe = []byte{0x90, 0xe0, 0x92, 0x34, 5, 0x20, 0, 0, 0, 0x9d, 0x01, 0x2a, 0x80, 0x02, 0x68, 0x01}

func TestParsePayload(t *testing.T) {
	for name, test := range map[string]struct {
		codec    Codec
		payload  []byte
		expected Info
	}{
		"Opus":       {Opus, []byte{0x78}, Info{Part: FrameStart}},
		"empty Opus": {Opus, nil, Info{}},
		"keyframe": {VP8, vp8Keyframe, Info{
			Numbers: FrameNumbers{0x1234, 5}, HasNumbers: true, IsLayerSync: true, Part: KeyframeStart,
		}},
		"interframe":       {VP8, []byte{0x10, 1}, Info{Part: FrameStart}},
		"second partition": {VP8, []byte{0x11, 0}, Info{Part: Continuation}},
		"fourth layer":     {VP8, []byte{0x80, 0x20, 0xc0, 0}, Info{Part: Continuation, TemporalLayer: MaxTemporalLayer}},
		"only descriptor":  {VP8, vp8Keyframe[:6], Info{}},
		"short descriptor": {VP8, vp8Keyframe[:3], Info{}},
		"padding":          {VP8, nil, Info{Part: Padding}},
	} {
		require.Equal(t, test.expected, test.codec.ParsePayload(test.payload), name)
	}
}

func TestStartOfAVP8Keyframe(t *testing.T) {
	for payload, expected := range map[string]bool{
		"":                             false,
		"\x10":                         false,
		"\x10\x00":                     true,
		"\x10\x01":                     false,
		"\x00\x00":                     false,
		"\x11\x00":                     false,
		"\x90\x80\x01\x00":             true,
		"\x90\xf0\x81\x01\x01\x01\x00": true,
		"\x90\xf0\x80\x00\x00\x00\x01": false,
		"\x90\xf0\x80\x00":             false,
	} {
		require.Equal(t, expected, VP8.ParsePayload([]byte(payload)).StartsKeyframe(), "payload %x", payload)
	}
}

func TestReadSize(t *testing.T) {
	require.Equal(t, Size{Width: 640, Height: 360}, VP8.ReadSize(vp8Keyframe))
	require.Zero(t, VP8.ReadSize(vp8Keyframe[:len(vp8Keyframe)-1]))
	require.Zero(t, Opus.ReadSize(vp8Keyframe))
}

func TestShiftChangesOnlyTheNumbersOfVP8(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		payload := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0x10, 0x20, 0x40, 0x7f, 0x80, 0x90, 0xa0, 0xe0, 0xff}), 0, 8).Draw(t, "payload")
		shift := FrameNumbers{rapid.Uint16().Draw(t, "picture id"), rapid.Uint8().Draw(t, "TL0 index")}
		original := bytes.Clone(payload)
		var expected, shifted codecs.VP8Packet
		frame, err := expected.Unmarshal(original)
		VP8.ShiftNumbers(payload, shift)
		if err != nil || len(frame) == 0 {
			require.Equal(t, original, payload)
			return
		}
		_, err = shifted.Unmarshal(payload)
		require.NoError(t, err)
		if expected.I == 1 {
			expected.PictureID = (expected.PictureID + shift.PictureID) & (1<<(7+8*(payload[2]>>7)) - 1)
		}
		expected.TL0PICIDX += expected.L * shift.TL0Index
		require.Equal(t, expected, shifted)
	})
}

func TestCodecsDoNotAllocate(t *testing.T) {
	payload := bytes.Clone(vp8Keyframe)
	for index := range formats {
		require.Zero(t, testing.AllocsPerRun(100, func() {
			Codec(index).ParsePayload(payload)
			Codec(index).ParsePayload(payload[:1])
			Codec(index).ReadSize(payload)
			Codec(index).ShiftNumbers(payload, FrameNumbers{1, 1})
		}))
	}
}

// FuzzPayload parses its input with every codec, and checks that a shift changes nothing but the numbers.
func FuzzPayload(f *testing.F) {
	f.Add(vp8Keyframe)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if VP8.ParsePayload(payload).StartsKeyframe() {
			require.EqualValues(t, 0x10, payload[0]&0x17, "the packet does not start partition 0")
		}
		for index := range formats {
			c, shifted := Codec(index), bytes.Clone(payload)
			c.ShiftNumbers(shifted, FrameNumbers{3, 7})
			expected, actual := c.ParsePayload(payload), c.ParsePayload(shifted)
			actual.Numbers = expected.Numbers
			require.Equal(t, expected, actual)
			require.Equal(t, c.ReadSize(payload), c.ReadSize(shifted))
		}
	})
}
