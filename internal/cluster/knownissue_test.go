package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A second failure in the same store outage therefore stops the room's media.
func TestKnownIssueActivatedStandbyNamesNoSuccessorInAStoreOutage(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.becomeStandby(roomName, peerA)
	f.renewalsFail = true
	f.advanceTime(3 * time.Second)
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
	f.advanceTime(time.Minute)
	require.Len(t, filterRoomInputs[replica.Activate](f), 1)
	require.Empty(t, filterEffects[cluster.SendFeed](f))
}

func TestKnownIssueNodeWithoutTheStoreGivesItsOnlyClientNoMedia(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewalsFail = true
	f.sendResume(peerA.Incarnation)
	f.advanceTime(time.Minute)
	require.NotEmpty(t, filterEffects[cluster.SendProbe](f))
	require.Empty(t, filterRoomInputs[replica.Attach](f))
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

func TestKnownIssueOnlyThreeNodesAreCandidatesForAClientWithoutMedia(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC, peerD)
	f.createRooms(1)
	require.Len(t, filterRoomInputs[replica.Status](f)[0].FallbackNodes, 3)
}

// If the owner fails during the attempt, the room goes to a node that its clients may not reach.
func TestKnownIssueRelocationAttemptReleasesTheWorkingStandby(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.commitBatch(id, 1)
	f.addPeer(peerB)
	f.effects = nil
	f.stepAgent(cluster.RoomHandover{Room: id, Handover: replica.Handover{Target: &peerB}})
	require.True(t, slices.ContainsFunc(filterEffects[cluster.SendFeed](f), func(send cluster.SendFeed) bool {
		return send.Target == peerA && len(send.Feed.Rooms) == 1 && send.Feed.Rooms[0].Number == 0
	}))
}
