package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
)

// planWithRegion is planFor with one remote region, west, that admits rooms up to half of its capacity.
func (p *clockedPlanner) planWithRegion(duration time.Duration, snapshot planner.Snapshot, peers ...planner.Node) (moves []planner.Move) {
	for range duration / time.Second {
		snapshot.RemoteRegions = []planner.RemoteRegion{{Name: "west", Peers: slices.Clone(peers), AdmittedShare: 0.5}}
		moves = p.planFor(time.Second, snapshot)
	}
	return moves
}

func buildDisplacedSnapshot(loads ...int64) planner.Snapshot {
	snapshot := buildSnapshot(0, loads, buildNode("standby", capacity/2))
	for index := range snapshot.Rooms {
		snapshot.Rooms[index].HomeRegion = "west"
	}
	return snapshot
}

func TestRoomsReturnAFewAtATimeOnceTheirRegionHasBeenHealthy(t *testing.T) {
	p, snapshot, west := newPlanner(), buildDisplacedSnapshot(slices.Repeat([]int64{100}, 20)...), buildNode("west-0", 0)
	west.IsHealthy = false
	require.Empty(t, p.planWithRegion(time.Second, snapshot, west))
	west.IsHealthy = true
	require.Empty(t, p.planWithRegion(9*time.Second, snapshot, west))
	moves := p.planWithRegion(time.Second, snapshot, west)
	require.Len(t, moves, 8)
	require.Equal(t, "return of room-0 to west-0", describeMoves(moves)[0])
}

func TestRoomsReturnOnlyAsFarAsTheirRegionAdmits(t *testing.T) {
	moves := newPlanner().planWithRegion(time.Second, buildDisplacedSnapshot(3000, 1000, 1000, 1000), buildNode("west-0", capacity/2-2000))
	require.Equal(t, []string{"return of room-1 to west-0", "return of room-2 to west-0"}, describeMoves(moves))
	require.EqualValues(t, capacity/2, moves[0].MaxTargetLoad)
}

func TestAnotherRegionGetsRoomsOnlyForAnOverloadThatTheOwnCannotRelieve(t *testing.T) {
	loads, west := slices.Repeat([]int64{1000}, 20), buildNode("west-0", 0)
	plan := func(excessLoad, standbyLoad int64) []string {
		return describeMoves(newPlanner().planWithRegion(6*time.Second, buildSnapshot(excessLoad, loads, buildNode("standby", standbyLoad)), west))
	}
	require.Empty(t, plan(0, 20_000))
	require.Equal(t, []string{"evacuation of room-0 to standby"}, plan(1000, 15_000))
	require.Equal(t, []string{"evacuation of room-0 to west-0"}, plan(1000, 23_000))
}
