package negotiation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestOfferMayAppendRejectedSectionsWithoutAMid(t *testing.T) {
	const rejectedSection = "m=audio 0 UDP/TLS/RTP/SAVPF 0\r\nc=IN IP4 0.0.0.0\r\na=inactive\r\n"
	server, offer := prepareClientOffer(t)
	offer.SDP += rejectedSection + rejectedSection
	reply := server.mustReceive(t, nil, offer).Message.Reply
	require.Equal(t, protocol.OfferAnswered, reply.Outcome)
	expected := sdp.Section{Kind: sdp.Audio, Protocol: sdp.ProtocolSRTP, Rejected: true}
	require.Equal(t, []sdp.Section{expected, expected}, parseSDP(t, reply.SDP).Sections[3:])
}

func TestOfferMayRejectASectionWithoutItsMid(t *testing.T) {
	server, offer := prepareClientOffer(t)
	editSDP(t, &offer.SDP, func(d *sdp.Description) {
		d.BundleTag, d.Sections[0].Mid, d.Sections[0].Rejected = d.Sections[1].Mid, "", true
	})
	sections := parseSDP(t, server.mustReceive(t, nil, offer).Message.Reply.SDP).Sections
	require.Equal(t, sdp.Section{Mid: "0", Kind: sdp.Audio, Protocol: sdp.ProtocolSRTP, Rejected: true}, sections[0])
	require.True(t, sections[2].Receives)
}
