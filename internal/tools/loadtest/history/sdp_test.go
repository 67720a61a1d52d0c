package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sampleSDP = "v=0\r\na=recvonly\r\n" +
	"m=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:0\r\na=sendonly\r\n" +
	"m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:a,b;c\r\n" +
	"m=video 0 UDP/TLS/RTP/SAVPF 96\r\na=sendrecv\r\na=mid:2\r\n" +
	"m=video 0 UDP/TLS/RTP/SAVPF 96\r\na=bundle-only\r\na=sendrecv\r\na=mid:3\r\n"

func TestSummarizeSDP(t *testing.T) {
	sections, err := ParseSummary(SummarizeSDP(sampleSDP, map[string]string{"0": "voice"}))
	require.NoError(t, err)
	assert.Equal(t, []Section{
		{Mid: "0", Media: "audio", Direction: SendOnly, TrackID: "voice"},
		{Mid: "a,b;c", Media: "video", Direction: ReceiveOnly},
		{Mid: "2", Media: "video", Direction: Inactive},
		{Mid: "3", Media: "video", Direction: SendReceive},
	}, sections)
}

func TestParseSummaryRejectsMalformedText(t *testing.T) {
	for _, summary := range []string{"0,audio,sendonly,", "0,audio;", "%,audio,sendonly,;"} {
		_, err := ParseSummary(summary)
		assert.Error(t, err, summary)
	}
}

func FuzzSummarizeSDP(f *testing.F) {
	f.Add(sampleSDP, "voice")
	f.Fuzz(func(t *testing.T, sdp, trackID string) {
		sections, err := ParseSummary(SummarizeSDP(sdp, map[string]string{"0": trackID}))
		require.NoError(t, err)
		require.Len(t, sections, strings.Count(sdp, "\nm="))
		for _, section := range sections {
			if section.Mid == "0" {
				require.Equal(t, trackID, section.TrackID)
			}
		}
	})
}

func BenchmarkSummarizeSDP(b *testing.B) {
	section := "m=video 9 UDP/TLS/RTP/SAVPF 96\r\na=mid:10\r\na=sendonly\r\n" + strings.Repeat("a=rtcp-fb:96 nack pli 0123456789\r\n", 12)
	sdp, tracks := "v=0\r\n"+strings.Repeat(section, 80), map[string]string{"10": "camera"}
	b.SetBytes(int64(len(sdp)))
	for b.Loop() {
		SummarizeSDP(sdp, tracks)
	}
}
