package cluster_test

import (
	"strconv"
	"strings"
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
	for _, send := range listRelayCalls(f)[:2] {
		for _, hash := range send.Report.Waiting[0].Sessions {
			reported[hash] = true
		}
	}
	require.Zero(t, len(resumes)-len(reported))
}

func TestOwnerThatCannotCallTheTargetRequestsTheClaimThroughTheStore(t *testing.T) {
	for _, readsReports := range []bool{true, false} {
		owner := newFixture(t, peerA)
		owner.putNode(store.NodeRecord{Node: peerA, ReadsReports: readsReports})
		owner.feedOutcomes = map[store.Node]cluster.ProbeOutcome{peerA: cluster.ProbeSilent}
		owner.sendJoin(roomName, localNode.Name)
		id := owner.requireClaim(store.ClaimCreate).Room
		owner.stepAgent(buildPrepared(id, peerA))
		owner.advanceTime(time.Second)

		target := newFixture(t, peerA)
		epoch := target.setOwner(peerA, store.ClaimCreate).Epoch
		target.sendResume(peerA.Incarnation)
		replacer := strings.NewReplacer(peerA.Incarnation, localNode.Incarnation, `"epoch":`+strconv.FormatInt(id.Epoch, 10), `"epoch":`+strconv.FormatInt(epoch, 10))
		if readsReports {
			target.putReport(replacer.Replace(owner.takeReport(peerA)))
		} else {
			target.putNode(store.NodeRecord{Node: peerA, WaitingSessions: replacer.Replace(owner.getPublishedRecord().WaitingSessions)})
		}
		target.advanceTime(time.Second)
		target.requireClaim(store.ClaimUnreachable)
	}
}

func TestStandbyWithoutAMediaPathLeavesTheRoomToOtherNodesAtFirst(t *testing.T) {
	standby := newFixture(t, peerA)
	standby.sendReport(standby.becomeStandby(roomName, peerA), replica.Report{Waiting: waitingRooms[0].Sessions, LacksMediaPath: true})
	standby.advanceTime(5 * time.Second)
	probes := filterEffects[cluster.SendProbe](standby)

	owner := newFixture(t, peerA)
	owner.sendJoin(roomName, localNode.Name)
	owner.stepAgent(probes[0].Probe, probes[len(probes)-1].Probe)
	reports := filterRoomInputs[replica.Waiting](owner)
	require.True(t, reports[0].Draining)
	require.False(t, reports[1].Draining)
}
