package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// buildLaterClaim returns a claim of peerA that the watch does not deliver.
func (f *fixture) buildLaterClaim(id cluster.RoomID) []store.Ownership {
	epoch := f.watchRevision + 1000
	return []store.Ownership{{Room: id.Name, Epoch: epoch, Owner: peerA, Reason: store.ClaimLapse, Revision: epoch}}
}

func (f *fixture) deliverExchange(incarnation string, ownerships []store.Ownership) cluster.ExchangeReply {
	f.stepAgent(cluster.Exchange{Incarnation: incarnation, Ownerships: ownerships})
	replies := filterEffects[cluster.SendExchangeReply](f)
	return replies[len(replies)-1].Reply
}

func TestClaimerWithTheStoreIgnoresTheRecordsOfAReply(t *testing.T) {
	f := newFixture(t, peerA)
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{f.setOwner(peerA, store.ClaimCreate)}, Reason: store.ClaimHandover})
	f.requireClaim(store.ClaimHandover)
	beforeRollback := []store.Ownership{{Room: roomName, Revision: f.watchRevision + 1000}}
	f.stepAgent(cluster.ExchangeResult{Request: filterEffects[cluster.SendExchange](f)[0], Outcome: cluster.ProbeAlive, Reply: cluster.ExchangeReply{Ownerships: beforeRollback}})
	require.Empty(t, filterRoomInputs[replica.Demote](f))
}

func TestPredecessorReportsForwardingUntilItsReplicaHasStopped(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	claim := f.buildLaterClaim(id)
	require.Empty(t, f.deliverExchange("earlier incarnation", claim).Forwarding)
	require.Empty(t, filterRoomInputs[replica.Demote](f))

	require.Equal(t, []cluster.RoomID{id}, f.deliverExchange(localNode.Incarnation, claim).Forwarding)
	require.Equal(t, peerA.Node, filterRoomInputs[replica.Demote](f)[0].NewOwner.Node)
	f.advanceTime(2 * time.Second)
	require.Len(t, filterRoomInputs[replica.Stop](f), 1)
	require.Empty(t, f.deliverExchange(localNode.Incarnation, claim).Forwarding)
}

func TestDegradedOwnerStopsOnlyForANewerRecordOfAPeer(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.advanceTime(time.Second)
	require.Empty(t, filterEffects[cluster.SendExchange](f))
	f.renewalsFail = true
	f.advanceTime(2 * time.Second)
	sends := filterEffects[cluster.SendExchange](f)
	require.Len(t, sends, 2)

	beforeCreation := []store.Ownership{{Room: id.Name, Revision: id.Epoch - 1}}
	f.stepAgent(cluster.ExchangeResult{Request: sends[0], Outcome: cluster.ProbeAlive, Reply: cluster.ExchangeReply{Ownerships: beforeCreation}})
	require.Empty(t, filterRoomInputs[replica.Demote](f))
	f.stepAgent(cluster.ExchangeResult{Request: sends[1], Outcome: cluster.ProbeAlive, Reply: cluster.ExchangeReply{Ownerships: f.buildLaterClaim(id)}})
	require.Len(t, filterRoomInputs[replica.Demote](f), 1)
}
