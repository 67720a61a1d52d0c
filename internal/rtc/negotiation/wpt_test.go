package negotiation

// Each test here names the file of web-platform-tests, under webrtc/, whose behavior it covers.

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

func buildRejection(offerID uint64, trackIDs ...string) *protocol.OfferReply {
	return &protocol.OfferReply{OfferID: offerID, Outcome: protocol.OfferRejected, TrackIDs: trackIDs}
}

func restartICE(d *sdp.Description) {
	d.Endpoint.Ufrag += "restart"
	d.Endpoint.Password += "restart"
}

// RTCPeerConnection-perfect-negotiation.https.html: setup connects.
func TestEitherSideMakesFirstOffer(t *testing.T) {
	runForBothRoles(t, func(t *testing.T, h *harness, role Role) {
		var descriptions [2]sdp.Description
		descriptions[role] = parseSDP(t, h.setIntent(role, "a1").Message.Offer.SDP)
		descriptions[getOtherRole(role)] = parseSDP(t, h.deliverMessage(getOtherRole(role)).Message.Reply.SDP)
		h.deliverAll()
		assert.Equal(t, sdp.SetupPassive, descriptions[Impolite].Setup)
		assert.NotEqual(t, sdp.SetupPassive, descriptions[Polite].Setup)
		assert.True(t, descriptions[Impolite].ICELite)
		assert.False(t, descriptions[Polite].ICELite)
	})
}

// RTCPeerConnection-perfect-negotiation.https.html: both sides add a transceiver at once.
func TestGlareEndsWithTwoSections(t *testing.T) {
	runForBothRoles(t, func(t *testing.T, h *harness, firstReceiver Role) {
		h.setIntent(Polite, "v1")
		h.setIntent(Impolite, "v2")
		h.deliverMessage(firstReceiver)
		h.deliverAll()
		assert.Len(t, h.peers[Polite].listMids(), 2)
	})
}

// RTCPeerConnection-perfect-negotiation-stress-glare.https.html, and with maxGap 0
// RTCPeerConnection-perfect-negotiation-stress-glare-linear.https.html. Each side adds as many
// tracks as a client may send, instead of 11.
func TestRepeatedGlareNegotiatesEveryTrack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for maxGap := range 10 {
		h := newHarness(t)
		for index := range protocol.MaxTracksPerParticipant {
			h.setIntent(Polite, generateIDs("a", index+1)...)
			h.setIntent(Impolite, generateIDs("v", index+1)...)
			for range maxGap - index {
				if role := Role(random.IntN(2)); len(h.peers[role].inbox) > 0 {
					h.deliverMessage(role)
				}
			}
		}
		h.deliverAll()
		assert.Len(t, h.peers[Polite].listMids(), 2*protocol.MaxTracksPerParticipant)
		assert.Contains(t, h.peers[Polite].outcomes, protocol.OfferCollided)
	}
}

// RTCPeerConnection-setLocalDescription-rollback.html: a local offer returns to stable, and the
// SDP of a rollback is ignored.
func TestRollbackReturnsToStableAndIgnoresSDP(t *testing.T) {
	runForBothRoles(t, func(t *testing.T, h *harness, role Role) {
		h.setIntent(role, "a1")
		rejection := buildRejection(1, "a1")
		rejection.SDP = "invalid"
		assert.Equal(t, Output{
			Transitions:      []Transition{{Rollback, HaveLocalOffer, Stable, 1, protocol.OfferRejected}},
			RejectedTrackIDs: []string{"a1"},
		}, h.peers[role].mustReceive(t, rejection, nil))
		assert.Zero(t, h.peers[role].PendingOfferID())
	})
}

// RTCPeerConnection-setLocalDescription-rollback.html and
// RTCPeerConnection-setRemoteDescription-rollback.html: no rollback in stable or after an answer.
func TestAppliedAnswerIsFinal(t *testing.T) {
	runForBothRoles(t, func(t *testing.T, h *harness, role Role) {
		h.setIntent(role, "a1")
		h.deliverAll()
		assert.Zero(t, h.peers[role].mustReceive(t, buildRejection(1, "a1"), nil))
		assert.Zero(t, h.peers[role].mustReceive(t, &protocol.OfferReply{OfferID: 1, Outcome: protocol.OfferCollided}, nil))
		h.checkConvergence()
	})
}

// RTCPeerConnection-setRemoteDescription-rollback.html: an implicit rollback passes through stable,
// and negotiation is needed only after the answer.
// RTCPeerConnection-setLocalDescription-rollback.html: the order of state updates.
func TestImplicitRollbackPassesThroughStable(t *testing.T) {
	h := newHarness(t)
	h.setIntent(Polite, "a1")
	h.setIntent(Impolite, "v1")
	output := h.deliverMessage(Polite)
	assert.Equal(t, []Transition{
		{Rollback, HaveLocalOffer, Stable, 1, protocol.OfferCollided},
		{RemoteOffer, Stable, HaveRemoteOffer, 1, ""},
		{LocalAnswer, HaveRemoteOffer, Stable, 1, ""},
		{LocalOffer, Stable, HaveLocalOffer, 2, ""},
	}, output.Transitions)
	assert.EqualValues(t, 2, parseSDP(t, output.Message.Reply.SDP).Version)
	assert.EqualValues(t, 3, parseSDP(t, output.Message.Offer.SDP).Version)
}

