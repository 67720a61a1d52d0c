package clientstate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestKnownIssueCollisionDoesNotSettleDuringAnOutage(t *testing.T) {
	f := newFixture(t)
	f.stepClient(clientstate.PathChanged{TransportID: joinGeneration, State: clientstate.PathFailed})
	hello, server := f.completeDial(ownerURL), newServerNegotiator()
	f.receiveWelcome(hello.Generation, firstEpoch, protocol.Welcome{Node: buildNode(ownerURL)})
	answer, err := server.Receive(protocol.Negotiation{Offer: hello.Offer})
	require.NoError(t, err)
	f.stepClient(buildReceived(hello.Generation, firstEpoch, protocol.ServerMessage{Negotiation: answer.Message}))

	f.effects = nil
	f.stepClient(clientstate.Submit{Request: protocol.Request{Action: protocol.ActionPublish, Track: &protocol.Track{ID: "camera", Kind: protocol.KindVideo}}})
	server.SetIntent([]negotiation.Track{{ID: "remote"}})
	f.stepClient(buildReceived(hello.Generation, firstEpoch, protocol.ServerMessage{Negotiation: server.Negotiate().Message}))
	f.advanceTime(9 * time.Second)

	hasRolledBack := false
	for _, transition := range filterEffects[clientstate.Transitioned](f) {
		hasRolledBack = hasRolledBack || transition.Operation == negotiation.Rollback
		require.False(t, transition.IsSettled)
	}
	require.True(t, hasRolledBack)
}

func TestKnownIssueOnlyReachableNodeOfManyIsFoundLate(t *testing.T) {
	urls := buildSeedURLs(60)
	f := newFixtureWithSeeds(t, urls)
	f.stepClient(clientstate.Closed{Generation: joinGeneration})
	f.advanceTime(28 * time.Second)
	require.NotSubset(t, f.listDialedURLs(), urls)
}
