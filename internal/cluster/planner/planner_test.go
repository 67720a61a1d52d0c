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
	return planner.Node{ID: id, URL: id, Load: load, Capacity: capacity, ConfiguredCapacity: capacity, IsHealthy: true}
}

// buildSnapshot returns a node whose rooms have loads, and the first of peers as their standby.
func buildSnapshot(excessLoad int64, loads []int64, peers ...planner.Node) planner.Snapshot {
	snapshot := planner.Snapshot{Self: buildNode("self", 0), Peers: peers, ExcessLoad: excessLoad, IsCurrent: true}
	for index, load := range loads {
		snapshot.Rooms = append(snapshot.Rooms, planner.Room{Name: fmt.Sprint("room-", index), Load: load, ParticipantCount: 10, StandbyID: peers[0].ID})
		snapshot.Self.Load += load
	}
	return snapshot
}

// clockedPlanner makes one plan a second.
type clockedPlanner struct {
	*planner.Planner
	now time.Duration
}

func newPlanner() *clockedPlanner { return &clockedPlanner{Planner: planner.New(), now: time.Hour} }

// planFor returns the moves of the last plan.
func (p *clockedPlanner) planFor(duration time.Duration, snapshot planner.Snapshot) (moves []planner.Move) {
	for range duration / time.Second {
		current := snapshot
		current.Rooms, current.Peers = slices.Clone(snapshot.Rooms), slices.Clone(snapshot.Peers)
		p.now += time.Second
		moves = p.PlanMoves(p.now, current)
	}
	return moves
}

// planOnce returns the moves after snapshot has lasted.
func planOnce(snapshot planner.Snapshot) []planner.Move {
	return newPlanner().planFor(6*time.Second, snapshot)
}

func describeMoves(moves []planner.Move) (descriptions []string) {
	for _, move := range moves {
		descriptions = append(descriptions, fmt.Sprint(move.Reason, " of ", move.Room, " to ", move.TargetID))
	}
	return descriptions
}

func TestOverloadedNodeMovesOnlyItsExcessToItsStandby(t *testing.T) {
	snapshot := buildSnapshot(1000, []int64{5000, 700, 300, 200, 4000}, buildNode("standby", 8000), buildNode("other", 7000))
	snapshot.Rooms[1].IsPinned = true
	require.Equal(t, []string{"evacuation of room-1 to standby", "evacuation of room-2 to standby"}, describeMoves(planOnce(snapshot)))
}

func TestOverloadedNodeMovesAFewRoomsAtATime(t *testing.T) {
	p, snapshot := newPlanner(), buildSnapshot(5000, slices.Repeat([]int64{100}, 100), buildNode("standby", 0))
	require.Len(t, p.planFor(6*time.Second, snapshot), 8)
	for index := range 5 {
		snapshot.Rooms[index].IsMoving = true
	}
	require.Len(t, p.planFor(time.Second, snapshot), 3)
}

func TestBriefOverloadsMoveNothing(t *testing.T) {
	p, snapshot := newPlanner(), buildSnapshot(0, slices.Repeat([]int64{100}, 100), buildNode("standby", 10_000))
	for range 5 {
		snapshot.ExcessLoad = 3000
		require.Empty(t, p.planFor(5*time.Second, snapshot))
		snapshot.ExcessLoad = 0
		p.planFor(5*time.Second, snapshot)
	}
	snapshot.ExcessLoad = 3000
	require.NotEmpty(t, p.planFor(6*time.Second, snapshot))
}

func TestRecentlyOverloadedNodeIsNoTarget(t *testing.T) {
	p, snapshot := newPlanner(), buildSnapshot(3000, slices.Repeat([]int64{100}, 100), buildNode("standby", 0))
	snapshot.Peers[0].IsHealthy = false
	p.planFor(time.Second, snapshot)
	snapshot.Peers[0].IsHealthy = true
	require.Empty(t, p.planFor(29*time.Second, snapshot))
	require.NotEmpty(t, p.planFor(time.Second, snapshot))
}

func TestRoomThatHasMovedForLoadIsTheLastToMoveAgain(t *testing.T) {
	for _, excessLoad := range []int64{0, 1000} {
		snapshot := buildSnapshot(excessLoad, []int64{1000, 900, 900}, buildNode("standby", 800))
		snapshot.Rooms[0].Arrival = planner.Arrival{Reason: store.ClaimRebalance, At: time.Hour - 5*time.Minute}
		require.Equal(t, "room-1", planOnce(snapshot)[0].Room)
	}
}

func TestSourcesShareTheBudget(t *testing.T) {
	snapshot := buildSnapshot(0, slices.Repeat([]int64{400}, 50), buildPeers(0, 0)...)
	for index := range 15 {
		snapshot.Peers[index].Load = 15_000
	}
	require.Len(t, planOnce(snapshot), 2, "16 sources have 32 tokens")
}

func TestOverloadedNodeKeepsRoomsThatHaveMovedOrFitNowhere(t *testing.T) {
	unhealthy, full := buildNode("unhealthy", 0), buildNode("full", 6000)
	unhealthy.IsHealthy, full.Capacity = false, 6700
	require.Empty(t, planOnce(buildSnapshot(1000, []int64{100, 100, 4000, 4000}, unhealthy, full)))

	snapshot := buildSnapshot(100, []int64{100}, buildNode("standby", 0))
	snapshot.Rooms[0].Arrival = planner.Arrival{Reason: store.ClaimCrash, At: time.Hour}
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
	p, targets := newPlanner(), map[string]bool{}
	p.ResizeBudget(0, 60, 400)
	moves := p.planFor(6*time.Second, buildSnapshot(3000, slices.Repeat([]int64{120}, 100), peers...))
	for _, move := range moves {
		require.Less(t, peers[slices.IndexFunc(peers, func(node planner.Node) bool { return node.ID == move.TargetID })].Load, int64(1000))
		targets[move.TargetID] = true
	}
	require.GreaterOrEqual(t, len(targets), 6)
}

