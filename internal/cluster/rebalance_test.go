package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	rebalanceDelay      = 3 * time.Second
	drainRebalanceDelay = 20 * time.Second
	rebalanceInterval   = 4 * time.Second
)

func TestRebalancingStartsAfterADelayAtALimitedRate(t *testing.T) {
	f := newFixture(t)
	ids := f.createRooms(make([]int, 100)...)
	for _, id := range ids {
		f.setRoomSize(id, replica.Size{ParticipantCount: 64}) // A round moves 500 clients to a node of this capacity.
	}
	f.addPeer(peerA)
	f.advanceTime(rebalanceDelay - tick)
	require.Empty(t, f.countDrainTargets())

	f.advanceTime(rebalanceInterval)
	require.Equal(t, slices.Repeat([]replica.PrepareHandover{{Target: peerA, Optional: true}}, 8), filterRoomInputs[replica.PrepareHandover](f))
	f.stepAgent(buildPrepared(ids[0], peerA))
	f.requireHandoverRequest(ids[0], peerA, store.ClaimRebalance)
}

func TestRebalancingConditions(t *testing.T) {
	for name, test := range map[string]struct {
		change            func(*fixture, []cluster.RoomID)
		expectedMoveCount int
	}{
		"imbalance": {func(*fixture, []cluster.RoomID) {}, 1},
		"small imbalance": {change: func(f *fixture, ids []cluster.RoomID) {
			f.setRoomLoad(ids[0], 490)
			f.setRoomLoad(ids[1], 490)
		}},
		"one large room": {change: func(f *fixture, ids []cluster.RoomID) { f.setRoomLoad(ids[0], 100) }},
		"pinned rooms": {change: func(f *fixture, ids []cluster.RoomID) {
			f.sendJoin(ids[0].Name, localNode.Name)
			f.sendJoin(ids[1].Name, localNode.Name)
		}},
		"reconnecting participants": {change: func(f *fixture, ids []cluster.RoomID) {
			for _, id := range ids {
				f.setRoomSize(id, replica.Size{SubscriptionCount: 2000, ReconnectingCount: 1})
			}
		}},
		"equal utilization": {change: func(f *fixture, _ []cluster.RoomID) {
			f.putNode(store.NodeRecord{Node: peerA, Load: 1000, Capacity: capacity / 4})
		}},
		"overloaded target": {change: func(f *fixture, _ []cluster.RoomID) { f.putNode(store.NodeRecord{Node: peerA, Overloaded: true}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB)
			f.putNode(store.NodeRecord{Node: peerB, Draining: true})
			f.advanceTime(21 * time.Second) // to the start of a round after drainRebalanceDelay
			test.change(f, f.createRooms(2000, 2000))
			f.advanceTime(2*rebalanceInterval - time.Second)
			require.Len(t, filterRoomInputs[replica.PrepareHandover](f), test.expectedMoveCount)
		})
	}
}

func TestRebalancingIsPostponed(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*fixture)
		expectedDelay time.Duration
	}{
		"node failure": {func(f *fixture) {
			f.renewingPeers = []store.Node{peerA}
			f.stepAgent(cluster.NodeSuspected{Incarnation: peerB.Incarnation})
		}, rebalanceDelay},
		"store outage": {func(f *fixture) {
			f.renewalsFail = true
			f.advanceTime(4 * time.Second)
			f.renewalsFail = false
		}, rebalanceDelay},
		"drain and its end": {func(f *fixture) {
			f.putNode(store.NodeRecord{Node: peerB, Draining: true})
			f.putNode(store.NodeRecord{Node: peerB})
		}, drainRebalanceDelay},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB)
			f.advanceTime(2200 * time.Millisecond) // the next round is within rebalanceDelay
			f.createRooms(2000, 2000)
			test.change(f)
			f.advanceTime(test.expectedDelay - tick)
			require.Empty(t, f.countDrainTargets())
			f.advanceTime(rebalanceInterval)
			require.NotEmpty(t, f.countDrainTargets())
		})
	}
}

func TestRebalancingIsNotBlockedByABusierNodeThatMovesNothing(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB, Load: 5000})
	f.createRooms(2000, 2000)
	f.advanceTime(rebalanceDelay + 4*rebalanceInterval)
	require.Positive(t, f.countDrainTargets()[peerA.Name])
}

func TestBusiestNodeHasATargetInEveryRound(t *testing.T) {
	for roundCount := range 6 {
		f := newFixture(t, peerA, peerB)
		f.putNode(store.NodeRecord{Node: peerA, Load: 2000})
		f.putNode(store.NodeRecord{Node: peerB, Load: 2000})
		for index := range 8 {
			peer := buildNode(fmt.Sprint("near-mean-", index))
			f.addPeer(peer)
			f.putNode(store.NodeRecord{Node: peer, Load: 3000})
		}
		f.advanceTime(rebalanceDelay + time.Duration(roundCount)*rebalanceInterval)
		f.createRooms(1000, 1000, 1000, 1000)
		f.advanceTime(rebalanceInterval)
		require.NotEmpty(t, f.countDrainTargets(), "after %d rounds", roundCount)
	}
}

func TestNodeWithRepeatedRenewalGapsRebalances(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.createRooms(2000, 2000)
	for range 8 {
		f.renewalsFail = true
		f.advanceTime(700 * time.Millisecond)
		f.renewalsFail = false
		f.advanceTime(800 * time.Millisecond)
	}
	require.NotEmpty(t, f.countDrainTargets())
}
