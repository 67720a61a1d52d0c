package sdp

import (
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// buildDescription returns a server offer that sends on alternating audio and video sections.
func buildDescription(sectionCount int) Description {
	description := Description{
		SessionID: 7, Version: 2, BundleTag: "s0", Setup: SetupPassive, ICELite: true,
		Endpoint: Endpoint{
			Ufrag: "ufrag", Password: strings.Repeat("p", 22), Fingerprint: "sha-256 AB" + strings.Repeat(":CD", 31),
			Candidates: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7900"), netip.MustParseAddrPort("[::1]:7901")},
		},
	}
	for index := range sectionCount {
		section := Section{
			Mid: fmt.Sprint("s", index), Kind: Audio, Protocol: ProtocolSRTP, Sends: true,
			PayloadType: 111, SSRC: uint32(1000 + index), SyncGroup: uint32(1 + index/2), TrackID: fmt.Sprint("track", index),
		}
		if index%2 == 1 {
			section.Kind, section.Codec, section.PayloadType = Video, codec.VP8, 96
		}
		description.Sections = append(description.Sections, section)
	}
	return description
}

// parseEdited parses a two-section description after replacing each old string by the new one after it.
func parseEdited(t *testing.T, oldNew ...string) (Description, error) {
	text := buildDescription(2).Marshal()
	edited := strings.NewReplacer(oldNew...).Replace(text)
	require.NotEqual(t, text, edited)
	return Parse(edited)
}

func readTestdata(t testing.TB, name string) string {
	data, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(data)
}

func TestMarshalWritesCompactSDP(t *testing.T) {
	description := buildDescription(2)
	description.BundleTag = "s1"
	description.Sections = append(description.Sections,
		Section{Mid: "0", Kind: Application, Protocol: "UDP/DTLS/SCTP", Rejected: true},
		Section{Mid: "1", Kind: Audio, Protocol: ProtocolSRTP, Receives: true, PayloadType: 109})
	expected := strings.ReplaceAll(readTestdata(t, "server-offer.sdp"), "\n", "\r\n")
	assert.Equal(t, expected, description.Marshal())
}

func TestMarshaledTextRetainsLittleMoreThanItsLength(t *testing.T) {
	measureHeapBytes := func() int {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int(memory.HeapAlloc)
	}
	description := buildDescription(maxSections)
	for index := range description.Sections {
		description.Sections[index].Rejected = true
	}
	texts, heapBytes := make([]string, 50), measureHeapBytes()
	for index := range texts {
		texts[index] = description.Marshal()
	}
	assert.Less(t, measureHeapBytes()-heapBytes, 2*len(texts)*len(texts[0]))
	runtime.KeepAlive(texts)
}

func TestParseReadsMarshaledDescription(t *testing.T) {
	expected := buildDescription(maxSections)
	expected.Sections[1].Receives = true
	expected.Sections[2].Sends = false
	actual, err := Parse(expected.Marshal())
	require.NoError(t, err)
	for index := range expected.Sections {
		expected.Sections[index].SyncGroup, expected.Sections[index].TrackID = 0, ""
	}
	assert.Equal(t, expected, actual)
}

func TestParseReadsChromiumOffer(t *testing.T) {
	offer, err := Parse(readTestdata(t, "chromium-offer.sdp"))
	require.NoError(t, err)
	assert.Equal(t, []Section{
		{Mid: "0", Kind: Audio, Protocol: ProtocolSRTP, Sends: true, PayloadType: 111, SSRC: 3944429383, Extensions: table.Extensions{TransportSequence: 3, AudioLevel: 1, MID: 4}},
		{
			Mid: "1", Kind: Video, Codec: codec.VP8, Protocol: ProtocolSRTP, Sends: true, PayloadType: 96, SSRC: 3721254149, RTXPayloadType: 97, RTXSSRCs: RTXSSRCs{14068367},
			Extensions: table.Extensions{TransportSequence: 3, Orientation: 13, ColorSpace: 8, MID: 4, RID: 10, RepairedRID: 11},
		},
	}, offer.Sections)
	assert.Equal(t, SetupActpass, offer.Setup)
	assert.Equal(t, "9Yby", offer.Endpoint.Ufrag)
	assert.Equal(t, "voiNloH+yPDMa6wJ/uI23tSx", offer.Endpoint.Password)
	assert.Equal(t, "[127.0.0.1:51237 192.0.2.1:57217 [::1]:32939 192.0.2.1:46759]", fmt.Sprint(offer.Endpoint.Candidates))
}

func TestParseReadsSectionVariants(t *testing.T) {
	setRejected := func(s *Section) { *s = Section{Mid: s.Mid, Kind: s.Kind, Protocol: s.Protocol, Rejected: true} }
	setUnsupported := func(s *Section) { setRejected(s); s.SendsUnsupportedCodec = true }
	withRTX := func(parameters, group string) []string {
		return []string{"SAVPF 96", "SAVPF 96 97", "a=mid:s1", "a=mid:s1\r\na=rtpmap:97 rtx/90000\r\na=fmtp:97 " + parameters + "\r\na=ssrc-group:" + group}
	}
	for name, test := range map[string]struct {
		oldNew       []string
		editExpected func(*Section)
	}{
		"port 0":                {[]string{"m=video 9", "m=video 0"}, setRejected},
		"outside BUNDLE":        {[]string{"BUNDLE s0 s1", "BUNDLE s0"}, setRejected},
		"no common codec":       {[]string{"VP8/", "H264/"}, setUnsupported},
		"unlisted payload type": {[]string{"SAVPF 96", "SAVPF 97"}, setUnsupported},
		"payload type over 127": {[]string{"96", "128"}, setUnsupported},
		"RTCP payload type":     {[]string{"96", "95"}, setUnsupported},
		"bundle-only":           {[]string{"m=video 9", "m=video 0", "a=mid:s1", "a=mid:s1\r\na=bundle-only"}, func(*Section) {}},
		"lowercase codec":       {[]string{"VP8/", "vp8/"}, func(*Section) {}},
		"other payload type":    {[]string{"96", "120"}, func(s *Section) { s.PayloadType = 120 }},
		"default direction":     {[]string{"a=sendonly\r\n", ""}, func(s *Section) { s.Receives = true }},
		"session direction":     {[]string{"a=sendonly\r\n", "", "a=ice-lite", "a=inactive"}, func(s *Section) { s.Sends = false }},
		"repair SSRC first":     {[]string{"1001 cname:1", "1001 cname:x\r\na=ssrc-group:FID 5 1001"}, func(s *Section) { s.SSRC = 5 }},
		"RTX":                   {withRTX("apt=96", "FID 1001 7"), func(s *Section) { s.RTXPayloadType, s.RTXSSRCs[0] = 97, 7 }},
		"RTX with rtx-time":     {withRTX("rtx-time=3000; apt=96", "FID 1001 7"), func(s *Section) { s.RTXPayloadType, s.RTXSSRCs[0] = 97, 7 }},
		"RTX of another codec":  {withRTX("apt=102", "FID 1001 7"), func(*Section) {}},
		"RTX of declared layers": {withRTX("apt=96", "SIM 1001 5\r\na=ssrc-group:FID 5 8\r\na=ssrc-group:FID 1001 7"), func(s *Section) {
			s.RTXPayloadType, s.UpperSSRCs[0], s.RTXSSRCs = 97, 5, RTXSSRCs{7, 8}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			expected := Section{Mid: "s1", Kind: Video, Codec: codec.VP8, Protocol: ProtocolSRTP, Sends: true, PayloadType: 96, SSRC: 1001}
			test.editExpected(&expected)
			actual, err := parseEdited(t, test.oldNew...)
			require.NoError(t, err)
			assert.Equal(t, expected, actual.Sections[1])
			assert.False(t, actual.Sections[0].Rejected)
		})
	}
}

func TestParseTagsFirstSupportedSection(t *testing.T) {
	description, err := parseEdited(t, "opus/", "G722/", "a=mid:s1", "a=mid:s1\r\na=ice-ufrag:second")
	require.NoError(t, err)
	assert.Equal(t, "s1", description.BundleTag)
	assert.Equal(t, "second", description.Endpoint.Ufrag)
}

func TestParseNormalizesFingerprint(t *testing.T) {
	description, err := parseEdited(t, "a=fingerprint:sha-256 AB", "a=fingerprint:sha-1 00\r\na=fingerprint:SHA-256 ab")
	require.NoError(t, err)
	assert.Equal(t, buildDescription(0).Endpoint.Fingerprint, description.Endpoint.Fingerprint)
}

func TestParseRefusesInvalidSDP(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{"v=0", "hello", "invalid SDP syntax"},
		{"a=mid:s1", "a=mid:s0", `sections 0 and 1 both have mid "s0"`},
		{"a=mid:s1\r\n", "", `section 1 has mid ""`},
		{"a=mid:s1", "a=mid:s1 s2", `section 1 has mid "s1 s2"`},
		{"a=mid:s1", "a=mid:s1\ra=inactive", "section 1 has mid"},
		{"s1", strings.Repeat("m", maxTokenBytes+1), "section 1 has mid"},
		{"a=group:BUNDLE s0 s1\r\n", "", "a=group:BUNDLE is missing"},
		{"BUNDLE s0 s1", "BUNDLE s0 s2", `unknown or repeated mid "s2"`},
		{"BUNDLE s0 s1", "BUNDLE s0 s0", `unknown or repeated mid "s0"`},
		{"a=rtcp-mux\r\n", "", "a=rtcp-mux is missing"},
		{"passive", "holdconn", `a=setup is "holdconn"`},
		{"ufrag:ufrag", "ufrag:abc", "a=ice-ufrag has 3 bytes"},
		{"ufrag:ufrag", "ufrag:ab:cd", "a=ice-ufrag does not match"},
		{"pwd:p", "pwd:", "a=ice-pwd has 21 bytes"},
		{"sha-256", "sha-1", "algorithm sha-256 is missing"},
		{"AB:", "", "is not 32 colon-separated hexadecimal bytes"},
		{"ssrc:1001", "ssrc:4294967296", `SSRC "4294967296" is not`},
	} {
		_, err := parseEdited(t, test.original, test.replacement)
		assert.ErrorContains(t, err, test.expectedError)
	}
	for _, sectionCount := range []int{0, maxSections + 1} {
		_, err := Parse(buildDescription(sectionCount).Marshal())
		assert.ErrorContains(t, err, fmt.Sprintf("SDP has %d sections", sectionCount))
	}
}

// FuzzParse checks that no accepted input can add to or alter the SDP that is written from it.
func FuzzParse(f *testing.F) {
	for _, name := range []string{"chromium-offer.sdp", "chromium-answer.sdp", "server-offer.sdp"} {
		f.Add(readTestdata(f, name))
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := Parse(text)
		if err != nil {
			return
		}
		for index := range expected.Sections {
			expected.Sections[index].SendsUnsupportedCodec = false // Marshal disables such a section.
			expected.Sections[index].RTXSSRCs = RTXSSRCs{}
		}
		actual, err := Parse(expected.Marshal())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func BenchmarkSDP(b *testing.B) {
	for _, sectionCount := range []int{80, 800} {
		description := buildDescription(sectionCount)
		text := description.Marshal()
		b.Run(fmt.Sprint("marshal/sections=", sectionCount), func(b *testing.B) {
			for b.Loop() {
				description.Marshal()
			}
			b.ReportMetric(float64(len(text)), "SDP-bytes")
		})
		b.Run(fmt.Sprint("parse/sections=", sectionCount), func(b *testing.B) {
			for b.Loop() {
				_, err := Parse(text)
				require.NoError(b, err)
			}
		})
	}
}
