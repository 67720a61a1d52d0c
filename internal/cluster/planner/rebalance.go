package planner

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// rebalanceInterval lets a round's handovers finish and show in the node records before the next. Rounds follow the wall
	// clock, so that all nodes decide on nearly the same records. Clock skew can only make two sources choose the same target.
	rebalanceInterval = 4 * time.Second
	// A round moves one client per capacityPerClient of the target. Their handshakes take a tenth of its cores for a second.
	capacityPerClient = 60
	// Two nodes rebalance if the source is above highUtilizationRatio times the mean utilization, or the
	// target below lowUtilizationRatio times it. The upper ratio leaves headroom for a failed node's rooms.
	highUtilizationRatio = 1.1
	lowUtilizationRatio  = 0.6
)

// rebalanceRooms moves rooms to this node's target of round.
func (p *plan) rebalanceRooms(round int64) {
	meanUtilization := p.computeMeanUtilization()
	target := p.findRebalanceTarget(round, meanUtilization)
	if target == nil {
		return
	}
	fits := func(room Room) bool {
		return float64(room.Load) <= maxOvershoot*computeEqualizingLoad(p.Self, *target) && p.hasSpareCapacity(*target, room.Load)
	}
	// A node whose own rooms are pinned can fill a node that has returned only with the rooms that it has inherited.
	var stayingLoad int64
	for _, room := range p.Rooms {
		if room.PrefersToStay && !room.HasMoved {
			stayingLoad += room.Load
		}
	}
	mayMoveAgain := 2*stayingLoad > p.Self.Load && target.getUtilization() < lowUtilizationRatio*meanUtilization
	rooms := slices.DeleteFunc(p.Rooms, func(room Room) bool {
		return room.Load == 0 || room.HasMoved && !mayMoveAgain || room.WasTried || room.PrefersToStay || !fits(room)
	})
	var movableLoad int64
	for _, room := range rooms {
		movableLoad += room.Load
	}
	if min(float64(movableLoad), computeEqualizingLoad(p.Self, *target)) < SignificantLoad {
		return
	}
	remainingClientCount := int(target.Capacity / capacityPerClient)
	for _, room := range rooms {
		sourceRatio, targetRatio := p.Self.getUtilization()/meanUtilization, target.getUtilization()/meanUtilization
		isImbalanced := sourceRatio > 1 && targetRatio < 1 && (isOutlier(sourceRatio) || isOutlier(targetRatio))
		if remainingClientCount > 0 && isImbalanced && fits(room) && p.tryAddMove(room, target, store.ClaimRebalance) {
			remainingClientCount -= room.ParticipantCount
		}
	}
}

// findRebalanceTarget returns this node's target in round, or nil. Every node computes the same pairs
// from the published records, the nth busiest node with the nth idlest, so a target has one source.
// Odd rounds rotate the first pairs, because a source's rooms may be pinned or too large for its target.
// Rotating all would give the busiest nodes targets near the mean, or none.
func (p *plan) findRebalanceTarget(round int64, meanUtilization float64) *Node {
	var sources, targets []Node
	outlierCount := 0
	for _, node := range slices.SortedFunc(slices.Values(append(slices.Clip(p.Peers), p.PublishedSelf)), compareUtilization) {
		if isOutlier(node.getUtilization() / meanUtilization) {
			outlierCount++
		}
		if node.getUtilization() > meanUtilization {
			sources = append(sources, node)
		} else if node.canTake(SignificantLoad) {
			targets = append(targets, node)
		}
	}
	slices.Reverse(sources)
	index := slices.Index(sources, p.PublishedSelf)
	if rotatedCount := min(outlierCount+1, max(len(sources), len(targets))); round%2 == 1 && index >= 0 && index < rotatedCount {
		index = int((int64(index) + round/2) % int64(rotatedCount))
	}
	if index < 0 || index >= len(targets) {
		return nil
	}
	return p.findPeer(targets[index].ID)
}

// isOutlier takes a node's utilization as a multiple of the mean.
func isOutlier(utilizationRatio float64) bool {
	return utilizationRatio > highUtilizationRatio || utilizationRatio < lowUtilizationRatio
}

// computeEqualizingLoad returns the load whose move gives both nodes the same utilization.
func computeEqualizingLoad(source, target Node) float64 {
	utilization := float64(source.Load+target.Load) / float64(source.ConfiguredCapacity+target.ConfiguredCapacity)
	return float64(source.Load) - utilization*float64(source.ConfiguredCapacity)
}
