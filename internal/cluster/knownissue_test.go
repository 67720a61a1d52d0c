package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A second failure in the same store outage therefore stops the room's media.
func TestKnownIssueActivatedStandbyNamesNoSuccessorInAStoreOutage(t *testing.T) {
	// The case with the store shows that the assertions detect a successor.
	for _, hasStore := range []bool{false, true} {
		f := newFixture(t, peerA, peerB)
		id := f.becomeStandby(roomName, peerA)
		f.renewalsFail = !hasStore
		f.advanceTime(3 * time.Second)
		f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
		f.advanceTime(time.Minute)
		require.Len(t, filterRoomInputs[replica.Activate](f), 1)

		// A feed omits a room that has no committed batch.
		id.Epoch = f.readOwnership().Epoch
		f.commitBatch(id, 1)
		f.advanceTime(3 * time.Second)
		require.Equal(t, hasStore, slices.ContainsFunc(filterEffects[cluster.SendFeed](f), func(send cluster.SendFeed) bool { return len(send.Feed.Rooms) > 0 }))
		require.Equal(t, hasStore, slices.ContainsFunc(filterRoomInputs[replica.Status](f), func(status replica.Status) bool { return status.StandbyURL != "" }))
	}
}

// Video stays on the previous owner until its next keyframe, so a later keyframe loses the packets before it.
func TestKnownIssueDrainedOwnerForwardsForAtMostTwoSeconds(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.stepAgent(cluster.Drain{})
	f.claimRoom(id, peerA)
	require.Empty(t, filterRoomInputs[replica.Stop](f))
	f.advanceTime(2 * time.Second)
	require.Len(t, filterRoomInputs[replica.Stop](f), 1)
}

// No node of the lost store has reached the new one, so nothing tells the started node of them.
func TestKnownIssueNodeThatStartsAfterAStoreLossConfirmsWithoutTheFormerNodes(t *testing.T) {
	former := newFixture(t, peerA, peerB)
	former.createRooms(1)
	former.setReachablePeers([]store.Node{peerA, peerB}, 1)
	former.renewalsFail = true
	former.advanceTime(time.Minute)
	require.True(t, former.hasPermit())

	started := newFixture(t)
	nodes, _ := started.confirmRoom(started.createRooms(1)[0], time.Second)
	require.Empty(t, nodes)
}

func TestKnownIssueFrequentCommandsStarveFourDistantSenders(t *testing.T) {
	f := newFixture(t)
	id := f.createRooms(1)[0]
	for range 5 {
		attempt := f.buildAttempt(id, room.ModerationBan, "bob")
		f.countAdmitted(id, room.ModerationSetGrants, "bob")
		for _, key := range []string{"a", "b", "c", "d"} {
			attempt.Moderate.Command.IdempotencyKey, attempt.HasPrecondition = key, true
			require.ErrorIs(t, f.sendCommand(attempt), cluster.ErrStaleCommand)
		}
	}
}

// No client can link to that standby, so its takeover of the room interrupts all of them.
func TestKnownIssueUnreachableOwnerBecomesTheStandby(t *testing.T) {
	for _, unreachable := range []store.Node{peerA, peerB} {
		f := newFixture(t, peerA, peerB)
		id := f.becomeStandby(roomName, unreachable)
		f.advanceTime(2 * time.Second)
		f.sendReport(id, replica.Report{Waiting: []room.SecretHash{room.HashSecret(secret)}, IsOwnerSilent: true, SilentCount: 2})
		f.advanceTime(300 * time.Millisecond)
		require.Equal(t, unreachable.URL, f.getStandbyURL(f.requireClaim(store.ClaimUnreachable).Room))
	}
}
