package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (f *fixture) requireHandoverRequest(id cluster.RoomID, target store.Node, reason store.ClaimReason) {
	f.t.Helper()
	expected := cluster.SendHandover{Target: target, Handover: cluster.Handover{Rooms: []cluster.RoomID{id}, Reason: reason}}
	require.Contains(f.t, filterEffects[cluster.SendHandover](f), expected)
}

func TestHandoverIsClaimedOnlyForTheCurrentEpoch(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	staleID, currentID := f.setOwner(peerA, store.ClaimCreate), f.setOwner(peerB, store.ClaimLapse)
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{staleID}, Reason: store.ClaimHandover})
	f.requireNoClaim()

	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{currentID}, Reason: store.ClaimHandover})
	f.requireClaim(store.ClaimHandover)
}

func TestDrainTriesTheStandbyAndThenTheNextTarget(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.sendJoin(roomName, localNode.Name)
	id := f.requireClaim(store.ClaimCreate).Room
	f.stepAgent(cluster.Drain{Exit: true})
	firstTarget := filterRoomInputs[replica.PrepareHandover](f)[0].Target
	require.Equal(t, filterRoomInputs[replica.Status](f)[0].FallbackURLs[0], firstTarget.URL)
	f.stepAgent(buildPrepared(id, firstTarget))
	f.requireHandoverRequest(id, firstTarget, store.ClaimHandover)
	f.advanceTime(1500*time.Millisecond - tick)
	require.Len(t, filterRoomInputs[replica.PrepareHandover](f), 1)

	f.advanceTime(tick)
	secondTarget := filterRoomInputs[replica.PrepareHandover](f)[1].Target
	require.NotEqual(t, firstTarget, secondTarget)
	f.stepAgent(buildPrepared(id, secondTarget))
	f.requireHandoverRequest(id, secondTarget, store.ClaimHandover)

	f.setOwner(secondTarget, store.ClaimHandover)
	require.False(t, f.agent.CanExit(), "the replica still forwards")
	f.advanceTime(2 * time.Second)
	require.True(t, f.agent.CanExit())
}
