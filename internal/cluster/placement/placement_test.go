package placement_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const capacity = 1000

var roundTrips = map[string]time.Duration{"near": 60 * time.Millisecond, "far": 150 * time.Millisecond}

// buildCluster returns the view of own-0 on three nodes in each of the regions own, near and far. changeNode adjusts each.
func buildCluster(changeNode func(*placement.Node)) placement.Cluster {
	c := placement.Cluster{Self: "own-0", Regions: placement.NewRegions("own")}
	for _, region := range []string{"own", "near", "far"} {
		for index := range 3 {
			name := fmt.Sprint(region, "-", index)
			record := &store.NodeRecord{Node: store.Node{Node: protocol.Node{Name: name, Incarnation: name, URL: name}}, Region: region, Capacity: capacity}
			node := placement.Node{NodeRecord: record, IsActive: true, HasCurrentLease: true, IsHeard: true, RoundTrip: roundTrips[region]}
			changeNode(&node)
			c.Nodes = append(c.Nodes, node)
		}
	}
	c.Regions.Update(slices.Values(c.Nodes))
	return c
}

func setLoads(loads map[string]int64) func(*placement.Node) {
	return func(node *placement.Node) { node.Load = loads[node.Region] }
}

func getRegion(nodeName string) string {
	region, _, _ := strings.Cut(nodeName, "-")
	return region
}

func TestNewRoomStartsInItsRegionOrElseInTheNearestThatAdmitsIt(t *testing.T) {
	// Two thirds of a region's capacity remain without one of its nodes.
	const full = 667
	loseFar := func(node *placement.Node) {
		if node.Region == "far" {
			node.IsHeard, node.IsSuspected = false, node.Name == "far-0"
		}
	}
	for name, test := range map[string]struct {
		request    placement.Request
		changeNode func(*placement.Node)
		expected   string
	}{
		"no claim":           {placement.Request{}, setLoads(map[string]int64{"own": full - 1}), "own"},
		"region claim":       {placement.Request{Region: "far"}, setLoads(map[string]int64{"far": full - 1}), "far"},
		"node claim":         {placement.Request{Region: "far", Node: "near-1"}, setLoads(nil), "near"},
		"unknown region":     {placement.Request{Region: "unknown"}, setLoads(nil), "own"},
		"lost region":        {placement.Request{Region: "far"}, loseFar, "own"},
		"full region":        {placement.Request{}, setLoads(map[string]int64{"own": full}), "near"},
		"two full regions":   {placement.Request{}, setLoads(map[string]int64{"own": full, "near": full}), "far"},
		"redirected to here": {placement.Request{Region: "far", IsRedirected: true}, setLoads(nil), "own"},
	} {
		for index := range 20 {
			test.request.Room = fmt.Sprint("room-", index)
			node, err := buildCluster(test.changeNode).PlaceRoom(test.request)
			require.Nil(t, err, name)
			require.Equal(t, test.expected, getRegion(node.Name), name)
		}
	}
	_, err := buildCluster(setLoads(map[string]int64{"own": full, "near": full, "far": full})).PlaceRoom(placement.Request{Region: "far"})
	require.Equal(t, protocol.CodeNoCapacity, err.Code)
	require.Contains(t, err.Message, "region far has no capacity")
}

func TestNodeWithoutARegionTakesTheRoomsOfEveryRegion(t *testing.T) {
	c := buildCluster(func(node *placement.Node) {
		if node.Load = 100; node.Name == "near-0" {
			node.Region, node.Load = "", 0
		}
	})
	for _, region := range []string{"own", "far"} {
		regions := map[string]bool{}
		for index := range 50 {
			node, _ := c.PlaceRoom(placement.Request{Room: fmt.Sprint("room-", index), Region: region})
			regions[getRegion(node.Name)] = true
		}
		require.Equal(t, map[string]bool{region: true, "near": true}, regions)
	}
}

// sumRecoveryShares returns the part of the weights that each region has.
func sumRecoveryShares(c placement.Cluster) map[string]float64 {
	targets, total, shares := c.Regions.WeighRecoveryTargets(c.Nodes[3:]), 0.0, map[string]float64{"near": 0, "far": 0}
	for _, target := range targets {
		total += target.Weight
	}
	for _, target := range targets {
		shares[getRegion(target.URL)] += target.Weight / total
	}
	return shares
}

func TestRecoveryFillsTheNearestRegionFirst(t *testing.T) {
	for _, test := range []struct{ own, near, far, nearShare float64 }{
		{own: 300, near: 300, far: 0, nearShare: 1},
		{own: 400, near: 700, far: 0, nearShare: 0.25},
		{own: 600, near: 900, far: 900, nearShare: 0.5},
	} {
		shares := sumRecoveryShares(buildCluster(setLoads(map[string]int64{"own": int64(test.own), "near": int64(test.near), "far": int64(test.far)})))
		require.InDelta(t, test.nearShare, shares["near"], 0.001, "%+v", test)
	}
}

func TestEquallyNearRegionsShareTheRecoveryByTheirSpareCapacity(t *testing.T) {
	shares := sumRecoveryShares(buildCluster(func(node *placement.Node) {
		node.RoundTrip, node.Load = min(node.RoundTrip, 90*time.Millisecond), map[string]int64{"own": 100, "near": 600, "far": 200}[node.Region]
	}))
	require.InDeltaMapValues(t, map[string]float64{"near": 0.25, "far": 0.75}, shares, 0.001)
}

func TestRecoveryNodesGetTheirShareOfTheLoadAndThenKeepTheirRooms(t *testing.T) {
	targets := []placement.RecoveryTarget{{URL: "a", Weight: 1}, {URL: "b", Weight: 1}, {URL: "c", Weight: 2}}
	var rooms []placement.RecoveryRoom
	for _, load := range slices.Concat(slices.Repeat([]int64{1000}, 4), slices.Repeat([]int64{100}, 40)) {
		rooms = append(rooms, placement.RecoveryRoom{Load: load, URL: "a"})
	}
	placement.BalanceRecoveryURLs(rooms, targets)
	loads := map[string]int64{}
	for _, room := range rooms {
		loads[room.URL] += room.Load
	}
	require.InDeltaMapValues(t, map[string]int64{"a": 2000, "b": 2000, "c": 4000}, loads, 200)

	balanced := slices.Clone(rooms)
	placement.BalanceRecoveryURLs(rooms, targets)
	require.Equal(t, balanced, rooms)
	placement.BalanceRecoveryURLs(rooms, nil)
	require.Empty(t, rooms[0].URL)
}

func TestNewRoomsSelectRecoveryNodesByWeight(t *testing.T) {
	counts := map[string]int{}
	for index := range 4000 {
		counts[placement.SelectRecoveryURL(fmt.Sprint("room-", index), []placement.RecoveryTarget{{URL: "a", Weight: 1}, {URL: "b", Weight: 3}})]++
	}
	require.InDeltaMapValues(t, map[string]int{"a": 1000, "b": 3000}, counts, 100)
}
