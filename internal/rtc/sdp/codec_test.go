package sdp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

func TestChoiceAmongTheCodecsOfASection(t *testing.T) {
	const (
		modeZero = "a=rtpmap:100 H264/90000\r\na=fmtp:100 packetization-mode=0;profile-level-id=42e01f\r\n"
		high     = "a=rtpmap:101 H264/90000\r\na=fmtp:101 packetization-mode=1;profile-level-id=640c1f\r\n"
		baseline = "a=rtpmap:102 H264/90000\r\na=fmtp:102 profile-level-id=42e034; packetization-mode=1\r\n"
		vp8      = "a=rtpmap:96 VP8/90000\r\n"
	)
	for name, test := range map[string]struct {
		formats             string
		current             codec.Codec
		expectedPayloadType uint8
	}{
		"new section that lists H.264 first": {baseline + vp8, codec.Opus, 96},
		"only H.264":                         {modeZero + high + baseline, codec.Opus, 102},
		"no supported variant":               {modeZero + high, codec.Opus, 0},
		"section that has H.264":             {vp8 + modeZero + baseline, codec.H264, 102},
		"section that has VP8":               {baseline + vp8, codec.VP8, 96},
		"section that drops its codec":       {vp8, codec.H264, 96},
	} {
		text := strings.NewReplacer("SAVPF 96", "SAVPF 96 100 101 102", vp8, test.formats).Replace(buildDescription(2).Marshal())
		description, err := ParseUpdate(text, []codec.Codec{codec.Opus, test.current})
		require.NoError(t, err, name)
		section := description.Sections[1]
		require.Equal(t, test.expectedPayloadType, section.PayloadType, name)
		require.Equal(t, test.expectedPayloadType == 0, section.SendsUnsupportedCodec, name)
		require.Equal(t, test.expectedPayloadType == 102, section.Codec == codec.H264, name)
	}
}
