package codec

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/require"
)

// h264SPS describes 640 by 360 pixels. It crops 8 of the 368 coded rows.
const h264SPS = "6742c01e8c680a02ff95"

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func listParts(payloads [][]byte) (parts []Part) {
	for _, payload := range payloads {
		parts = append(parts, H264.ParsePayload(payload).Part)
	}
	return parts
}

func TestPartsOfH264FramesFromPionsPayloader(t *testing.T) {
	joinUnits := func(units ...[]byte) []byte { return bytes.Join(append([][]byte{nil}, units...), []byte{0, 0, 0, 1}) }
	buildSlice := func(header, firstByte byte, byteCount int) []byte {
		return append([]byte{header, firstByte}, bytes.Repeat([]byte{0x55}, byteCount)...)
	}
	var payloader codecs.H264Payloader
	keyframe := payloader.Payload(1200, joinUnits(decodeHex(t, h264SPS), decodeHex(t, "68ce3c80"), buildSlice(0x65, 0xb8, 2000)))
	require.Equal(t, []Part{KeyframeStart, Continuation, Continuation}, listParts(keyframe))
	require.Equal(t, Size{Width: 640, Height: 360}, H264.ReadSize(keyframe[0]))
	twoSlices := payloader.Payload(1200, joinUnits(buildSlice(0x41, 0xe0, 2000), buildSlice(0x41, 0x20, 2000)))
	require.Equal(t, []Part{FrameStart, Continuation, Continuation, Continuation}, listParts(twoSlices))
	require.Equal(t, []Part{FrameStart}, listParts(payloader.Payload(1200, joinUnits(buildSlice(0x41, 0xe0, 10)))))
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for _, payload := range keyframe {
			H264.ParsePayload(payload)
		}
	}))
}

func TestParseH264(t *testing.T) {
	for payload, expected := range map[string]Part{
		h264SPS:                         KeyframeStart,
		"7800020910" + "000a" + h264SPS: KeyframeStart, // A delimiter precedes the SPS.
		"7800020930" + "000241e0":       FrameStart,
		"68ce3c80":                      Continuation,
		"7c":                            Unknown,
		"780000":                        Unknown,
		"7800ff67":                      Unknown,
	} {
		require.Equal(t, expected, H264.ParsePayload(decodeHex(t, payload)).Part, payload)
	}
}

func TestH264ParametersMustBeConstrainedBaselineInModeOne(t *testing.T) {
	accepted := []string{"42e01f", "42C034", "4d801f", "58c01f"}
	for _, id := range append([]string{"42001f", "4d001f", "640c1f", "64c01f", "42e0", "", "xyz"}, accepted...) {
		for _, mode := range []string{"", "0", "1"} {
			parameters := map[string]string{"profile-level-id": id, "packetization-mode": mode}
			isAccepted := H264.AcceptsParameters(func(name string) string { return parameters[name] })
			require.Equal(t, mode == "1" && slices.Contains(accepted, id), isAccepted, parameters)
		}
	}
}

func FuzzH264(f *testing.F) {
	f.Add(decodeHex(f, "7800020910000a"+h264SPS))
	f.Fuzz(func(t *testing.T, payload []byte) {
		info, size := H264.ParsePayload(payload), H264.ReadSize(payload)
		require.False(t, info.HasNumbers)
		require.True(t, size == Size{} || isValidDimension(size.Width) && isValidDimension(size.Height))
	})
}
