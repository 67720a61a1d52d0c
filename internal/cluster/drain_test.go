package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// countDrainTargets returns the number of handovers that were prepared, per target name.
func (f *fixture) countDrainTargets() map[string]int {
	counts := map[string]int{}
	for _, drain := range filterRoomInputs[replica.PrepareHandover](f) {
		counts[drain.Target.Name]++
	}
	return counts
}

func TestUndrainKeepsTheRoomsThatHaveNotMoved(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.createRooms(10, 10)
	f.stepAgent(cluster.Drain{})
	f.stepAgent(buildPrepared(ids[0], peerA))
	require.False(t, f.agent.IsReady())

	f.stepAgent(cluster.Undrain{})
	require.True(t, f.agent.IsReady())
	require.False(t, f.getPublishedRecord().Draining)
	require.Contains(t, f.effects, cluster.SendToRoom{Room: ids[1].Name, Input: replica.CancelHandover{}})
	require.Len(t, filterRoomInputs[replica.CancelHandover](f), 1, "the target may still claim the other room")
	f.advanceTime(replica.ClaimTimeout)
	require.Len(t, filterRoomInputs[replica.CancelHandover](f), 2)
}

func TestOnlyADrainWithExitEndsTheNodeAndIsFinal(t *testing.T) {
	f := newFixture(t, peerA)
	f.stepAgent(cluster.Drain{})
	f.advanceTime(10 * time.Second)
	require.False(t, f.agent.CanExit())
	f.stepAgent(cluster.Drain{Exit: true}, cluster.Undrain{})
	require.True(t, f.agent.Status().Draining)
	require.True(t, f.agent.CanExit())
}

func TestDrainedNodeRecoversAndHandsOverItsOwnOrphan(t *testing.T) {
	f := newFixture(t, peerA)
	f.stepAgent(cluster.Drain{})
	f.setOwner(localNode, store.ClaimCreate)
	f.advanceTime(time.Second)
	f.requireClaim(store.ClaimOrphan)
	require.Equal(t, []replica.PrepareHandover{{Target: peerA}}, filterRoomInputs[replica.PrepareHandover](f))
}

func TestDrainReplacesAnOptionalMove(t *testing.T) {
	f := newFixture(t, peerA)
	f.stepAgent(f.addRevision(cluster.MoveRoom{RequestID: 1, Room: f.createRooms(10)[0].Name}))
	f.stepAgent(cluster.Drain{})
	require.Equal(t, []replica.PrepareHandover{{Target: peerA, Optional: true}, {Target: peerA}}, filterRoomInputs[replica.PrepareHandover](f))
	f.requireMoveError(1, cluster.ErrMoveFailed)
}

func TestDrainPrefersANodeThatWillNotRestart(t *testing.T) {
	for name, prepareFixture := range map[string]func(*testing.T) *fixture{
		"newer version": func(t *testing.T) *fixture {
			f := newFixture(t, peerA, peerB)
			f.putNode(store.NodeRecord{Node: peerA, Version: "v1.9.0"})
			f.putNode(store.NodeRecord{Node: peerB, Version: "v1.10.0"})
			return f
		},
		"recent start": func(t *testing.T) *fixture {
			f := newFixture(t, peerA)
			f.addPeer(peerB)
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := prepareFixture(t)
			f.createRooms(10, 10, 10, 10)
			f.stepAgent(cluster.Drain{})
			require.Equal(t, map[string]int{peerB.Name: 4}, f.countDrainTargets())

			f = prepareFixture(t)
			f.createRooms(2000, 2000, 2000, 2000)
			f.stepAgent(cluster.Drain{})
			require.Equal(t, map[string]int{peerA.Name: 2, peerB.Name: 2}, f.countDrainTargets(), "balance comes first")
		})
	}
}

// drainClasses drains 7 rooms of 40 participants.
func (f *fixture) drainClasses() []cluster.RoomID {
	ids := f.createRooms(10, 10, 10, 10, 10, 10, 10)
	for _, id := range ids {
		f.setRoomSize(id, buildSize(40))
	}
	f.stepAgent(cluster.Drain{Exit: true})
	return ids
}

func TestDrainPreparesMoreClientsAfterAFastPreparation(t *testing.T) {
	f := newFixture(t, peerA)
	f.stepAgent(buildPrepared(f.drainClasses()[0], peerA))
	require.Equal(t, map[string]int{peerA.Name: 7}, f.countDrainTargets())
}

func TestDrainPreparesFewClientsAtATimeAndExitsOnlyWithoutProgress(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.drainClasses()
	f.advanceTime(3 * time.Second)
	require.Equal(t, map[string]int{peerA.Name: 5}, f.countDrainTargets())

	f.stepAgent(buildPrepared(ids[0], peerA))
	require.Equal(t, map[string]int{peerA.Name: 6}, f.countDrainTargets())
	f.advanceTime(5900 * time.Millisecond)
	require.False(t, f.agent.CanExit())
	f.advanceTime(200 * time.Millisecond)
	require.True(t, f.agent.CanExit())
}

func TestExitWaitsForTheReplicaOfALateHandover(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.createRooms(10, 10)
	f.stepAgent(cluster.Drain{Exit: true})
	f.advanceTime(5 * time.Second)
	f.claimRoom(ids[0], peerA)
	f.advanceTime(2 * time.Second)
	require.False(t, f.agent.CanExit())
}

func TestRetriesAtEveryTargetAreNoProgress(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(10)[0]
	f.stepAgent(cluster.Drain{Exit: true})
	for range 6 * time.Second / tick {
		f.stepAgent(buildPrepared(id, peerA))
		f.advanceTime(tick)
	}
	require.Greater(t, f.countDrainTargets()[peerA.Name], 2)
	require.True(t, f.agent.CanExit())
}
