package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func (f *fixture) getLastStatus() replica.Status {
	statuses := filterRoomInputs[replica.Status](f)
	return statuses[len(statuses)-1]
}

func TestEveryNodeIsACandidateForAClientWithoutMedia(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC, peerD)
	id := f.createRooms(1)[0]
	require.Empty(t, f.getLastStatus().OtherNodes)
	f.setRoomSize(id, replica.Size{HasClientWithoutMedia: true})
	require.ElementsMatch(t, []store.Node{peerA, peerB, peerC, peerD}, append(f.getLastStatus().OtherNodes, f.getLastStatus().FallbackNodes...))
}

func TestRelocationAttemptKeepsTheStandby(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.commitBatch(id, 1)
	f.addPeer(peerB)
	f.stepAgent(cluster.RoomHandover{Room: id, Handover: replica.Handover{Target: &peerB, IsRelocation: true}})
	require.Equal(t, peerA.URL, f.getLastStatus().StandbyURL)
	require.Equal(t, peerB.URL, f.getLastStatus().CandidateURL)

	f.effects = nil
	f.commitBatch(id, 2)
	feeds := filterEffects[cluster.SendFeed](f)
	require.Len(t, feeds, 2)
	for _, send := range feeds {
		require.Equal(t, [][]byte{{2}}, send.Feed.Rooms[0].Follow.Batches)
		require.Equal(t, send.Target == peerB, send.Feed.Rooms[0].IsCandidate)
	}
}

func newCandidateFixture(t *testing.T) *fixture {
	f := newFixture(t, peerA, peerB)
	id := f.setOwner(peerA, store.ClaimCreate)
	follow := replica.Follow{Position: replica.Position{Epoch: id.Epoch, Index: 1}, Snapshot: []byte("state")}
	f.stepAgent(cluster.Feed{Incarnation: localNode.Incarnation, Owner: peerA, Rooms: []cluster.FeedRoom{{Room: id.Name, Number: 2, Follow: follow, IsCandidate: true}}})
	f.sendResume(peerA.Incarnation)
	return f
}

func TestCandidateLeavesACrashedOwnersRoomToTheStandbyAtFirst(t *testing.T) {
	f := newCandidateFixture(t)
	f.probeOutcome = cluster.ProbeCrashed
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
	f.advanceTime(time.Second)
	require.Empty(t, filterRoomInputs[replica.Activate](f))
	f.requireNoClaim()
	f.advanceTime(300 * time.Millisecond)
	f.requireClaim(store.ClaimCrash)
}

func TestCandidateClaimsAfterTheStandbyWhenTheStoreReturns(t *testing.T) {
	f := newCandidateFixture(t)
	f.probeOutcome, f.renewalsFail = cluster.ProbeCrashed, true
	f.advanceTime(1500 * time.Millisecond)
	f.renewalsFail = false
	f.advanceTime(time.Second)
	f.requireNoClaim()
	f.advanceTime(500 * time.Millisecond)
	f.requireClaim(store.ClaimCrash)
}

func TestNodeThatHeldAHelloBeforeTheCrashClaimsAfterTheStandby(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeAlive
	f.sendResume(peerA.Incarnation)
	f.advanceTime(time.Second)
	f.probeOutcome = cluster.ProbeCrashed
	f.advanceTime(time.Second)
	f.requireNoClaim()
	f.advanceTime(300 * time.Millisecond)
	f.requireClaim(store.ClaimCrash)
}

func TestNodeThatHeldAHelloBeforeTheCrashSendsNoClaimToAStalledStore(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeAlive
	f.sendResume(peerA.Incarnation)
	f.advanceTime(2500 * time.Millisecond)
	f.probeOutcome, f.renewalsFail = cluster.ProbeCrashed, true
	f.advanceTime(2 * time.Second)
	f.requireNoClaim()
}

func TestNodeThatGetsAHelloAfterTheCrashClaimsAfterTheStandby(t *testing.T) {
	for _, hasStandbyFailed := range []bool{false, true} {
		f := newFixture(t, peerA, peerB, peerC)
		f.setOwner(peerA, store.ClaimCreate)
		f.probeOutcome = cluster.ProbeCrashed
		if hasStandbyFailed {
			f.stepAgent(cluster.NodeSuspected{Incarnation: peerB.Incarnation, HasCrashed: true})
		}
		hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Suspects: []string{peerA.Incarnation}, StandbyURL: peerB.URL}
		f.sendHello(hello, auth.Claims{Room: roomName})
		if !hasStandbyFailed {
			f.advanceTime(300*time.Millisecond - tick)
			f.requireNoClaim()
			f.advanceTime(tick)
		}
		f.requireClaim(store.ClaimCrash)
	}
}
