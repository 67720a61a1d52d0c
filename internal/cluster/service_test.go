package cluster_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestNodeWithAnOutdatedDirectoryReportsAlthoughItsProbesAreAnswered(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewalsFail, f.isWatchStalled = true, true
	f.setOwner(peerB, store.ClaimHandover)
	f.sendResume(peerA.Incarnation)
	f.advanceTime(2 * time.Second)
	require.Contains(t, filterEffects[cluster.SendWaitingReport](f), cluster.SendWaitingReport{Target: peerB, Report: cluster.WaitingReport{Waiting: waitingRooms}})
}

func TestProbeOfANodeWithoutTheStoreDoesNotAskForTheRoom(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewalsFail = true
	f.advanceTime(time.Second)
	f.sendResume(peerA.Incarnation)
	require.True(t, filterEffects[cluster.SendProbe](f)[0].Probe.Draining)
}

func TestRoomOfACrashedOwnerIsClaimedAlthoughTheStoreStallsEverySecond(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	for index := range 4 {
		f.renewalsFail = true
		f.advanceTime(400 * time.Millisecond)
		if index == 0 {
			f.probeOutcome, f.renewingPeers = cluster.ProbeCrashed, nil
			f.sendResume(peerA.Incarnation)
		}
		f.renewalsFail = false
		f.advanceTime(600 * time.Millisecond)
	}
	f.requireClaim(store.ClaimCrash)
}

func TestNodeThatStallsInCyclesHandsItsRoomsToAPeerThatDoesNot(t *testing.T) {
	for _, isPeerStalling := range []bool{false, true} {
		f := newFixture(t, peerA)
		f.createRooms(1)
		f.putNode(store.NodeRecord{Node: peerA, Stalling: isPeerStalling})
		for range 7 {
			f.now = f.now.Add(350 * time.Millisecond)
			f.advanceTime(tick)
		}
		require.Equal(t, !isPeerStalling, len(filterRoomInputs[replica.PrepareHandover](f)) == 1)
	}
}

func TestDegradedOwnerHandsOverARoomForWhichNoClientWaits(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.stepAgent(cluster.RoomCommitted{Room: id.Name, Committed: replica.Committed{Position: replica.Position{Epoch: id.Epoch, Index: 1}}})
	f.renewalsFail = true
	f.advanceTime(20 * time.Second)
	require.Empty(t, filterEffects[cluster.SendHandover](f))

	f.canStandbyClaim = true
	f.advanceTime(2 * time.Second)
	f.requireHandoverRequest(id, peerA, store.ClaimIsolated)
}

func TestSessionsThatDoNotFitInAReportAreInTheNext(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome, f.renewalsFail, f.readsFail = cluster.ProbeSilent, true, true
	f.advanceTime(time.Second)
	var resumes []cluster.Input
	for index := range 2100 {
		hello := protocol.Hello{Resume: &protocol.Resume{}, Secret: strconv.Itoa(index)}
		resumes = append(resumes, cluster.Route{Room: roomName, Attach: replica.Attach{Connection: replica.ConnectionID(index), Hello: hello}})
	}
	f.stepAgent(resumes...)
	f.advanceTime(2 * time.Second)

	reported := map[room.SecretHash]bool{}
	for _, send := range listIntermediaryCalls(f)[:2] {
		for _, hash := range send.Report.Waiting[0].Sessions {
			reported[hash] = true
		}
	}
	require.Zero(t, len(resumes)-len(reported))
}
