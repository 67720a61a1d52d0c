package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (f *fixture) requireMoveError(requestID uint64, expected error) {
	f.t.Helper()
	results := filterEffects[cluster.MoveFinished](f)
	require.NotEmpty(f.t, results)
	require.Equal(f.t, requestID, results[len(results)-1].RequestID)
	require.ErrorIs(f.t, results[len(results)-1].Err, expected)
}

func TestMoveHandsOneRoomOverAndReportsTheNewOwner(t *testing.T) {
	for targetName, target := range map[string]store.Node{peerA.Name: peerA, "": peerB} {
		f := newFixture(t, peerA, peerB)
		f.putNode(store.NodeRecord{Node: peerA, Load: 100})
		id := f.createRooms(10, 10)[0]
		f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 7, Room: id.Name, TargetName: targetName}))
		require.Equal(t, []replica.PrepareHandover{{Target: target, Optional: true}}, filterRoomInputs[replica.PrepareHandover](f))
		f.stepAgent(buildPrepared(id, target))
		f.requireHandoverRequest(id, target, store.ClaimHandover)
		require.Empty(t, filterEffects[cluster.MoveFinished](f))

		ownership := f.claimRoom(id, target)
		require.Equal(t, []cluster.MoveFinished{{RequestID: 7, Ownership: ownership}}, filterEffects[cluster.MoveFinished](f))
		require.True(t, f.agent.IsReady())
	}
}

func TestInvalidMovesAreRefused(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB, Draining: true})
	name := f.createRooms(10)[0].Name
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 1, Room: "unknown"}))
	f.requireMoveError(1, cluster.ErrNotOwner)
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 2, Room: name, TargetName: "unknown"}))
	f.requireMoveError(2, cluster.ErrNoTarget)
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 3, Room: name, TargetName: peerB.Name}))
	f.requireMoveError(3, cluster.ErrNoTarget)
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 4, Room: name, TargetName: localNode.Name}))
	f.requireMoveError(4, nil)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))

	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 5, Room: name}), f.addRevision(cluster.MoveRoom{RequestID: 6, Room: name}))
	f.requireMoveError(6, cluster.ErrMoveInProgress)
}

func TestMoveIsCanceledAfterItsTimeout(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(10)[0]
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 1, Room: id.Name}))
	f.advanceTime(4*time.Second - tick)
	require.Empty(t, filterRoomInputs[replica.CancelHandover](f))

	f.advanceTime(tick)
	f.requireMoveError(1, cluster.ErrMoveFailed)
	require.Len(t, filterRoomInputs[replica.CancelHandover](f), 1)
	f.stepAgent(buildPrepared(id, peerA))
	require.Empty(t, filterEffects[cluster.SendHandover](f), "the report crossed the cancellation")
}

func TestMoveFailsIfAnotherNodeClaimsTheRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(10)[0]
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 1, Room: id.Name, TargetName: peerA.Name}))
	f.claimRoom(id, peerB)
	f.requireMoveError(1, cluster.ErrMoveFailed)
}

func TestMoveStaysRefusedUnderItsReceiptID(t *testing.T) {
	f := newFixture(t)
	name := f.createRooms(1)[0].Name
	for _, id := range []string{"", "first"} {
		f.stepAgent(f.addRevision(cluster.MoveRoom{Room: name, TargetName: peerA.Name, ReceiptID: id}))
	}
	f.addPeer(peerA)
	f.stepAgent(f.addRevision(cluster.MoveRoom{Room: name, TargetName: peerA.Name, ReceiptID: "first"}))
	results := filterEffects[cluster.MoveFinished](f)
	require.Len(t, results, 3)
	require.ErrorIs(t, results[2].Err, cluster.ErrNoTarget)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))

	f.stepAgent(f.addRevision(cluster.MoveRoom{Room: name, TargetName: peerA.Name}))
	require.Len(t, filterRoomInputs[replica.PrepareHandover](f), 1)
}
