package negotiation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestDeclaredLayersReachThePeer(t *testing.T) {
	client, server := newPeer(Polite), newPeer(Impolite)
	client.SetIntent([]Track{{ID: "camera", Codec: codec.VP8, LayerCount: 3}})
	reply := server.mustReceive(t, nil, client.Negotiate().Message.Offer).Message.Reply
	require.Nil(t, client.mustReceive(t, reply, nil).Message, "the intent is met")
	require.Len(t, client.Sending(), 3)
	require.Equal(t, client.Sending(), server.Receiving())

	server.SetIntent(buildTracks("v1"))
	server.mustReceive(t, client.mustReceive(t, nil, server.Negotiate().Message.Offer).Message.Reply, nil)
	require.Equal(t, client.Sending(), server.Receiving())
}

func TestRIDsAreAcceptedAndRepeated(t *testing.T) {
	const expectedLines = "a=rid:q recv\r\na=rid:h recv\r\na=rid:f recv\r\na=simulcast:recv q;h;f\r\n"
	server := newPeer(Impolite)
	text := strings.TrimSpace(readChromiumSDP(t, "offer")) + "\r\na=simulcast:send q;~h,other;f;fourth\r\n"
	answer := server.mustReceive(t, nil, &protocol.Offer{ID: 1, SDP: text, Tracks: map[string]string{"1": "camera"}}).Message.Reply.SDP
	require.Contains(t, answer, expectedLines)
	require.Equal(t, 1, strings.Count(answer, "a=extmap:4 urn:ietf:params:rtp-hdrext:sdes:mid"))
	require.Len(t, server.Receiving(), 3)
	stream := server.Receiving()[1]
	require.Equal(t, table.Stream{
		TrackID: "camera", Codec: codec.VP8, Layer: 1, LayerCount: 3, PayloadType: 96, RTXPayloadType: 97,
		Extensions: table.Extensions{TransportSequence: 3, Orientation: 13, ColorSpace: 8, MID: 4, RID: 10, RepairedRID: 11},
	}, stream)
	require.Equal(t, table.Label{MID: "1", RID: "h"}, server.GetLabel(stream))

	server.mustReceive(t, nil, &protocol.Offer{ID: 2, SDP: strings.ReplaceAll(text, "a=sendonly", "a=inactive")})
	require.Empty(t, server.Receiving())
	server.SetIntent(buildTracks("v1"))
	offer := server.Negotiate().Message.Offer.SDP
	require.Contains(t, offer, expectedLines, "an idle section keeps its layers")
	require.Equal(t, 1, strings.Count(offer, "sdes:mid"))
}

func TestLayerWithAnotherStreamsSSRCIsRejected(t *testing.T) {
	text := strings.TrimSpace(readChromiumSDP(t, "offer")) + "\r\na=ssrc-group:SIM 1 3944429383\r\n"
	offer := &protocol.Offer{ID: 1, SDP: text, Tracks: map[string]string{"0": "microphone", "1": "camera"}}
	require.Equal(t, []string{"camera"}, newPeer(Impolite).mustReceive(t, nil, offer).Message.Reply.TrackIDs)
}

// Chromium gives a later transceiver only the extensions of the first one, and refuses a simulcast offer without these.
// The first section fixes the id of the MID, whatever its kind.
func TestOnlyTheFirstVideoSectionOffersSimulcastAndRTX(t *testing.T) {
	sections := parseSDP(t, newHarness(t).setIntent(Impolite, "a1", "v1", "v2").Message.Offer.SDP).Sections
	for index, expectedIDs := range [][]uint8{{4, 0, 0, 0}, {4, 10, 11, 97}, {0, 0, 0, 0}} {
		extensions := sections[index].Extensions
		require.Equal(t, expectedIDs, []uint8{extensions.MID, extensions.RID, extensions.RepairedRID, sections[index].RTXPayloadType})
	}
}

func TestLabelsThatAreOnlySentGiveAllLayers(t *testing.T) {
	text := strings.NewReplacer("a=extmap:10 ", "a=extmap:9/sendonly ", "a=extmap:11 ", "a=extmap:10/sendonly ").
		Replace(strings.TrimSpace(readChromiumSDP(t, "offer"))) + "\r\na=simulcast:send q;h;f\r\n"
	server := newPeer(Impolite)
	server.mustReceive(t, nil, &protocol.Offer{ID: 1, SDP: text, Tracks: map[string]string{"1": "camera"}})
	require.Len(t, server.Receiving(), 3)
	extensions := server.Receiving()[2].Extensions
	require.Equal(t, []uint8{9, 10}, []uint8{extensions.RID, extensions.RepairedRID})
}

func TestRTXOfLayersNeedsTheRepairedRID(t *testing.T) {
	text := strings.ReplaceAll(strings.TrimSpace(readChromiumSDP(t, "offer")), "repaired-rtp", "other") + "\r\na=simulcast:send q;h\r\n"
	server := newPeer(Impolite)
	answer := server.mustReceive(t, nil, &protocol.Offer{ID: 1, SDP: text, Tracks: map[string]string{"1": "camera"}}).Message.Reply.SDP
	require.NotContains(t, answer, "rtx/90000")
	require.Zero(t, server.Receiving()[0].RTXPayloadType)
}
