package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var silenceReport = replica.Report{Waiting: []room.SecretHash{{1}, {2}}, SilentCount: 2, IsOwnerSilent: true}

// followRooms makes localNode the standby of count new rooms of owner.
func (f *fixture) followRooms(owner store.Node, count int) (ids []cluster.RoomID) {
	for index := range count {
		ids = append(ids, f.becomeStandby(fmt.Sprint(owner.Name, "-room-", index), owner))
	}
	return ids
}

func (f *fixture) countClaims(reason store.ClaimReason) int {
	return len(slices.DeleteFunc(filterEffects[cluster.RoomClaimed](f), func(claimed cluster.RoomClaimed) bool { return claimed.Reason != reason }))
}

func TestShortLeaseGapOfARunningOwnerMovesNothing(t *testing.T) {
	for name, showRunning := range map[string]func(*fixture){
		"answers probes": func(*fixture) {},
		"sends heartbeats": func(f *fixture) {
			f.probeOutcome = cluster.ProbeSilent
			f.stepAgent(cluster.NodeHeard{Incarnation: peerA.Incarnation, IsHeard: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA)
			f.setOwner(peerA, store.ClaimCreate)
			showRunning(f)
			f.renewingPeers = nil
			f.advanceTime(time.Second)
			f.sendResume(peerA.Incarnation)
			f.advanceTime(time.Second - tick)
			f.requireNoClaim()
			f.advanceTime(250 * time.Millisecond)
			f.requireClaim(store.ClaimIsolated)
		})
	}
}

func TestLeaseGapIsLeftToTheRunningStandby(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.renewingPeers, f.probeOutcome = []store.Node{peerB}, cluster.ProbeSilent
	hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Suspects: []string{peerA.Incarnation}, StandbyURL: peerB.URL}
	f.sendHello(hello, auth.Claims{Room: roomName})
	f.advanceTime(1500*time.Millisecond - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimLapse)
}

func TestStandbyTakesTheRoomsOfAnOwnerThatAloneLostTheStore(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.followRooms(peerA, 10)
	f.followRooms(peerB, 10)
	f.renewingPeers = []store.Node{peerB}
	f.advanceTime(2*time.Second - tick)
	f.requireNoClaim()
	f.advanceTime(1200 * time.Millisecond)
	require.Equal(t, 10, f.countClaims(store.ClaimIsolated))
	require.Len(t, filterEffects[cluster.Claim](f), 10)
}

func TestIsolatedOwnersKeepTheirRoomsUntilJustBeforeTheSweep(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"common lateness":    func(f *fixture) { f.renewingPeers = []store.Node{peerC} },
		"overloaded standby": func(f *fixture) { f.stepAgent(cluster.MediaOverload{Overloaded: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB, peerC)
			f.followRooms(peerA, 10)
			f.renewingPeers = []store.Node{peerB, peerC}
			prepare(f)
			f.advanceTime(4*time.Second - tick)
			require.Zero(t, f.countClaims(store.ClaimIsolated))
			f.advanceTime(1200 * time.Millisecond)
			require.Equal(t, 10, f.countClaims(store.ClaimIsolated))
		})
	}
}

func TestStallOfTheWholeStoreAgesNoLease(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.followRooms(peerA, 1)
	f.renewingPeers = nil
	f.advanceTime(200 * time.Millisecond)
	f.renewalsFail = true
	f.advanceTime(6 * time.Second)
	f.renewalsFail, f.renewingPeers = false, []store.Node{peerB}
	f.advanceTime(1500 * time.Millisecond)
	f.renewingPeers = []store.Node{peerA, peerB}
	f.advanceTime(2 * time.Second)
	f.requireNoClaim()
	require.Empty(t, filterEffects[cluster.SweepNode](f))
}

func TestShortLeaseGapReplacesOnlyASuspectedStandby(t *testing.T) {
	for _, isSuspected := range []bool{false, true} {
		f := newFixture(t, peerA, peerB)
		ids := f.createRooms(1, 1)
		if isSuspected {
			f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
		}
		f.renewingPeers = []store.Node{peerB}
		f.advanceTime(1900 * time.Millisecond)
		require.Equal(t, isSuspected, f.countStandbys(ids)[peerA.URL] == 0)
	}
}

func TestClientsDoNotReplaceAnOwnerThatHearsAnyClient(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.followRooms(peerA, 12)
	f.advanceTime(2 * time.Second)
	f.probeReply = &reachability.Reply{NodeSilence: 200 * time.Millisecond}
	for _, id := range ids {
		f.sendReport(id, silenceReport)
	}
	f.advanceTime(3 * time.Second)
	require.Empty(t, filterRoomInputs[replica.Activate](f))

	f.probeReply.NodeSilence = 3 * time.Second
	f.advanceTime(2 * tick)
	require.Empty(t, filterRoomInputs[replica.Activate](f), "the clients reached the owner when they sent their reports")
	f.probeReply.NodeSilence = 4 * time.Second
	f.advanceTime(2 * tick)
	require.Equal(t, len(ids), f.countClaims(store.ClaimUnreachable))
}

func TestOwnerThatHearsNoClientLosesSeveralRoomsWithoutADelay(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.followRooms(peerA, 12)
	f.advanceTime(2 * time.Second)
	f.probeReply = &reachability.Reply{NodeSilence: 300 * time.Millisecond}
	for _, id := range ids {
		f.sendReport(id, silenceReport)
	}
	require.GreaterOrEqual(t, f.countClaims(store.ClaimUnreachable), len(ids)/2)
	f.advanceTime(300 * time.Millisecond)
	require.Equal(t, len(ids), f.countClaims(store.ClaimUnreachable))
}

