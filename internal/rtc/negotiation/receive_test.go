package negotiation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/protocol"
)

// newNegotiatedHarness returns a stable harness with the sections 0 (the client's a1) and s0 (the
// server's v1).
func newNegotiatedHarness(t testing.TB) *harness {
	h := newHarness(t)
	h.setIntent(Polite, "a1")
	h.deliverAll()
	h.setIntent(Impolite, "v1")
	h.deliverAll()
	return h
}

// prepareClientOffer returns a stable server and an undelivered offer that adds a2 at index 2.
func prepareClientOffer(t testing.TB) (server peer, offer *protocol.Offer) {
	h := newNegotiatedHarness(t)
	return h.peers[Impolite], h.setIntent(Polite, "a1", "a2").Message.Offer
}

// prepareClientAnswer returns a server that has offered v2 at index 2, and the undelivered answer.
func prepareClientAnswer(t testing.TB) (server peer, reply *protocol.OfferReply) {
	h := newNegotiatedHarness(t)
	h.setIntent(Impolite, "v1", "v2")
	return h.peers[Impolite], h.deliverMessage(Polite).Message.Reply
}

func editSDP(t testing.TB, text *string, edit func(d *sdp.Description)) {
	description := parseSDP(t, *text)
	edit(&description)
	*text = description.Marshal()
}

func (p peer) mustReceive(t testing.TB, reply *protocol.OfferReply, offer *protocol.Offer) Output {
	output, err := p.Receive(protocol.Negotiation{Reply: reply, Offer: offer})
	require.NoError(t, err)
	return output
}

func TestInvalidDescriptionIsAnError(t *testing.T) {
	for expectedError, edit := range map[string]func(*sdp.Description){
		"SDP has 1 sections":            func(d *sdp.Description) { d.Sections = d.Sections[:1] },
		`section 0: has kind video`:     func(d *sdp.Description) { d.Sections[0], d.Sections[1] = d.Sections[1], d.Sections[0] },
		`mid "x", expected video and`:   func(d *sdp.Description) { d.Sections[1].Mid = "x" },
		`section 1: has kind audio`:     func(d *sdp.Description) { d.Sections[1].Kind = sdp.Audio },
		`both have mid "s0"`:            func(d *sdp.Description) { d.Sections[2].Mid = "s0" },
		`fingerprint changed from "sha`: func(d *sdp.Description) { d.Endpoint.Fingerprint = "sha-256 FF" + strings.Repeat(":FF", 31) },
	} {
		server, offer := prepareClientOffer(t)
		editSDP(t, &offer.SDP, edit)
		_, err := server.Receive(protocol.Negotiation{Offer: offer})
		assert.ErrorContains(t, err, expectedError)

		server, reply := prepareClientAnswer(t)
		editSDP(t, &reply.SDP, edit)
		_, err = server.Receive(protocol.Negotiation{Reply: reply})
		assert.ErrorContains(t, err, expectedError)
	}
}

func TestInvalidOfferIsAnError(t *testing.T) {
	for expectedError, edit := range map[string]func(*protocol.Offer){
		"id must be at least 1": func(o *protocol.Offer) { o.ID = 0 },
		"invalid SDP syntax":    func(o *protocol.Offer) { o.SDP = "hello" },
		`track id "a\r\nb"`:     func(o *protocol.Offer) { o.Tracks["1"] = "a\r\nb" },
		"a=setup:passive":       func(o *protocol.Offer) { o.SDP = strings.ReplaceAll(o.SDP, "actpass", "passive") },
	} {
		server, offer := prepareClientOffer(t)
		edit(offer)
		_, err := server.Receive(protocol.Negotiation{Offer: offer})
		assert.ErrorContains(t, err, expectedError)
	}

	server, offer := prepareClientOffer(t)
	server.mustReceive(t, nil, offer)
	_, err := server.Receive(protocol.Negotiation{Offer: &protocol.Offer{ID: 1, SDP: offer.SDP}})
	assert.ErrorContains(t, err, "offer 1: id is below the previous offer id 2")
}

