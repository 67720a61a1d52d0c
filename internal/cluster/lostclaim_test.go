package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// loseClaimReply starts a store outage, in which the watch delivers a claim of each of owners.
func (f *fixture) loseClaimReply(owners ...store.Node) (id cluster.RoomID) {
	f.renewalsFail, f.claimsFail = true, true
	for _, owner := range owners {
		id = f.setOwner(owner, store.ClaimHandover)
	}
	return id
}

func newLostClaimFixture(t *testing.T) *fixture {
	f := newFixture(t, peerA, peerB)
	f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{peerA: cluster.ProbeAlive, peerB: cluster.ProbeAlive}
	f.becomeStandby(roomName, peerA)
	return f
}

func TestReplicaForwardsAfterALostClaimReplyUntilAnotherNodeClaims(t *testing.T) {
	f := newLostClaimFixture(t)
	id := f.loseClaimReply(localNode)
	f.advanceTime(time.Minute)
	require.Empty(t, filterRoomInputs[replica.Stop](f))
	require.Equal(t, []replica.Activate{{Activation: protocol.Activation{Epoch: id.Epoch}}}, filterRoomInputs[replica.Activate](f))
	require.NotEmpty(t, filterEffects[cluster.SendHandover](f), "a peer may have the store")

	f.setOwner(peerB, store.ClaimOrphan)
	f.advanceTime(2 * time.Second)
	require.Len(t, filterRoomInputs[replica.Stop](f), 1)
}

func TestLostClaimReplyDoesNotExtendAReplicaThatAnotherClaimHasRetired(t *testing.T) {
	for _, owners := range [][]store.Node{{peerB, localNode}, {localNode, peerB, localNode}} {
		f := newLostClaimFixture(t)
		f.loseClaimReply(owners...)
		f.advanceTime(2 * time.Second)
		require.Empty(t, filterRoomInputs[replica.Activate](f))
		require.Len(t, filterRoomInputs[replica.Stop](f), 1)
	}
}

func TestReplicaStopsWithItsPermitAfterALostClaimReply(t *testing.T) {
	f := newLostClaimFixture(t)
	f.loseClaimReply(localNode)
	f.advanceTime(5 * time.Second)
	require.Empty(t, filterRoomInputs[replica.Stop](f))
	f.exchangeOutcomes[peerA], f.exchangeOutcomes[peerB] = cluster.ProbeSilent, cluster.ProbeSilent
	f.advanceTime(2 * time.Second)
	require.Len(t, filterRoomInputs[replica.Stop](f), 1)
}

func TestOwnerForwardsAfterALostReplyToAClaimThatHasFencedItsOwnWrite(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setReachablePeers([]store.Node{peerA, peerB}, 2)
	f.sendJoin(roomName, localNode.Name)
	id := f.requireClaim(store.ClaimCreate).Room
	f.setRoomSize(id, replica.Size{ParticipantCount: 2})
	f.sendReport(id, replica.Report{})
	f.loseClaimReply(localNode)
	f.advanceTime(5 * time.Second)
	require.Empty(t, filterRoomInputs[replica.Stop](f))
	require.Len(t, filterRoomInputs[replica.Activate](f), 1)
}

// The watch of a node without the store delivers nothing, so only a peer tells it of its own claim.
func TestRoomOfALostClaimIsOfferedOnlyToPeersThatAreNotSuspected(t *testing.T) {
	f := newLostClaimFixture(t)
	f.isWatchStalled = true
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
	id := f.loseClaimReply(localNode)
	f.stepAgent(cluster.Exchange{Incarnation: localNode.Incarnation, Sender: peerB.Incarnation, Ownerships: []store.Ownership{f.readOwnership()}})
	f.advanceTime(4 * time.Second)
	sends := filterEffects[cluster.SendHandover](f)
	require.Greater(t, len(sends), 1)
	for _, send := range sends {
		require.Equal(t, cluster.SendHandover{Target: peerB, Handover: cluster.Handover{Reason: store.ClaimOrphan, Rooms: []cluster.RoomID{id}}}, send)
	}
}

func TestActivatedStandbyWithoutTheStoreAsksAPeerThatHasItToClaim(t *testing.T) {
	for _, hasPeerStore := range []bool{false, true} {
		f := newFixture(t, peerA, peerB)
		f.setReachablePeers([]store.Node{peerA, peerB}, 2)
		id := f.becomeStandby(roomName, peerA)
		f.renewalsFail, f.claimsFail, f.canStandbyClaim = true, true, hasPeerStore
		f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
		f.advanceTime(2800 * time.Millisecond)
		var expected []cluster.SendHandover
		if hasPeerStore {
			expected = append(expected, cluster.SendHandover{Target: peerB, Handover: cluster.Handover{Reason: store.ClaimOrphan, Rooms: []cluster.RoomID{id}}})
		}
		require.Equal(t, expected, filterEffects[cluster.SendHandover](f))
	}
}

func TestHelloIsNotRedirectedToAnOwnerThatHasLostTheStore(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCrash)
	f.renewingPeers = nil
	f.advanceTime(time.Second)
	require.NotNil(t, f.getLastMessage(f.sendResume()).Redirect)
	f.advanceTime(2200 * time.Millisecond)
	require.Nil(t, f.getLastMessage(f.sendResume()).Redirect)
	f.advanceTime(500 * time.Millisecond)
	f.requireClaim(store.ClaimIsolated)
}

func TestOwnerPollsOnlyOnePeerASecondWhileNoNodeHasTheStore(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setReachablePeers([]store.Node{peerA, peerB}, 2)
	f.createRooms(100, 100)
	f.renewalsFail = true
	f.advanceTime(5 * time.Second)
	f.effects = nil
	f.advanceTime(10 * time.Second)
	require.LessOrEqual(t, len(filterEffects[cluster.SendFeed](f)), 10+2*5, "one poll a second, and each standby's refresh every 2 s")
}
