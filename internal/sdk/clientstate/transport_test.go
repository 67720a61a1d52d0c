package clientstate_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestClientThatChangesTracksNonstopBecomesStable(t *testing.T) {
	f := newFixture(t)
	f.stepClient(clientstate.PathChanged{TransportID: joinGeneration, State: clientstate.PathFailed})
	hello, server := f.completeDial(ownerURL), newServerNegotiator()
	f.receiveWelcome(hello.Generation, firstEpoch, protocol.Welcome{Node: buildNode(ownerURL)})

	offerCount := 0
	for offer := hello.Offer; offer != nil; offerCount++ {
		require.Less(t, offerCount, 10, "every answer was followed by an offer")
		f.stepClient(
			clientstate.Submit{Request: protocol.Request{Action: protocol.ActionUnpublish, TrackID: strconv.Itoa(offerCount)}},
			clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: &protocol.Track{ID: strconv.Itoa(offerCount + 1), Kind: protocol.KindVideo}}})
		f.advanceTime(300 * time.Millisecond)
		output, err := server.Receive(protocol.Negotiation{Offer: offer})
		require.NoError(t, err)
		f.effects = nil
		f.stepClient(buildReceived(hello.Generation, firstEpoch, protocol.ServerMessage{Negotiation: output.Message}))
		offer = f.findSentOffer()
		isSettled := func(transition clientstate.Transitioned) bool { return transition.IsSettled }
		require.Equal(t, offer == nil, slices.ContainsFunc(filterEffects[clientstate.Transitioned](f), isSettled))
	}
	require.Equal(t, 5, offerCount, "the last offer carries the changes of the first second")

	require.Equal(t, tick, f.client.NextTimeout())
	f.advanceTime(tick)
	require.NotNil(t, f.findSentOffer(), "the held change is offered")
}

func (f *fixture) findSentOffer() *protocol.Offer {
	for _, send := range filterEffects[clientstate.Send](f) {
		if send.Message.Negotiation != nil {
			return send.Message.Negotiation.Offer
		}
	}
	return nil
}