func TestInvalidReplyIsAnError(t *testing.T) {
	for expectedError, edit := range map[string]func(*protocol.OfferReply){
		"no such offer was sent": func(r *protocol.OfferReply) { r.OfferID++ },
		`outcome "collided"`:     func(r *protocol.OfferReply) { r.Outcome = protocol.OfferCollided },
		`outcome "superseded"`:   func(r *protocol.OfferReply) { r.Outcome = protocol.OfferSuperseded },
		"names no offered track": func(r *protocol.OfferReply) { r.Outcome, r.TrackIDs = protocol.OfferRejected, []string{"v3"} },
		"SDP has 4 sections":     func(r *protocol.OfferReply) { r.SDP += "m=audio 0 RTP/AVP 0\r\na=mid:x\r\n" },
		"another stream has used": func(r *protocol.OfferReply) {
			serverSSRC := newNegotiatedHarness(t).peers[Impolite].Sending()[0].SSRC
			editSDP(t, &r.SDP, func(d *sdp.Description) { d.Sections[0].SSRC = serverSSRC })
		},
	} {
		server, reply := prepareClientAnswer(t)
		edit(reply)
		_, err := server.Receive(protocol.Negotiation{Reply: reply})
		assert.ErrorContains(t, err, expectedError)
	}
}

func TestClientRefusesActiveServer(t *testing.T) {
	h := newHarness(t)
	offer := h.setIntent(Impolite, "v1").Message.Offer
	editSDP(t, &offer.SDP, func(d *sdp.Description) { d.Setup = sdp.SetupActive })
	_, err := h.peers[Polite].Receive(protocol.Negotiation{Offer: offer})
	assert.ErrorContains(t, err, "a=setup:active does not make the server the DTLS server")
}

func TestSSRCRegistryIsBounded(t *testing.T) {
	server, offer := prepareClientOffer(t)
	for range maxSSRCs {
		server.allocateSSRC()
	}
	_, err := server.Receive(protocol.Negotiation{Offer: offer})
	assert.ErrorContains(t, err, "SSRCs, the limit is 100000")
}

func TestUnacceptableTrackIsRejectedWithoutEffect(t *testing.T) {
	serverSSRC := newNegotiatedHarness(t).peers[Impolite].Sending()[0].SSRC
	for name, test := range map[string]struct {
		trackID, expectedReason string
		edit                    func(s []sdp.Section)
	}{
		"duplicate track id": {"a1", "is also on another section", func([]sdp.Section) {}},
		"no SSRC":            {"a2", "has neither a nonzero a=ssrc", func(s []sdp.Section) { s[2].SSRC = 0 }},
		"duplicate SSRC":     {"a2", "another stream has used", func(s []sdp.Section) { s[0].SSRC, s[2].SSRC = 5, 5 }},
		"server's SSRC":      {"a2", "another stream has used", func(s []sdp.Section) { s[2].SSRC = serverSSRC }},
		"moved SSRC":         {"a2", "another stream has used", func(s []sdp.Section) { s[0].SSRC, s[2].SSRC = 5, s[0].SSRC }},
	} {
		t.Run(name, func(t *testing.T) {
			server, offer := prepareClientOffer(t)
			expectedStreams := server.Receiving()
			offer.Tracks["1"] = test.trackID
			editSDP(t, &offer.SDP, func(d *sdp.Description) { test.edit(d.Sections) })
			output := server.mustReceive(t, nil, offer)
			assert.Equal(t, protocol.OfferRejected, output.Message.Reply.Outcome)
			assert.Equal(t, []string{test.trackID}, output.Message.Reply.TrackIDs)
			assert.Contains(t, output.Message.Reply.Reason, test.expectedReason)
			assert.Empty(t, output.Transitions)
			assert.Equal(t, expectedStreams, server.Receiving())
		})
	}
}

