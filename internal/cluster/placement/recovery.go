package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A room's recovery node is the node of another region at which its clients resume if both of its replicas fail. It holds
// nothing of the room. It is one of the owner's partners, so it notices the loss itself, and because every node is
// the partner of equally many others, the rooms of a lost region spread evenly.
const (
	// Regions are equally near if their round trips differ by less than this. A measurement includes up to two heartbeat intervals.
	roundTripTolerance = 40 * time.Millisecond
	// recoveryFillShare is the part of a region's capacity up to which it takes the rooms of a lost one before a farther region does.
	recoveryFillShare = 0.8
	// recoveryTolerance is the multiple of its quota up to which a node stays the recovery node of its rooms.
	recoveryTolerance = 1.1
)

// RecoveryTarget is a possible recovery node.
type RecoveryTarget struct {
	URL string
	// Weight is positive, and proportional to the load that it should take.
	Weight float64
}

// WeighRecoveryTargets returns the targets among partners, which are the deciding node's in other regions.
func (r *Regions) WeighRecoveryTargets(partners []Node) (targets []RecoveryTarget) {
	partners = Prefer(partners, Node.isResponsive, func(node Node) bool { return !node.Stalling && !node.Overloaded })
	partnerCounts := map[string]int{}
	for _, node := range partners {
		partnerCounts[node.Region]++
	}
	regions := slices.DeleteFunc(r.ListNearest(), func(region Region) bool { return partnerCounts[region.Name] == 0 })
	shares := divideLoad(float64(max(r.Get(r.own).Load, 1)), regions)
	for _, node := range partners {
		if share := shares[node.Region]; share > 0 {
			targets = append(targets, RecoveryTarget{URL: node.URL, Weight: share / float64(partnerCounts[node.Region])})
		}
	}
	return targets
}

// divideLoad returns the part of load for each of regions, which start with the nearest. It fills them in that order, in proportion to their spare
// capacity. What fits nowhere is divided in proportion to the capacities.
func divideLoad(load float64, regions []Region) map[string]float64 {
	shares := map[string]float64{}
	addShares := func(group []Region, getWeight func(Region) float64, isLimited bool) {
		totalWeight := 0.0
		for _, region := range group {
			totalWeight += getWeight(region)
		}
		taken := load
		if isLimited {
			taken = min(load, totalWeight)
		}
		for _, region := range group {
			shares[region.Name] += taken * getWeight(region) / max(totalWeight, 1)
		}
		load -= taken
	}
	getSpareCapacity := func(region Region) float64 {
		return max(recoveryFillShare*float64(region.Capacity)-float64(region.Load), 0)
	}
	for remaining := regions; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].RoundTrip-remaining[0].RoundTrip < roundTripTolerance {
			count++
		}
		addShares(remaining[:count], getSpareCapacity, true)
		remaining = remaining[count:]
	}
	addShares(regions, func(region Region) float64 { return float64(max(region.Capacity, 1)) }, false)
	return shares
}

// SelectRecoveryURL returns one of targets for a new room, with a probability in proportion to its weight, or "" if there is none.
func SelectRecoveryURL(room string, targets []RecoveryTarget) (url string) {
	lowestScore := math.Inf(1)
	for _, target := range targets {
		uniform := (float64(ComputeRank(Hash(room), Hash(target.URL))) + 1) / math.MaxUint64
		if score := -math.Log(uniform) / target.Weight; score < lowestScore {
			lowestScore, url = score, target.URL
		}
	}
	return url
}

// RecoveryRoom is a room of the deciding node, with the URL of its recovery node.
type RecoveryRoom struct {
	Load int64
	URL  string
}

// BalanceRecoveryURLs changes the URL of as few of rooms as it can, so that each of targets has about its weight's share of
// their load. rooms must be in descending order of load.
func BalanceRecoveryURLs(rooms []RecoveryRoom, targets []RecoveryTarget) {
	var totalLoad, totalWeight float64
	for _, target := range targets {
		totalWeight += target.Weight
	}
	for _, room := range rooms {
		totalLoad += float64(room.Load)
	}
	loads := make(map[string]int64, len(targets))
	for index, room := range rooms {
		getFill := func(target RecoveryTarget) float64 { return float64(loads[target.URL]+room.Load) / target.Weight }
		if rooms[index].URL = ""; len(targets) == 0 {
			continue
		}
		chosen := slices.MinFunc(targets, func(x, y RecoveryTarget) int { return cmp.Compare(getFill(x), getFill(y)) })
		current := slices.IndexFunc(targets, func(target RecoveryTarget) bool { return target.URL == room.URL })
		if current >= 0 && getFill(targets[current]) <= recoveryTolerance*max(getFill(chosen), totalLoad/totalWeight) {
			chosen = targets[current]
		}
		rooms[index].URL = chosen.URL
		loads[chosen.URL] += room.Load
	}
}
