package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	rebalanceDelay      = 3 * time.Second
	drainRebalanceDelay = 20 * time.Second
	// An imbalance moves rooms after minCauseDuration, in a plan that follows within planInterval.
	minCauseDuration = 5 * time.Second
	planInterval     = time.Second
)

// takeHandoverCalls merges the calls to target, and forgets all effects.
func (f *fixture) takeHandoverCalls(target store.Node) (all cluster.Handover) {
	for _, send := range filterEffects[cluster.SendHandover](f) {
		if send.Target == target {
			all.Offers, all.Accepted = append(all.Offers, send.Handover.Offers...), append(all.Accepted, send.Handover.Accepted...)
		}
	}
	f.effects = nil
	return all
}

func TestRebalancingPreparesOnlyTheRoomsThatItsTargetAccepts(t *testing.T) {
	f := newFixture(t, peerA)
	f.putNode(store.NodeRecord{Node: peerA, ReadsReports: true})
	ids := f.createRooms(1000, 1000, 1000, 1000)
	f.advanceTime(minCauseDuration)
	require.Empty(t, f.takeHandoverCalls(peerA).Offers)

	f.advanceTime(planInterval)
	require.Len(t, f.takeHandoverCalls(peerA).Offers, 2)
	f.advanceTime(planInterval)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))
	offers := f.takeHandoverCalls(peerA).Offers
	require.Len(t, offers, 2, "an ignored offer is repeated")

	f.stepAgent(cluster.Handover{Sender: peerA.Incarnation, Accepted: offers[:1]})
	require.Equal(t, []replica.PrepareHandover{{Target: peerA, Optional: true}}, filterRoomInputs[replica.PrepareHandover](f))
	f.stepAgent(buildPrepared(ids[0], peerA))
	f.requireHandoverRequest(ids[0], peerA, store.ClaimRebalance)
}

func TestTargetAcceptsOnlyWhatFitsAndThenClaimsIt(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.createRooms(capacity*9/10 - 150)
	id := f.setOwner(peerA, store.ClaimCreate)
	offers := []planner.Offer{{Room: roomName, Load: 100, MaxTargetLoad: capacity}, {Room: "other", Load: 100, MaxTargetLoad: capacity}}
	f.stepAgent(cluster.Handover{Sender: peerA.Incarnation, Offers: offers[:1]})
	require.Equal(t, offers[:1], f.takeHandoverCalls(peerA).Accepted)
	f.stepAgent(cluster.Handover{Sender: peerB.Incarnation, Offers: offers[1:]})
	require.Empty(t, f.takeHandoverCalls(peerB).Accepted)

	// The clients have linked by now, so a refusal would cost more than the move.
	f.stepAgent(cluster.MediaOverload{Overloaded: true}, cluster.Handover{Rooms: []cluster.RoomID{id}, Reason: store.ClaimEvacuation})
	f.requireClaim(store.ClaimEvacuation)
}

func TestRoomReturnsToItsRestartedNode(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB, Load: 2000})
	f.createRooms(2000)
	f.becomeStandby(roomName, peerA)
	f.renewingPeers = []store.Node{peerB}
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
	id := cluster.RoomID{Name: roomName, Epoch: f.readOwnership().Epoch}
	f.setRoomLoad(id, 1000)
	f.advanceTime(time.Minute)
	require.Empty(t, f.countDrainTargets())

	restarted := peerA
	restarted.Incarnation = "peer-a-2"
	f.addPeer(restarted)
	f.advanceTime(rebalanceDelay + planInterval)
	require.Len(t, filterRoomInputs[replica.PrepareHandover](f), 1)
	f.stepAgent(buildPrepared(id, restarted))
	f.requireHandoverRequest(id, restarted, store.ClaimReturn)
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
			f.advanceTime(21 * time.Second) // beyond drainRebalanceDelay
			test.change(f, f.createRooms(2000, 2000))
			f.advanceTime(minCauseDuration + 2*planInterval)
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
			f.createRooms(2000, 2000)
			f.advanceTime(minCauseDuration - time.Second)
			test.change(f)
			f.advanceTime(test.expectedDelay - tick)
			require.Empty(t, f.countDrainTargets())
			f.advanceTime(2 * planInterval)
			require.NotEmpty(t, f.countDrainTargets())
		})
	}
}

func TestRebalancingIsNotBlockedByABusierNodeThatMovesNothing(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerB, Load: 5000})
	f.createRooms(2000, 2000)
	f.advanceTime(minCauseDuration + planInterval)
	require.Positive(t, f.countDrainTargets()[peerA.Name])
}

func TestBusiestNodeFindsATargetAmongNodesNearTheMean(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerA, Load: 2000})
	f.putNode(store.NodeRecord{Node: peerB, Load: 2000})
	for index := range 8 {
		peer := buildNode(fmt.Sprint("near-mean-", index))
		f.addPeer(peer)
		f.putNode(store.NodeRecord{Node: peer, Load: 3000})
	}
	f.createRooms(1000, 1000, 1000, 1000)
	f.advanceTime(minCauseDuration + planInterval)
	require.NotEmpty(t, f.countDrainTargets())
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
