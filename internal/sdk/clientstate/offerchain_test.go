package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestChainOfOffersDoesNotRestartOnANewOwner(t *testing.T) {
	f := newFixture(t)
	publishTrack := func(id string) {
		f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: &protocol.Track{ID: id, Kind: protocol.KindVideo}}})
	}
	publishTrack("first")
	f.advanceTime(time.Second)
	hello := f.completeDial(standbyURL)
	publishTrack("second")
	f.receiveWelcome(hello.Generation, nextEpoch, protocol.Welcome{Node: buildNode(standbyURL)})
	f.stepClient(buildReceived(hello.Generation, nextEpoch, protocol.ServerMessage{Negotiation: &protocol.Negotiation{Reply: f.answerOffer(hello.Offer)}}))
	transitions := filterEffects[clientstate.Transitioned](f)
	require.True(t, transitions[len(transitions)-1].IsSettled)

	f.advanceTime(tick)
	require.Len(t, f.getLastMessage(hello.Generation).Negotiation.Offer.Tracks, 3)
}