func TestLowerMeasuredCapacityCausesNoRebalancingButLimitsIt(t *testing.T) {
	snapshot := buildSnapshot(0, slices.Repeat([]int64{100}, 100), buildNode("peer", 10_000))
	snapshot.Self.Capacity = 12_000
	require.Empty(t, planOnce(snapshot))

	snapshot.Peers[0].Load, snapshot.Peers[0].Capacity = 5000, 7000
	require.Len(t, planOnce(snapshot), 13)
}

func TestNodeThatKeepsStallingHandsAllRoomsToTheirHealthyStandbys(t *testing.T) {
	snapshot := buildSnapshot(0, slices.Repeat([]int64{100}, 20), buildNode("standby", 2000))
	snapshot.KeepsStalling, snapshot.Rooms[1].StandbyID = true, ""
	snapshot.Rooms[0].Arrival = planner.Arrival{Reason: store.ClaimCrash, At: time.Hour}
	require.Len(t, planOnce(snapshot), 19)
	snapshot.Peers[0].IsHealthy = false
	require.Empty(t, planOnce(snapshot))
}

func TestOverloadOfMostNodesMovesRoomsOnlyToNearlyEmptyOnes(t *testing.T) {
	first, second := buildNode("first", 12_000), buildNode("second", 12_000)
	first.IsHealthy, second.IsHealthy = false, false
	snapshot := buildSnapshot(1000, slices.Repeat([]int64{120}, 100), buildNode("standby", 10_000), first, second)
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
		"rebalancing": buildSnapshot(0, slices.Repeat([]int64{500}, 23), buildPeers(10_000, 0)...),
	} {
		snapshot.Peers = buildPeers(10_000, 6)
		require.NotEmpty(t, planOnce(snapshot), name)
		snapshot.Peers = buildPeers(10_000, 7)
		require.Empty(t, planOnce(snapshot), name)
	}
}

func TestCommonOverloadStillFillsANewZone(t *testing.T) {
	snapshot := buildSnapshot(3000, slices.Repeat([]int64{100}, 115), buildPeers(11_500, 40)...)
	for index := range snapshot.Peers {
		if node := &snapshot.Peers[index]; index < 40 {
			node.IsHealthy = false
		} else {
			node.Load = 7000
		}
	}
	require.Len(t, planOnce(snapshot), 2, "the sources share the budget")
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

func TestOnlyDisplacedRoomsFillARecoveredNode(t *testing.T) {
	for reason, expectedCount := range map[store.ClaimReason]int{store.ClaimSuspected: 45, store.ClaimHandover: 45, store.ClaimEvacuation: 0} {
		p, snapshot := newPlanner(), buildSnapshot(0, slices.Repeat([]int64{100}, 145), buildNode("other", 14_000), buildNode("recovered", 0))
		for index := range 45 {
			snapshot.Rooms[100+index].Arrival = planner.Arrival{Reason: reason, PreviousURL: "recovered", At: p.now}
		}
		snapshot.Peers[1].IsHealthy = false
		require.Empty(t, p.planFor(10*time.Second, snapshot))
		snapshot.Peers[1].IsHealthy = true
		moves := p.planFor(time.Second, snapshot)
		require.Len(t, moves, expectedCount, reason)
		for _, move := range moves {
			require.Regexp(t, `^return of room-1\d\d to recovered$`, describeMoves([]planner.Move{move})[0])
		}
	}
}

func TestRoomThatAnOperatorHasMovedDoesNotReturn(t *testing.T) {
	snapshot := buildSnapshot(0, []int64{1000, 1000}, buildNode("previous", 0))
	snapshot.Rooms[0].Arrival = planner.Arrival{Reason: store.ClaimHandover, PreviousURL: "previous", At: time.Hour}
	require.Equal(t, []string{"rebalance of room-1 to previous"}, describeMoves(planOnce(snapshot)))
}

func TestTargetLimitsTheLoadAndTheHandshakesOfAllSources(t *testing.T) {
	buildOffers := func(source string, load int64, handshakeCount int) (offers []planner.Offer) {
		for index := range 20 {
			offers = append(offers, planner.Offer{Room: fmt.Sprint(source, index), Load: load, HandshakeCount: handshakeCount, MaxTargetLoad: 10_000})
		}
		return offers
	}
	p, self := planner.New(), buildNode("self", 1000)
	require.Len(t, p.AcceptOffers(0, self, buildOffers("a", 100, 40)), 10)
	require.Len(t, p.AcceptOffers(0, self, buildOffers("a", 100, 40)), 10, "a repeated offer counts once")
	require.Empty(t, p.AcceptOffers(0, self, buildOffers("b", 100, 40)))
	p.ReleaseReservation("a0")
	require.Len(t, p.AcceptOffers(0, self, buildOffers("b", 100, 40)), 1)
	require.Len(t, p.AcceptOffers(0, self, buildOffers("c", 1000, 0)), 8)
	require.Len(t, p.AcceptOffers(planner.MoveTimeout, self, buildOffers("d", 1000, 40)), 9)
	self.IsHealthy = false
	require.Empty(t, p.AcceptOffers(time.Hour, self, buildOffers("e", 100, 0)))
}
