package replica_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

func buildVideoOffer(offerID uint64, trackID, encoding string) *protocol.Offer {
	negotiator := negotiation.New(negotiation.Config{Fingerprint: fingerprint, Random: rand.New(rand.NewPCG(1, 1))})
	negotiator.SetIntent([]negotiation.Track{{ID: trackID, Codec: codec.VP8}})
	offer := *negotiator.Negotiate().Message.Offer
	offer.ID, offer.SDP = offerID, strings.ReplaceAll(offer.SDP, "VP8", encoding)
	return &offer
}

func TestRejectedTrackIsUnpublishedUnlessItsClientActs(t *testing.T) {
	for name, test := range map[string]struct {
		reaction        *protocol.ClientMessage
		expectedReasons []protocol.ErrorCode
	}{
		"no reaction": {expectedReasons: []protocol.ErrorCode{protocol.CodeTrackRejected}},
		"same offer again": {
			&protocol.ClientMessage{Negotiation: &protocol.Negotiation{Offer: buildVideoOffer(2, "camera", "H264")}},
			[]protocol.ErrorCode{protocol.CodeTrackRejected},
		},
		"unpublish": {
			&protocol.ClientMessage{Request: &protocol.Request{ID: 1, Action: protocol.ActionUnpublish, TrackID: "camera"}},
			[]protocol.ErrorCode{""},
		},
		"offer of VP8": {reaction: &protocol.ClientMessage{Negotiation: &protocol.Negotiation{Offer: buildVideoOffer(2, "camera", "VP8")}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			observer := f.joinRoom("bob")
			join := &protocol.Join{Tracks: []protocol.Track{{ID: "camera", Kind: protocol.KindVideo}}}
			alice := f.openConnection("alice", protocol.Hello{Join: join, Generation: 1, Offer: buildVideoOffer(1, "camera", "H264")})
			f.advanceTime(time.Second)
			if test.reaction != nil {
				f.stepOwner(replica.Receive{Connection: alice.id, Message: *test.reaction})
			}
			f.advanceTime(2*time.Second + tick)

			var reasons []protocol.ErrorCode
			for _, event := range observer.events {
				if event.Type == protocol.EventUnpublished {
					reasons = append(reasons, event.Reason)
				}
			}
			require.Equal(t, test.expectedReasons, reasons)
			_, _, isPublished := f.readStoredRoom().State.FindTrack("camera")
			require.Equal(t, len(reasons) == 0, isPublished)
		})
	}
}

func TestRejectedOfferDoesNotEndTheTrackOfAnotherParticipant(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("bob")
	f.openConnection("alice", protocol.Hello{Join: &protocol.Join{}, Generation: 1, Offer: buildVideoOffer(1, "bob", "H264")})
	f.advanceTime(5 * time.Second)
	_, _, isPublished := f.readStoredRoom().State.FindTrack("bob")
	require.True(t, isPublished)
}
