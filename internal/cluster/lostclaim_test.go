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