func TestClientsReportsMoveARoomBackOnlyAfterABackoff(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerB, store.ClaimCreate)
	id := f.setOwner(peerA, store.ClaimUnreachable)
	f.deliverFeed(peerA, id, 1, replica.Follow{Position: replica.Position{Index: 1}, Snapshot: []byte("state")})
	f.sendReport(id, silenceReport)
	f.advanceTime(4*time.Second - tick)
	require.Empty(t, filterRoomInputs[replica.Activate](f))
	f.advanceTime(tick)
	f.requireClaim(store.ClaimUnreachable)
}

func TestTakeoverFromAFailedOwnerNeedsNoBudget(t *testing.T) {
	for reason, fail := range map[store.ClaimReason]func(*fixture, cluster.RoomID){
		store.ClaimSuspected: func(f *fixture, _ cluster.RoomID) { f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation}) },
		// Without heartbeats, only the clients and the probes show the failure.
		store.ClaimUnreachable: func(f *fixture, id cluster.RoomID) {
			f.probeOutcome = cluster.ProbeSilent
			f.sendReport(id, silenceReport)
		},
	} {
		f := newFixture(t, peerA, peerB)
		id := f.setOwner(peerA, store.ClaimUnreachable)
		f.deliverFeed(peerA, id, 1, replica.Follow{Position: replica.Position{Index: 1}, Snapshot: []byte("state")})
		f.advanceTime(2 * time.Second)
		fail(f, id)
		f.advanceTime(100 * time.Millisecond)
		f.requireClaim(reason)
	}
}

func TestDegradedOwnerReplacesAStandbyThatCannotClaim(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.commitBatch(id, 1)
	standby, other := f.getLastFeed().Target, peerA
	if standby == peerA {
		other = peerB
	}
	f.canStandbyClaim, f.degradedPeers, f.renewalsFail = true, []store.Node{standby}, true
	f.advanceTime(2 * time.Second)
	require.Empty(t, filterEffects[cluster.SendHandover](f))
	f.advanceTime(2100 * time.Millisecond)
	f.requireHandoverRequest(id, other, store.ClaimIsolated)
}

func TestDegradedOwnersRequestWaitsWhileLatenessIsCommon(t *testing.T) {
	for renewingCount, expected := range map[int]int{2: 1, 1: 0} {
		peers := []store.Node{peerC, peerB, peerA}
		f := newFixture(t, peers...)
		id := f.becomeStandby(roomName, peerA)
		f.renewingPeers = peers[:renewingCount]
		f.advanceTime(1900 * time.Millisecond)
		f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{id}, Reason: store.ClaimIsolated})
		require.Equal(t, expected, f.countClaims(store.ClaimIsolated))
	}
}

func TestReportThatIsWithdrawnAfterARoundTripMovesNoRoom(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.becomeStandby(roomName, peerA)
	for range 3 {
		f.advanceTime(2 * time.Second)
		f.sendReport(id, silenceReport)
		f.advanceTime(250 * time.Millisecond)
		f.sendReport(id, replica.Report{})
	}
	require.Len(t, filterEffects[cluster.HedgeAudio](f), 3, "the audio does not wait for the confirmation")
	require.Empty(t, filterRoomInputs[replica.Activate](f))
}

func TestRunningNodeWithoutTheStoreKeepsItsStandbysButGetsNoNewRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	ids := f.createRooms(1, 1)
	f.stepAgent(cluster.NodeHeard{Incarnation: peerA.Incarnation, IsHeard: true})
	f.renewingPeers = []store.Node{peerB}
	f.advanceTime(3900 * time.Millisecond)
	require.Equal(t, 1, f.countStandbys(ids)[peerA.URL])
	require.NotContains(t, f.placeRooms(""), peerA.Name)
	f.advanceTime(1200 * time.Millisecond)
	require.Zero(t, f.countStandbys(ids)[peerA.URL])
}

func TestStutteringOwnerLosesItsRoomsWithinTheBudgetUntilItStops(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.followRooms(peerA, 50) // The budget allows 32 at once, and 1.6 a second, until it is resized.
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, IsStuttering: true})
	require.Equal(t, 32, f.countClaims(store.ClaimEvacuation))
	f.advanceTime(2 * time.Second)
	require.Greater(t, f.countClaims(store.ClaimEvacuation), 32)
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
	require.Positive(t, f.countClaims(store.ClaimSuspected))
	require.Len(t, filterEffects[cluster.RoomClaimed](f), 50)
}

func TestMovesOfOtherNodesSlowTheTakeoverFromAnIsolatedOwner(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC)
	f.followRooms(peerA, 10)
	f.renewingPeers = []store.Node{peerB, peerC}
	f.advanceTime(1900 * time.Millisecond)
	for index := range 64 {
		claim := store.Claim{Room: fmt.Sprint("moved-", index), Owner: []store.Node{peerB, peerC}[index%2], Reason: store.ClaimUnreachable}
		_, err := f.store.Claim(t.Context(), claim)
		require.NoError(t, err)
	}
	f.advanceTime(1300 * time.Millisecond)
	require.InDelta(t, 3, f.countClaims(store.ClaimIsolated), 2)
	f.advanceTime(2 * time.Second)
	require.Equal(t, 10, f.countClaims(store.ClaimIsolated))
}
