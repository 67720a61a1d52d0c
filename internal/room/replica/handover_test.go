package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

var newOwner = &protocol.Redirect{Node: otherNode.Node, Epoch: 1000}

// newLinkFixture returns an owner whose standby is otherNode, and whose clients keep links.
func newLinkFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.keepsLinks = true
	f.stepOwner(replica.Status{StandbyURL: otherNode.URL})
	return f
}

func TestHandoverWaitsForEveryClientThatKeepsLinks(t *testing.T) {
	f := newLinkFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	f.keepsLinks = false
	carol := f.joinRoom("carol")
	f.stepOwner(replica.PrepareHandover{Target: otherNode})
	require.Equal(t, &protocol.Link{URL: otherNode.URL, Urgent: true}, alice.heartbeat.Link)
	require.Nil(t, carol.heartbeat.Link)

	alice.ping.ReadyURL, bob.ping.ReadyURL = otherNode.URL, "ws://third"
	f.advanceTime(tick)
	require.Nil(t, f.handover)
	bob.ping.ReadyURL = otherNode.URL
	f.advanceTime(tick)
	require.Equal(t, &otherNode, f.handover)
}

func TestHandoverHoldsOnlyJoins(t *testing.T) {
	f := newLinkFixture(t)
	alice := f.joinRoom("alice")
	alice.ping.ReadyURL = otherNode.URL
	f.stepOwner(replica.PrepareHandover{Target: otherNode}, alice.buildPing())
	bob := f.joinRoom("bob")
	f.stepOwner(alice.buildMute(1))
	require.Len(t, alice.outcomes, 1)
	require.Nil(t, bob.welcome)

	f.stepOwner(replica.Demote{NewOwner: newOwner})
	require.Equal(t, newOwner, bob.messages[0].Redirect)
}

func TestPlannedMoveHoldsNewStreamsForAtMostTheClaimTimeout(t *testing.T) {
	for _, request := range []protocol.Request{
		{ID: 1, Action: protocol.ActionPublish, Track: &protocol.Track{ID: "camera", Kind: protocol.KindVideo}},
		{ID: 1, Action: protocol.ActionSubscribe, TrackID: "bob"},
	} {
		t.Run(string(request.Action), func(t *testing.T) {
			f := newLinkFixture(t)
			alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
			f.advanceTime(2 * time.Second)
			f.stepOwner(replica.PrepareHandover{Target: otherNode}, replica.HoldNewStreams{})
			f.stepOwner(alice.buildRequest(request), bob.buildMute(1))
			require.Len(t, bob.outcomes, 1)
			f.advanceTime(replica.ClaimTimeout - tick)
			require.Empty(t, alice.outcomes)

			f.stepOwner(replica.HoldNewStreams{})
			f.advanceTime(tick)
			require.Len(t, alice.outcomes, 1, "a repeated request to claim does not extend the delay")

			request.ID++
			f.stepOwner(alice.buildRequest(request))
			require.Len(t, alice.outcomes, 1)
			f.stepOwner(replica.CancelHandover{})
			require.Len(t, alice.outcomes, 2)
		})
	}
}

func TestPlannedMoveHoldsAGrantThatSubscribes(t *testing.T) {
	f := newLinkFixture(t)
	f.sendHello("alice", protocol.Hello{Join: &protocol.Join{AutoSubscribe: true}, Generation: 1})
	buildGrant := func(key string, grants protocol.Grants) replica.Moderate {
		return replica.Moderate{Command: room.Moderation{IdempotencyKey: key, Action: room.ModerationSetGrants, Identity: "alice", Grants: grants}}
	}
	f.advanceTime(2 * time.Second)
	f.stepOwner(replica.PrepareHandover{Target: otherNode}, replica.HoldNewStreams{})
	f.stepOwner(buildGrant("unchanged", protocol.Grants{Subscribe: true}), buildGrant("withdrawal", protocol.Grants{}))
	require.Len(t, f.moderationResults, 2)

	f.stepOwner(buildGrant("grant", protocol.Grants{Subscribe: true}), buildGrant("later withdrawal", protocol.Grants{}))
	f.advanceTime(replica.ClaimTimeout - tick)
	require.Len(t, f.moderationResults, 2)
	f.stepOwner(replica.HoldNewStreams{})
	f.advanceTime(tick)
	require.Len(t, f.moderationResults, 4)
	alice, _ := f.readStoredRoom().State.FindParticipant("alice")
	require.False(t, alice.AutoSubscribe, "the moderations keep their order")
}

func TestDemotedOwnerKeepsLinksAndForwarding(t *testing.T) {
	f := newLinkFixture(t)
	alice := f.joinRoom("alice")
	f.keepsLinks = false
	bob := f.joinRoom("bob")
	transports := f.table.Transports
	f.stepOwner(replica.Demote{NewOwner: newOwner}, alice.buildMute(1))
	require.Equal(t, protocol.ServerMessage{NewOwner: newOwner}, alice.messages[len(alice.messages)-1])
	require.Equal(t, protocol.ServerMessage{Redirect: newOwner}, bob.messages[len(bob.messages)-1])
	require.Equal(t, transports, f.table.Transports)
	require.Zero(t, f.table.Activation)
	require.Len(t, f.commits, 2)
}

func TestHandoverProceedsWithoutLinksAfterATimeout(t *testing.T) {
	f := newLinkFixture(t)
	f.joinRoom("alice")
	f.stepOwner(replica.PrepareHandover{Target: otherNode})
	f.advanceTime(3200*time.Millisecond - tick)
	require.Nil(t, f.handover)
	f.advanceTime(tick)
	require.Equal(t, &otherNode, f.handover)
}

func TestOptionalHandoverWaitsForLinksUntilItIsCanceled(t *testing.T) {
	f := newLinkFixture(t)
	f.sendsMedia = true
	alice := f.joinRoom("alice")
	f.stepOwner(replica.PrepareHandover{Target: otherNode, Optional: true})
	f.advanceTime(10 * time.Second)
	require.Nil(t, f.handover)

	f.stepOwner(replica.CancelHandover{})
	require.Equal(t, &protocol.Link{URL: otherNode.URL}, alice.heartbeat.Link)
	alice.ping.ReadyURL = otherNode.URL
	f.advanceTime(time.Second)
	require.Nil(t, f.handover)
}

func TestOwnerReversesAnActivationOnlyIfItCanCommit(t *testing.T) {
	f := newLinkFixture(t)
	f.sendsMedia = true
	alice := f.joinRoom("alice")
	alice.ping.Activation = protocol.Activation{Epoch: f.epoch, Number: 1}
	f.stepOwner(replica.Status{Degraded: true})
	f.advanceTime(5 * time.Second)
	f.stepOwner(replica.Status{})
	f.advanceTime(500*time.Millisecond - tick)
	require.False(t, f.needsReclaim)
	f.advanceTime(tick)
	require.True(t, f.needsReclaim)
}