// RTCPeerConnection-setRemoteDescription-rollback.html: crossing offers use one mid for two tracks.
func TestRollbackReleasesMidForRemoteOffer(t *testing.T) {
	h := newHarness(t)
	require.Contains(t, h.setIntent(Polite, "a1").Message.Offer.Tracks, "0")
	offer := h.setIntent(Impolite, "v1").Message.Offer
	offer.Tracks = map[string]string{"0": "v1"}
	editSDP(t, &offer.SDP, func(d *sdp.Description) { d.BundleTag, d.Sections[0].Mid = "0", "0" })
	assert.Equal(t, map[string]string{"1": "a1"}, h.deliverMessage(Polite).Message.Offer.Tracks)
	assert.Equal(t, []string{"v1"}, listTrackIDs(h.peers[Polite].Receiving()))
}

// RTCPeerConnection-setRemoteDescription-rollback.html: rollback to a negotiated state keeps an
// added track, a direction change by removeTrack, and a stream change for the next offer.
func TestRollbackRestoresDescriptionAndKeepsIntent(t *testing.T) {
	for _, ids := range [][]string{{"a1", "a2"}, {}, {"a2"}} {
		t.Run(fmt.Sprint(ids), func(t *testing.T) {
			h := newNegotiatedHarness(t)
			expected := h.peers[Polite].Sending()
			h.setIntent(Polite, ids...)
			h.setIntent(Impolite, "v2")
			answer := parseSDP(t, h.deliverMessage(Polite).Message.Reply.SDP)
			assert.Equal(t, expected, h.peers[Polite].Sending())
			assert.Equal(t, expected[0].SSRC, answer.Sections[0].SSRC)
			assert.Len(t, answer.Sections, 2)
			h.deliverAll()
		})
	}
}

// RollbackEvents.https.html and RTCPeerConnection-setRemoteDescription-rollback.html: a discarded
// remote offer adds no section and removes no track, and an earlier local offer stays usable.
func TestCollidedRemoteOfferHasNoEffect(t *testing.T) {
	h := newNegotiatedHarness(t)
	server := h.peers[Impolite]
	h.setIntent(Impolite, "v2")
	h.setIntent(Polite, "v3")
	output := h.deliverMessage(Impolite)
	assert.Equal(t, protocol.OfferCollided, output.Message.Reply.Outcome)
	assert.False(t, output.StreamsChanged)
	assert.Equal(t, []string{"a1"}, listTrackIDs(server.Receiving()))
	assert.Equal(t, []string{"0", "s0"}, server.listMids())
	h.deliverAll()
	assert.Equal(t, []protocol.OfferOutcome{protocol.OfferAnswered, protocol.OfferAnswered}, h.peers[Impolite].outcomes)
}

// RTCPeerConnection-explicit-rollback-iceGatheringState.html: a rollback of the first offer leaves
// no transport, and a rollback of a later one keeps it.
func TestRollbackRestoresRemoteEndpoint(t *testing.T) {
	for expectedKnown, h := range map[bool]*harness{false: newHarness(t), true: newNegotiatedHarness(t)} {
		offer := h.setIntent(Polite, "a2").Message.Offer
		assert.False(t, h.peers[Polite].mustReceive(t, buildRejection(offer.ID, "a2"), nil).StreamsChanged)
		_, known := h.peers[Polite].Remote()
		assert.Equal(t, expectedKnown, known)
	}
}

// RTCPeerConnection-restartIce.https.html: a restart changes the credentials of both sides once,
// and keeps DTLS and the streams.
func TestICERestartRenewsCredentialsOnce(t *testing.T) {
	server, offer := prepareClientOffer(t)
	server.mustReceive(t, nil, offer)
	original, expectedStreams := server.Local(), server.Receiving()
	editSDP(t, &offer.SDP, restartICE)
	offer.ID++
	output := server.mustReceive(t, nil, offer)
	restarted := server.Local()
	remote, _ := server.Remote()
	assert.True(t, output.StreamsChanged)
	assert.Equal(t, parseSDP(t, offer.SDP).Endpoint, remote)
	assert.Equal(t, parseSDP(t, output.Message.Reply.SDP).Endpoint, restarted)
	assert.NotEqual(t, original.Ufrag, restarted.Ufrag)
	assert.NotEqual(t, original.Password, restarted.Password)
	assert.Equal(t, original.Fingerprint, restarted.Fingerprint)
	assert.Equal(t, expectedStreams, server.Receiving())

	// Neither a repetition of the offer nor the next offer restarts again.
	for range 2 {
		assert.False(t, server.mustReceive(t, nil, offer).StreamsChanged)
		assert.Equal(t, restarted, server.Local())
		offer.ID++
	}
}

// RTCPeerConnection-restartIce.https.html: a requested restart outlives a rollback and a remote offer.
func TestCollidedICERestartTakesEffectWhenOfferedAgain(t *testing.T) {
	server, answer := prepareClientAnswer(t)
	original := server.Local()
	offer := &protocol.Offer{ID: 2, SDP: answer.SDP}
	editSDP(t, &offer.SDP, restartICE)
	assert.Equal(t, protocol.OfferCollided, server.mustReceive(t, nil, offer).Message.Reply.Outcome)
	assert.Equal(t, original, server.Local())
	offer.ID++
	assert.Equal(t, protocol.OfferAnswered, server.mustReceive(t, answer, offer).Message.Reply.Outcome)
	assert.NotEqual(t, original.Ufrag, server.Local().Ufrag)
}
