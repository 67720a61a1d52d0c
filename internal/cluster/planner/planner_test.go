package planner_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/store"
)

const capacity = 24_000

func buildNode(id string, load int64) planner.Node {
	return planner.Node{ID: id, Load: load, Capacity: capacity, ConfiguredCapacity: capacity, IsHealthy: true}
}

// buildSnapshot returns a node whose rooms have loads, and the first of peers as their standby.
func buildSnapshot(excessLoad int64, loads []int64, peers ...planner.Node) planner.Snapshot {
	snapshot := planner.Snapshot{Self: buildNode("self", 0), Peers: peers, ExcessLoad: excessLoad, IsCurrent: true}
	for index, load := range loads {
		snapshot.Rooms = append(snapshot.Rooms, planner.Room{Name: fmt.Sprint("room-", index), Load: load, ParticipantCount: 10, StandbyID: peers[0].ID})
		snapshot.Self.Load += load
	}
	snapshot.PublishedSelf = snapshot.Self
	return snapshot
}

// planAt plans in a round in which the pairs are not rotated.
func planAt(p *planner.Planner, now time.Duration, snapshot planner.Snapshot) []planner.Move {
	snapshot.Rooms, snapshot.Peers = slices.Clone(snapshot.Rooms), slices.Clone(snapshot.Peers)
	return p.PlanMoves(time.Unix(1_800_000_000, 0).Add(now), now, snapshot)
}

func planOnce(snapshot planner.Snapshot) []planner.Move { return planAt(planner.New(), 0, snapshot) }

func TestOverloadedNodeMovesOnlyItsExcessToItsStandby(t *testing.T) {
	snapshot := buildSnapshot(1000, []int64{5000, 700, 300, 200, 4000}, buildNode("standby", 8000), buildNode("other", 7000))
	snapshot.Rooms[1].PrefersToStay = true
	require.Equal(t, []planner.Move{
		{Room: "room-1", TargetID: "standby", Reason: store.ClaimEvacuation}, {Room: "room-2", TargetID: "standby", Reason: store.ClaimEvacuation},
	}, planOnce(snapshot))
}

func TestOverloadedNodeMovesAFewRoomsAtATime(t *testing.T) {
	p, snapshot := planner.New(), buildSnapshot(5000, slices.Repeat([]int64{100}, 100), buildNode("standby", 0))
	p.PostponeRebalancing(time.Hour)
	require.Len(t, planAt(p, 0, snapshot), 8)
	require.Empty(t, planAt(p, 800*time.Millisecond, snapshot))
	for index := range 5 {
		snapshot.Rooms[index].IsMoving = true
	}
	require.Len(t, planAt(p, time.Second, snapshot), 3)
}

func TestOverloadedNodeKeepsRoomsThatHaveMovedOrFitNowhere(t *testing.T) {
	unhealthy, full := buildNode("unhealthy", 0), buildNode("full", 6000)
	unhealthy.IsHealthy, full.Capacity = false, 6700
	require.Empty(t, planOnce(buildSnapshot(1000, []int64{100, 100, 4000, 4000}, unhealthy, full)))

	snapshot := buildSnapshot(100, []int64{100}, buildNode("standby", 0))
	snapshot.Rooms[0].HasMoved = true
	require.Empty(t, planOnce(snapshot))
}

func TestRoomThatIsTooLargeForAnyNodeStaysAndTakesNoOtherAlong(t *testing.T) {
	require.Empty(t, planOnce(buildSnapshot(3000, []int64{13_000, 200, 200}, buildNode("standby", 0))))

	larger := buildNode("larger", 0)
	larger.Capacity, larger.ConfiguredCapacity = 2*capacity, 2*capacity
	require.Len(t, planOnce(buildSnapshot(3000, []int64{13_000}, buildNode("standby", 0), larger)), 1)
}

func TestOverloadedNodeSpreadsItsRoomsOverTheEmptyNodes(t *testing.T) {
	var peers []planner.Node
	for index := range 59 {
		peers = append(peers, buildNode(fmt.Sprint(index), int64(min(index%3, 1))*12_000+100))
	}
	slices.Reverse(peers)
	moves, targets := planOnce(buildSnapshot(3000, slices.Repeat([]int64{120}, 100), peers...)), map[string]bool{}
	for _, move := range moves {
		require.Equal(t, store.ClaimRebalance, move.Reason)
		require.Less(t, peers[slices.IndexFunc(peers, func(node planner.Node) bool { return node.ID == move.TargetID })].Load, int64(1000))
		targets[move.TargetID] = true
	}
	require.GreaterOrEqual(t, len(targets), 6)
}