func TestTrackLimitRejectsNewTrackOnEarlierSection(t *testing.T) {
	h := newHarness(t)
	h.setIntent(Polite, "v1")
	h.setIntent(Polite, generateIDs("a", protocol.MaxTracksPerParticipant)...)
	h.deliverAll()
	h.setIntent(Polite, append(generateIDs("a", protocol.MaxTracksPerParticipant), "v2")...)
	h.deliverAll()
	assert.Equal(t, []string{"v2"}, h.peers[Polite].rejectedIDs)
}

func TestTrackThatAnswerDeclinesIsNotSentOrOfferedAgain(t *testing.T) {
	// An inactive section is reused under its mid, and a rejected one is recycled under a new mid.
	for expectedMid, edit := range map[string]func(*sdp.Description){
		"s1": func(d *sdp.Description) { d.Sections[2].Receives = false },
		"s2": func(d *sdp.Description) { d.Sections[2].Rejected = true },
	} {
		server, reply := prepareClientAnswer(t)
		editSDP(t, &reply.SDP, edit)
		output := server.mustReceive(t, reply, nil)
		assert.Equal(t, []string{"v2"}, output.RejectedTrackIDs)
		assert.Equal(t, []string{"v1"}, listTrackIDs(server.Sending()))
		assert.Nil(t, output.Message)

		server.SetIntent(buildTracks("v1", "v2", "v3"))
		offer := server.Negotiate().Message.Offer
		assert.Equal(t, map[string]string{"s0": "v1", expectedMid: "v3"}, offer.Tracks)
		assert.Len(t, parseSDP(t, offer.SDP).Sections, 3)
	}
}

func TestClientRecyclesRejectedServerSection(t *testing.T) {
	server, offer := prepareClientOffer(t)
	editSDP(t, &offer.SDP, func(d *sdp.Description) { d.Sections[1].Rejected = true })
	assert.Equal(t, []string{"v1"}, server.mustReceive(t, nil, offer).RejectedTrackIDs)

	// The client also takes the server's next mid and VP8's default payload type.
	editSDP(t, &offer.SDP, func(d *sdp.Description) {
		d.Sections[1] = sdp.Section{Mid: "s1", Kind: sdp.Audio, Protocol: sdp.ProtocolSRTP, Sends: true, PayloadType: 96, SSRC: 5}
	})
	offer.ID++
	offer.Tracks["s1"] = "a3"
	server.SetIntent(buildTracks("v2"))
	nextOffer := server.mustReceive(t, nil, offer).Message.Offer
	assert.Equal(t, []string{"a1", "a3", "a2"}, listTrackIDs(server.Receiving()))
	assert.EqualValues(t, 96, server.Receiving()[1].PayloadType)
	assert.Equal(t, map[string]string{"s2": "v2"}, nextOffer.Tracks)
	assert.EqualValues(t, 97, parseSDP(t, nextOffer.SDP).Sections[3].PayloadType)
}

func TestSendingUsesPayloadTypeOfAnswer(t *testing.T) {
	server, reply := prepareClientAnswer(t)
	editSDP(t, &reply.SDP, func(d *sdp.Description) { d.Sections[2].PayloadType = 120 })
	server.mustReceive(t, reply, nil)
	assert.EqualValues(t, 96, server.Sending()[0].PayloadType)
	assert.EqualValues(t, 120, server.Sending()[1].PayloadType)
}

// A browser's addTrack sends on a section that the server created.
func TestClientSendsOnServerSection(t *testing.T) {
	server, offer := prepareClientOffer(t)
	editSDP(t, &offer.SDP, func(d *sdp.Description) { d.Sections[1].Sends, d.Sections[1].SSRC = true, 5 })
	offer.Tracks["s0"] = "v9"
	server.SetIntent(nil)
	message := server.mustReceive(t, nil, offer).Message
	assert.Equal(t, []string{"a1", "v9", "a2"}, listTrackIDs(server.Receiving()))
	assert.Equal(t, "sendrecv", parseSDP(t, message.Reply.SDP).Sections[1].Direction())
	assert.Equal(t, "recvonly", parseSDP(t, message.Offer.SDP).Sections[1].Direction())
}

