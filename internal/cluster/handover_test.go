package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/owner"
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
	require.True(t, f.requireClaim(store.ClaimHandover).Planned)
}

func TestHandoverWithoutADrainHasTheReasonUnreachable(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	id := f.requireClaim(store.ClaimCreate).Room
	f.stepAgent(cluster.Probe{Sender: peerA, Waiting: []cluster.WaitingRoom{{Room: roomName}}})
	require.Equal(t, []owner.Waiting{{Node: peerA}}, filterRoomInputs[owner.Waiting](f))

	f.stepAgent(cluster.RoomPrepared{Room: id, Target: peerA})
	f.requireHandoverRequest(id, peerA, store.ClaimUnreachable)
}

func TestOldOwnerForwardsOnlyWhileTheHandoverTargetOwnsTheRoom(t *testing.T) {
	for name, reasons := range map[string][]store.ClaimReason{
		"the target crashes":          {store.ClaimHandover, store.ClaimCrash},
		"the target is unreachable":   {store.ClaimRebalance, store.ClaimUnreachable},
		"another node claims instead": {store.ClaimLapse},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB)
			f.sendJoin(roomName, localNode.Name)
			id := f.requireClaim(store.ClaimCreate).Room
			for index, reason := range reasons {
				require.Empty(t, filterRoomInputs[owner.StopForwarding](f))
				f.setOwner([]store.Node{peerA, peerB}[index], reason)
			}
			require.Contains(t, filterEffects[cluster.SendToRoom](f), cluster.SendToRoom{Room: id, Input: owner.StopForwarding{}})
		})
	}
}

func TestDrainTriesTheStandbyAndThenTheNextTarget(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.sendJoin(roomName, localNode.Name)
	id := f.requireClaim(store.ClaimCreate).Room
	f.stepAgent(cluster.Drain{Exit: true})
	firstTarget := filterRoomInputs[owner.PrepareHandover](f)[0].Target
	require.Equal(t, filterRoomInputs[owner.Status](f)[0].FallbackURLs[0], firstTarget.URL)
	f.stepAgent(cluster.RoomPrepared{Room: id, Target: firstTarget})
	f.requireHandoverRequest(id, firstTarget, store.ClaimHandover)
	f.advanceTime(500*time.Millisecond - tick)
	require.Len(t, filterRoomInputs[owner.PrepareHandover](f), 1)

	f.advanceTime(tick)
	secondTarget := filterRoomInputs[owner.PrepareHandover](f)[1].Target
	require.NotEqual(t, firstTarget, secondTarget)
	f.stepAgent(cluster.RoomPrepared{Room: id, Target: secondTarget})
	f.requireHandoverRequest(id, secondTarget, store.ClaimHandover)

	f.setOwner(secondTarget, store.ClaimHandover)
	require.False(t, f.agent.CanExit(), "the owner still forwards from its frozen table")
	f.stepAgent(cluster.RoomStopped{Room: id})
	require.True(t, f.agent.CanExit())
}