func TestLowerMeasuredCapacityCausesNoRebalancingButLimitsIt(t *testing.T) {
	snapshot := buildSnapshot(0, slices.Repeat([]int64{100}, 100), buildNode("peer", 10_000))
	snapshot.PublishedSelf.Capacity = 12_000
	require.Empty(t, planOnce(snapshot))

	snapshot.Peers[0].Load, snapshot.Peers[0].Capacity = 5000, 7000
	require.Len(t, planOnce(snapshot), 12)
}

func TestNodeThatKeepsStallingHandsAllRoomsToTheirHealthyStandbys(t *testing.T) {
	snapshot := buildSnapshot(0, slices.Repeat([]int64{100}, 20), buildNode("standby", 2000))
	snapshot.KeepsStalling, snapshot.Rooms[0].HasMoved, snapshot.Rooms[1].StandbyID = true, true, ""
	require.Len(t, planOnce(snapshot), 19)
	snapshot.Peers[0].IsHealthy = false
	require.Empty(t, planOnce(snapshot))
}

func TestOverloadOfMostNodesMovesRoomsOnlyToNearlyEmptyOnes(t *testing.T) {
	overloaded := buildNode("overloaded", 12_000)
	overloaded.IsHealthy = false
	snapshot := buildSnapshot(1000, slices.Repeat([]int64{120}, 100), buildNode("standby", 10_000), overloaded, overloaded)
	require.Empty(t, planOnce(snapshot))
	snapshot.Peers[0].Load = 1000
	require.NotEmpty(t, planOnce(snapshot))
}

// buildPeers returns 60 peers with load. The first limitedCount have shed media, and have learned that load as their capacity.
func buildPeers(load int64, limitedCount int) (peers []planner.Node) {
	for index := range 60 {
		if peers = append(peers, buildNode(fmt.Sprint(index), load)); index < limitedCount {
			peers[index].Capacity = load
		}
	}
	return peers
}

func TestCommonOverloadMovesNothingToNodesThatHaveNotMetTheirLimit(t *testing.T) {
	for name, snapshot := range map[string]planner.Snapshot{
		"relief":      buildSnapshot(3000, slices.Repeat([]int64{100}, 100), buildPeers(10_000, 0)...),
		"rebalancing": buildSnapshot(0, slices.Repeat([]int64{100}, 115), buildPeers(10_000, 0)...),
	} {
		snapshot.Peers = buildPeers(10_000, 11)
		require.NotEmpty(t, planOnce(snapshot), name)
		snapshot.Peers = buildPeers(10_000, 12)
		require.Empty(t, planOnce(snapshot), name)
	}
}

func TestCommonOverloadStillFillsAReturnedZone(t *testing.T) {
	snapshot := buildSnapshot(3000, slices.Repeat([]int64{100}, 115), buildPeers(11_500, 40)...)
	for index := range snapshot.Peers {
		if node := &snapshot.Peers[index]; index < 40 {
			node.IsHealthy = false
		} else {
			node.Load = 7000
		}
	}
	require.Len(t, planOnce(snapshot), 8)
}

func TestTakeoverFromARunningOwnerNeedsABetterNode(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*planner.Takeover)
		expected bool
	}{
		"healthy node":                       {func(*planner.Takeover) {}, true},
		"unhealthy node":                     {func(t *planner.Takeover) { t.Self.IsHealthy = false }, false},
		"full node":                          {func(t *planner.Takeover) { t.Self.Load = capacity - 99 }, false},
		"common lateness":                    {func(t *planner.Takeover) { t.IsLatenessCommon = true }, false},
		"small room of an overloaded node":   {func(t *planner.Takeover) { t.IsOwnerOverloaded = true }, true},
		"large room of an overloaded node":   {func(t *planner.Takeover) { t.IsOwnerOverloaded, t.Load = true, capacity/2+1 }, false},
		"unknown room of an overloaded node": {func(t *planner.Takeover) { t.IsOwnerOverloaded, t.IsMeasured = true, false }, false},
	} {
		takeover := planner.Takeover{Room: "algebra", Load: 100, IsMeasured: true, Self: buildNode("self", 0)}
		test.change(&takeover)
		require.Equal(t, test.expected, planner.New().TryTakeover(0, takeover), name)
	}
}

func TestInheritedRoomsFillAnEmptyNodeOnlyIfTheOthersArePinned(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		snapshot := buildSnapshot(0, slices.Repeat([]int64{100}, 90), buildNode("returned", 0))
		for index := range snapshot.Rooms {
			snapshot.Rooms[index].HasMoved, snapshot.Rooms[index].PrefersToStay = index < 30, index >= 30 && isPinned
		}
		moves := planOnce(snapshot)
		require.NotEmpty(t, moves)
		for _, move := range moves {
			index := slices.IndexFunc(snapshot.Rooms, func(room planner.Room) bool { return room.Name == move.Room })
			require.Equal(t, isPinned, snapshot.Rooms[index].HasMoved)
		}
	}
}
