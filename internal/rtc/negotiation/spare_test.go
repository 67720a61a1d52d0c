package negotiation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

func newSpareHarness(t testing.TB, spareCount int) *harness {
	h := newHarness(t)
	h.peers[Impolite].KeepSpareStreams(spareCount)
	h.setIntent(Impolite)
	h.deliverAll()
	return h
}

// offerInGroups is harness.setIntent for the server, with the first byte after a track's kind as its group.
func (h *harness) offerInGroups(ids ...string) Output {
	server, tracks := &h.peers[Impolite], buildTracks(ids...)
	for index := range tracks {
		tracks[index].SyncGroup = uint32(ids[index][1])
	}
	server.expectedIDs = ids
	server.SetIntent(tracks)
	return h.recordOutput(Impolite, server.Negotiate())
}

func (p peer) describeTrack(trackID string) sdp.Section {
	index := slices.IndexFunc(p.sections, func(s section) bool { return s.local.trackID == trackID })
	return p.sections[index].describe(LocalOffer, Impolite)
}

func TestSpareStreamStartsWithTheOfferThatNamesItsTrack(t *testing.T) {
	h := newSpareHarness(t, 2)
	server, client := h.peers[Impolite], h.peers[Polite]
	require.Empty(t, client.Receiving())
	spareSSRC := server.sections[0].local.ssrc

	output := h.offerInGroups("a1", "a2", "a3", "v4")
	require.True(t, output.StreamsChanged)
	require.Equal(t, []string{"a1", "a2"}, listTrackIDs(server.Sending()), "the others wait for the answer")
	require.Equal(t, spareSSRC, server.Sending()[0].SSRC)
	require.False(t, server.IsEnding(server.Sending()[0]))
	require.Empty(t, client.Receiving(), "an early packet has no track yet")

	h.deliverAll()
	require.Len(t, server.sections, 4+2)
	require.Len(t, client.Receiving(), 4)
}

func TestSpareStreamStartsWhileAnOfferIsOutstanding(t *testing.T) {
	for name, isDelivered := range map[string]bool{"the client takes the name": true, "the client ignores it": false} {
		t.Run(name, func(t *testing.T) {
			h := newSpareHarness(t, 2)
			server, client := h.peers[Impolite], &h.peers[Polite]
			h.offerInGroups("a1")
			output := h.offerInGroups("a1", "a2", "a3")
			require.True(t, output.StreamsChanged)
			require.Nil(t, output.Message.Offer)
			require.Equal(t, []string{"a1", "a2"}, listTrackIDs(server.Sending()), "the offer's new spare stream is not negotiated yet")

			if h.deliverMessage(Polite); isDelivered {
				h.deliverMessage(Polite)
				require.Equal(t, server.Sending(), client.Receiving())
			}
			client.inbox = nil
			started := server.Sending()[1]
			h.deliverAll()
			require.Contains(t, client.Receiving(), started)
		})
	}
}

func TestRestoredServerReplacesItsSpareStreams(t *testing.T) {
	const firstSSRC = 7000
	h := newSpareHarness(t, 1)
	h.restoreServer(firstSSRC)
	server := h.peers[Impolite]
	server.KeepSpareStreams(1)
	h.setIntent(Impolite)
	h.deliverAll()
	h.offerInGroups("a1")
	require.EqualValues(t, firstSSRC, server.Sending()[0].SSRC)
}

func TestTrackOnASpareStreamSharesOneGroupWithItsVideo(t *testing.T) {
	h := newSpareHarness(t, 2)
	server := h.peers[Impolite]
	spareGroup := server.describeTrack("").SyncGroup
	h.offerInGroups("a1", "v2")
	h.deliverAll()
	h.offerInGroups("a1", "v1", "a2", "v2")
	require.Equal(t, []string{"a1", "v2"}, listTrackIDs(server.Sending()), "a2 needs the group of v2")
	h.deliverAll()

	require.Equal(t, spareGroup, server.describeTrack("a1").SyncGroup)
	require.Equal(t, spareGroup, server.describeTrack("v1").SyncGroup)
	require.Equal(t, server.describeTrack("v2").SyncGroup, server.describeTrack("a2").SyncGroup)
	require.NotEqual(t, spareGroup, server.describeTrack("a2").SyncGroup)
}

func TestRejectedOfferDoesNotReturnItsSpareStream(t *testing.T) {
	h := newSpareHarness(t, 1)
	server := h.peers[Impolite]
	offer := h.offerInGroups("a1", "v2").Message.Offer
	started := server.Sending()[0]
	output, err := server.Receive(protocol.Negotiation{
		Reply: &protocol.OfferReply{OfferID: offer.ID, Outcome: protocol.OfferRejected, TrackIDs: []string{"v2"}},
	})
	require.NoError(t, err)
	require.Equal(t, started, server.Sending()[0])
	require.Equal(t, map[string]string{server.describeTrack("a1").Mid: "a1"}, output.Message.Offer.Tracks)
}

func TestPeerThatDeclinesASpareStreamGetsNoOther(t *testing.T) {
	h := newHarness(t)
	server := h.peers[Impolite]
	server.KeepSpareStreams(1)
	h.setIntent(Impolite)
	reply := h.deliverMessage(Polite).Message.Reply
	answer := parseSDP(t, reply.SDP)
	answer.Sections[0].Receives = false
	reply.SDP = answer.Marshal()
	require.Nil(t, h.deliverMessage(Impolite).Message)
}

// The client can attribute a packet only by its SSRC, at any time between the node's offer and its own answer.
func TestNoSSRCEverHasTwoTracks(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		h, trackIDBySSRC := newSpareHarness(t, 2), map[uint32]string{}
		ids := []string{"a1", "a2", "a3", "a4", "a5", "v1", "v2"}
		for range 40 {
			switch role := Role(rapid.IntRange(0, 1).Draw(rt, "role")); rapid.IntRange(0, 5).Draw(rt, "action") {
			case 0, 1:
				h.offerInGroups(rapid.SliceOfNDistinct(rapid.SampledFrom(ids), 0, 3, rapid.ID).Draw(rt, "tracks")...)
			case 2:
				if role == Polite {
					h.setIntent(Polite, ids[:rapid.IntRange(0, 2).Draw(rt, "count")]...)
				} else {
					h.cutConnection()
					h.resumeConnection()
				}
			default:
				if len(h.peers[role].inbox) > 0 {
					h.deliverMessage(role)
				}
			}
			for _, stream := range slices.Concat(h.peers[Impolite].Sending(), h.peers[Polite].Receiving()) {
				if previous, isKnown := trackIDBySSRC[stream.SSRC]; isKnown {
					require.Equal(rt, previous, stream.TrackID)
				}
				trackIDBySSRC[stream.SSRC] = stream.TrackID
			}
		}
		h.deliverAll()
		audioCount := len(slices.DeleteFunc(slices.Clone(h.peers[Impolite].sections), func(s section) bool { return !s.owned || s.codec != codec.Opus }))
		require.LessOrEqual(rt, audioCount, 2*3+2, "the tracks of two offers, and the spare streams")
	})
}
