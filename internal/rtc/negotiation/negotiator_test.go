package negotiation

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

func runForBothRoles(t *testing.T, test func(t *testing.T, h *harness, role Role)) {
	for role, name := range roleNames {
		t.Run(name, func(t *testing.T) { test(t, newHarness(t), Role(role)) })
	}
}

func TestEmptyTransportNegotiatesNothing(t *testing.T) {
	runForBothRoles(t, func(t *testing.T, h *harness, role Role) {
		assert.Zero(t, h.setIntent(role))
		assert.Zero(t, h.peers[role].Resend())
		_, known := h.peers[role].Remote()
		assert.False(t, known)
	})
}

func TestSetIntentCopiesAndDeduplicatesTracks(t *testing.T) {
	client := newPeer(Polite)
	tracks := []Track{{ID: "a"}, {ID: "a", Codec: codec.VP8}}
	client.SetIntent(tracks)
	tracks[0].ID = "modified"
	assert.Equal(t, map[string]string{"0": "a"}, client.Negotiate().Message.Offer.Tracks)
}

func TestTrackThatChangesKindMovesToAnotherSection(t *testing.T) {
	h := newHarness(t)
	h.setIntent(Impolite, "a")
	h.peers[Impolite].SetIntent([]Track{{ID: "a", Codec: codec.VP8}})
	h.deliverAll()
	assert.True(t, h.peers[Polite].Receiving()[0].IsVideo())
}

func TestTrackThatChangesSyncGroupGetsFreshSSRC(t *testing.T) {
	server, client := newPeer(Impolite), newPeer(Polite)
	negotiateSSRC := func(tracks ...Track) uint32 {
		server.SetIntent(tracks)
		output, err := client.Receive(*server.Negotiate().Message)
		require.NoError(t, err)
		_, err = server.Receive(*output.Message)
		require.NoError(t, err)
		return client.Receiving()[0].SSRC
	}
	ssrc := negotiateSSRC(Track{ID: "a", SyncGroup: 1})
	assert.Equal(t, ssrc, negotiateSSRC(Track{ID: "a", SyncGroup: 1}, Track{ID: "b", SyncGroup: 2}))
	assert.NotEqual(t, ssrc, negotiateSSRC(Track{ID: "a", SyncGroup: 2}))
}

func TestPublishCyclesReuseSectionsWithFreshSSRCs(t *testing.T) {
	// The origin version and the SSRCs vary in their digit count.
	numberPattern := regexp.MustCompile(`[0-9]+`)
	runForBothRoles(t, func(t *testing.T, h *harness, role Role) {
		h.setIntent(getOtherRole(role), "a")
		h.deliverAll()
		sizes, ssrcs := map[int]bool{}, map[uint32]bool{}
		for cycle := range 1000 {
			offer := h.setIntent(role, fmt.Sprint("v", cycle)).Message.Offer
			h.deliverAll()
			if cycle > 0 { // The server's first offer also has the RTX that this client declines.
				sizes[len(numberPattern.ReplaceAllString(offer.SDP, "0"))] = true
			}
			ssrcs[h.peers[role].Sending()[0].SSRC] = true
			h.setIntent(role)
			h.deliverAll()
		}
		assert.Len(t, sizes, 1)
		assert.Len(t, ssrcs, 1000)
	})
}

func TestAllocateSSRCSkipsUsedSSRCs(t *testing.T) {
	n := &Negotiator{ssrcs: ssrcRegistry{}, config: Config{Random: rand.New(rand.NewPCG(1, 1))}}
	first := n.allocateSSRC()
	n.config.Random = rand.New(rand.NewPCG(1, 1))
	assert.NotEqual(t, first, n.allocateSSRC())
	n.config.FirstSSRC = &first
	assert.Equal(t, first+1, n.allocateSSRC())
}

// One side's intent changes before every delivery. The other side's track must still be negotiated
// within two round trips.
func TestNonstopRenegotiationDoesNotStarvePeer(t *testing.T) {
	runForBothRoles(t, func(t *testing.T, h *harness, busyRole Role) {
		publisher := getOtherRole(busyRole)
		changeCount := 0
		for _, id := range generateIDs("a", 10) {
			h.setIntent(publisher, id)
			for _, receiver := range []Role{busyRole, publisher, busyRole, publisher} {
				for range h.peers[receiver].inbox {
					changeCount++
					h.setIntent(busyRole, fmt.Sprint("v", changeCount))
					h.deliverMessage(receiver)
				}
			}
			require.Equal(t, []string{id}, listTrackIDs(h.peers[publisher].Sending()))
			require.False(t, h.isIdle())
		}
		h.deliverAll()
	})
}

func TestSameSeedGivesSameMessages(t *testing.T) {
	runCollision := func() Output {
		h := newHarness(t)
		h.setIntent(Polite, generateIDs("a", 8)...)
		h.setIntent(Impolite, generateIDs("v", 40)...)
		return h.deliverMessage(Polite)
	}
	expected := runCollision()
	assert.Equal(t, expected, runCollision())
}

// BenchmarkRestore measures the server's negotiation work for one new transport: it answers the
// client's offer, offers every downlink, and applies the answer.
func BenchmarkRestore(b *testing.B) {
	for _, sectionCount := range []int{80, 800} {
		b.Run(fmt.Sprint("sections=", sectionCount), func(b *testing.B) {
			downlinks := buildTracks(append(generateIDs("a", sectionCount/2-1), generateIDs("v", sectionCount/2-1)...)...)
			h := newHarness(b)
			offer := h.setIntent(Polite, "audio", "video").Message
			h.peers[Impolite].SetIntent(downlinks)
			h.deliverMessage(Impolite)
			answer := h.deliverMessage(Polite).Message
			b.ReportAllocs()
			for b.Loop() {
				server := newPeer(Impolite)
				server.SetIntent(downlinks)
				_, err := server.Receive(*offer)
				require.NoError(b, err)
				_, err = server.Receive(*answer)
				require.NoError(b, err)
				require.Len(b, server.Sending(), len(downlinks))
			}
		})
	}
}
