package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

// takeOverRoom lets the lease of failedOwner lapse, and claims its room for a client.
func (f *fixture) takeOverRoom(failedOwner store.Node, survivors ...store.Node) cluster.RoomID {
	f.setOwner(failedOwner, store.ClaimCreate)
	f.renewingPeers, f.probeOutcome = survivors, cluster.ProbeSilent
	f.sendResume(failedOwner.Incarnation)
	f.advanceTime(time.Second)
	return f.requireClaim(store.ClaimLapse).Room
}

// confirmRoom repeats a ConfirmRoom until it succeeds or timeout passes. It returns the last answer and its time.
func (f *fixture) confirmRoom(id cluster.RoomID, timeout time.Duration) (forwardingNodes []string, elapsed time.Duration) {
	for {
		f.effects = nil
		f.stepAgent(cluster.ConfirmRoom{Room: id})
		for ; len(filterEffects[cluster.SendConfirmation](f)) == 0; elapsed += tick {
			f.advanceTime(tick)
		}
		forwardingNodes = filterEffects[cluster.SendConfirmation](f)[0].ForwardingNodes
		if len(forwardingNodes) == 0 || elapsed >= timeout {
			return forwardingNodes, elapsed
		}
	}
}

// A node that renews its lease may have a stalled watch, and so forward an earlier instance of the room.
func TestRenewalAfterTheCreationOfARoomConfirmsNothing(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.createRooms(1)[0]
	f.setReachablePeers([]store.Node{peerA, peerB}, 0)
	f.advanceTime(2 * time.Second)
	nodes, _ := f.confirmRoom(id, time.Minute)
	require.Equal(t, []string{peerA.Name, peerB.Name}, nodes)
}

func TestNewRoomIsUnconfirmedWhileAnIsolatedHalfMayForwardAnEarlierInstance(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC)
	f.setReachablePeers([]store.Node{peerA, peerB, peerC}, 1)
	f.renewingPeers = []store.Node{peerA}
	f.advanceTime(time.Minute)
	nodes, _ := f.confirmRoom(f.createRooms(1)[0], time.Minute)
	require.Equal(t, []string{peerB.Name, peerC.Name}, nodes)
}

func TestMovedRoomIsConfirmedOnceNoOtherNodeCanHaveAPermit(t *testing.T) {
	for name, test := range map[string]struct {
		peerCount, reachableCount int
		expectedNodes             []string
		expectedWait              time.Duration
	}{
		"all answer":      {peerCount: 2, reachableCount: 2},
		"1 of 3 isolated": {peerCount: 2, reachableCount: 1, expectedWait: 2250 * time.Millisecond},
		"2 of 5 isolated": {peerCount: 4, reachableCount: 2, expectedWait: 2250 * time.Millisecond},
		// The isolated nodes are swept long before the timeout.
		"1 of 2 isolated": {peerCount: 1, expectedNodes: []string{"peer-a"}, expectedWait: time.Minute},
		"2 of 4 isolated": {peerCount: 3, reachableCount: 1, expectedNodes: []string{"peer-b", "peer-c"}, expectedWait: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			peers := []store.Node{peerA, peerB, peerC, peerD}[:test.peerCount]
			f := newFixture(t, peers...)
			f.setReachablePeers(peers, test.reachableCount)
			id := f.takeOverRoom(peers[len(peers)-1], peers[:min(test.reachableCount, len(peers)-1)]...)
			nodes, elapsed := f.confirmRoom(id, time.Minute)
			require.Equal(t, test.expectedNodes, nodes)
			require.Equal(t, test.expectedWait, elapsed)
		})
	}
}

func TestRefusingNodeMayForwardBehindAFirewall(t *testing.T) {
	f := newFixture(t, peerA)
	f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{peerA: cluster.ProbeCrashed}
	nodes, _ := f.confirmRoom(f.takeOverRoom(peerA), time.Minute)
	require.Equal(t, []string{peerA.Name}, nodes)
}

func TestRefusingNodeMayHaveTheVoteOfASilentOne(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.exchangeOutcomes = map[store.Node]cluster.ProbeOutcome{peerA: cluster.ProbeCrashed, peerB: cluster.ProbeSilent}
	nodes, _ := f.confirmRoom(f.takeOverRoom(peerA), time.Minute)
	require.Equal(t, []string{peerA.Name, peerB.Name}, nodes)
}

func TestNodeThatStartsAfterASweepWaitsForTheIsolatedHalf(t *testing.T) {
	peers := []store.Node{peerA, peerB, peerC}
	sweeper := newFixture(t, peers...)
	sweeper.setOwner(peerC, store.ClaimCreate)
	sweeper.renewingPeers = nil
	sweeper.advanceTime(10 * time.Second)

	f := startAgent(t, sweeper.store)
	require.EqualValues(t, 1, f.getPublishedRecord().Quorum, "swept nodes cannot vote")
	f.setReachablePeers(peers, 1)
	id := f.requireClaim(store.ClaimOrphan).Room
	nodes, _ := f.confirmRoom(id, time.Minute)
	require.Equal(t, []string{peerB.Name, peerC.Name}, nodes)

	nodes, _ = f.confirmRoom(id, 11*time.Minute)
	require.Equal(t, []string{peerB.Name, peerC.Name}, nodes)
}

func TestSilentNodeThatNeedsNoPermitPreventsAConfirmation(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB})
	f.setReachablePeers([]store.Node{peerA, peerB}, 1)
	nodes, _ := f.confirmRoom(f.takeOverRoom(peerB, peerA), time.Minute)
	require.Equal(t, []string{peerB.Name}, nodes)
}

func TestNodeThatStillForwardsIsCalledAgain(t *testing.T) {
	f := newFixture(t, peerA)
	previous := f.setOwner(peerA, store.ClaimCreate)
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{previous}, Reason: store.ClaimHandover})
	id := f.requireClaim(store.ClaimHandover).Room
	reply := cluster.ExchangeReply{Forwarding: []cluster.RoomID{previous}}
	f.stepAgent(cluster.ExchangeResult{Request: filterEffects[cluster.SendExchange](f)[0], Outcome: cluster.ProbeAlive, Reply: reply})
	nodes, _ := f.confirmRoom(id, 0)
	require.Equal(t, []string{peerA.Name}, nodes)

	f.stepAgent(cluster.ExchangeResult{Request: filterEffects[cluster.SendExchange](f)[0], Outcome: cluster.ProbeAlive})
	nodes, _ = f.confirmRoom(id, 0)
	require.Empty(t, nodes)
}