func TestOfferWithoutSupportedSectionCreatesNoTransport(t *testing.T) {
	h := newHarness(t)
	server, offer := h.peers[Impolite], h.setIntent(Polite, "v1").Message.Offer
	offer.SDP, offer.Tracks = strings.ReplaceAll(offer.SDP, "VP8/", "H264/"), nil
	assert.True(t, parseSDP(t, server.mustReceive(t, nil, offer).Message.Reply.SDP).Sections[0].Rejected)
	_, known := server.Remote()
	assert.False(t, known)
	assert.Equal(t, "s0", parseSDP(t, h.setIntent(Impolite, "a1").Message.Offer.SDP).BundleTag)
}

func TestOfferWithoutTrackMapKeepsTrackIDs(t *testing.T) {
	server, offer := prepareClientOffer(t)
	offer.Tracks = nil
	assert.Equal(t, protocol.OfferAnswered, server.mustReceive(t, nil, offer).Message.Reply.Outcome)
	assert.Equal(t, []string{"a1"}, listTrackIDs(server.Receiving()))
}

// FuzzReceive checks that whatever the server accepts leaves it with valid streams and valid SDP.
func FuzzReceive(f *testing.F) {
	_, offer := prepareClientOffer(f)
	_, reply := prepareClientAnswer(f)
	f.Add(uint64(2), "answered", reply.SDP, uint64(2), reply.SDP, "0", "a2")
	f.Add(uint64(2), "rejected", "", uint64(2), offer.SDP, "1", "v2")
	f.Add(uint64(1), "collided", "", uint64(1), "", "", "")
	f.Fuzz(func(t *testing.T, replyID uint64, outcome, answerSDP string, offerID uint64, offerSDP, mid, trackID string) {
		server, _ := prepareClientAnswer(t)
		server.SetIntent(buildTracks("v2", "v3", "a3"))
		output, err := server.Receive(protocol.Negotiation{
			Reply: &protocol.OfferReply{OfferID: replyID, Outcome: protocol.OfferOutcome(outcome), SDP: answerSDP, TrackIDs: []string{trackID}},
			Offer: &protocol.Offer{ID: offerID, SDP: offerSDP, Tracks: map[string]string{"0": "a1", mid: trackID}},
		})
		if err != nil {
			return
		}
		require.Equal(t, offerID, output.Message.Reply.OfferID)
		if output.Message.Reply.Outcome == protocol.OfferAnswered {
			parseSDP(t, output.Message.Reply.SDP)
		}
		parseSDP(t, server.Resend().Message.Offer.SDP)
		ssrcs := map[uint32]bool{0: true}
		for _, stream := range append(server.Sending(), server.Receiving()...) {
			require.NoError(t, protocol.ValidateTrackID(stream.TrackID))
			require.NotContains(t, ssrcs, stream.SSRC)
			ssrcs[stream.SSRC] = true
		}
	})
}

func TestTrackWithoutASupportedCodecIsRejected(t *testing.T) {
	h := newHarness(t)
	offer := *h.setIntent(Polite, "a1", "v1").Message.Offer
	offer.SDP = strings.ReplaceAll(offer.SDP, "VP8", "H264")
	reply := h.peers[Impolite].mustReceive(t, nil, &offer).Message.Reply
	require.Equal(t, protocol.OfferRejected, reply.Outcome)
	output := h.peers[Polite].mustReceive(t, reply, nil)
	assert.Equal(t, []string{"v1"}, output.RejectedTrackIDs)
	assert.Contains(t, output.RejectionReason, `track "v1" on mid "1" has no supported codec`)
	assert.Len(t, output.Message.Offer.Tracks, 1)
}

func TestPanicWhileHandlingAnOfferIsAnError(t *testing.T) {
	server, offer := prepareClientOffer(t)
	server.ssrcs = nil
	_, err := server.Receive(protocol.Negotiation{Offer: offer})
	assert.ErrorContains(t, err, "internal error: assignment to entry in nil map")
}
