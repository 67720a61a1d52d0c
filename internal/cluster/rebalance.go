package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/budget"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// rebalanceInterval lets a round's handovers finish and show in the node records before the next.
	rebalanceInterval = 4 * time.Second
	maxMovesPerRound  = 8
	// rebalanceDelay follows a change of the peers or an outage of the store. It outlasts a
	// takeover and the handshakes of the new standbys.
	rebalanceDelay = 3 * time.Second
	// drainRebalanceDelay follows the start of a peer's drain. It outlasts one step of a rolling restart,
	// whose next drain fills the restarted node anyway.
	drainRebalanceDelay = 20 * time.Second
	// roomMoveInterval is the least time from a room's move, or an attempt, until it is rebalanced.
	roomMoveInterval = 30 * time.Second
	// Two nodes rebalance if the source is above highUtilizationRatio times the mean utilization, or the
	// target below lowUtilizationRatio times it. The upper ratio leaves headroom for a failed node's rooms.
	highUtilizationRatio = 1.1
	lowUtilizationRatio  = 0.6
	// maxOvershoot limits a room to this multiple of the load that would equalize the two nodes. A move
	// thus always reduces their difference, so no room moves back.
	maxOvershoot = 1.5
)

// rebalanceRooms runs once per round. Rounds follow the wall clock, so that all nodes decide on nearly
// the same records. Clock skew can only make two sources choose the same target.
func (a *Agent) rebalanceRooms() {
	round := a.now.UnixNano() / int64(rebalanceInterval)
	// A full network link causes short gaps in the renewals, and only fewer rooms end them. They postpone a round, but do not skip it.
	if round == a.rebalanceRound || !a.isDirectoryCurrent() {
		return
	}
	a.rebalanceRound = round
	if !a.canRebalance() {
		return
	}
	nodes := a.listActiveNodes()
	load, capacity := sumLoadAndCapacity(nodes)
	meanUtilization := float64(load) / float64(capacity)
	if target := a.findRebalanceTarget(round, meanUtilization); target != nil {
		source := findNode(nodes, a.isSelf)
		a.moveExcessRooms(nodePair{source: *source, target: *target, meanUtilization: meanUtilization})
	}
}

// postponeRebalancing compares the current peers with previousPeers, whose entries have the current records.
func (a *Agent) postponeRebalancing(previousPeers []*nodeEntry) {
	if slices.ContainsFunc(previousPeers, func(node *nodeEntry) bool { return node.Draining }) {
		a.rebalanceAt = a.uptime + drainRebalanceDelay
	} else if !slices.Equal(previousPeers, a.peers) {
		a.rebalanceAt = max(a.rebalanceAt, a.uptime+rebalanceDelay)
	}
}

func (a *Agent) canRebalance() bool {
	return a.uptime >= max(a.rebalanceAt, a.storeOutageAt+rebalanceDelay) &&
		len(a.moves) == 0 && !a.drain.active && a.canTakeRooms(a.self.Incarnation)
}

// canRebalanceRoom skips a room with a reconnecting participant, who would lose its transport and whose
// resume window would start again.
func (a *Agent) canRebalanceRoom(running *runningRoom) bool {
	return running.load > 0 && running.size.ReconnectingCount == 0 && !running.pinned && a.uptime >= running.movableAt
}

// findRebalanceTarget returns this node's target in round, or nil. Every node computes the same pairs
// from the published records, the nth busiest node with the nth idlest, so a target has one source.
// Odd rounds rotate the first pairs, because a source's rooms may be pinned or too large for its target.
// Rotating all would give the busiest nodes targets near the mean, or none.
func (a *Agent) findRebalanceTarget(round int64, meanUtilization float64) *nodeEntry {
	var sources, targets []*nodeEntry
	outlierCount := 0
	for _, node := range append(slices.Clip(a.peers), a.directory.nodes[a.self.Incarnation]) {
		utilization := node.getUtilization(node.Load)
		if isOutlier(utilization / meanUtilization) {
			outlierCount++
		}
		if utilization > meanUtilization {
			sources = append(sources, node)
		} else if hasSpareCapacity(node) && isNotStalling(node) {
			targets = append(targets, node)
		}
	}
	sortByUtilization(sources)
	slices.Reverse(sources)
	sortByUtilization(targets)
	index := slices.IndexFunc(sources, a.isSelf)
	if rotatedCount := min(outlierCount+1, max(len(sources), len(targets))); round%2 == 1 && index >= 0 && index < rotatedCount {
		index = int((int64(index) + round/2) % int64(rotatedCount))
	}
	if index < 0 || index >= len(targets) || !a.leases.isCurrent(targets[index]) {
		return nil
	}
	return targets[index]
}

// nodePair has copies of two nodes, with the loads that they will have after the moves chosen so far.
type nodePair struct {
	source, target  nodeEntry
	meanUtilization float64
}

func (p *nodePair) isImbalanced() bool {
	sourceRatio := p.source.getUtilization(p.source.Load) / p.meanUtilization
	targetRatio := p.target.getUtilization(p.target.Load) / p.meanUtilization
	return sourceRatio > 1 && targetRatio < 1 && (isOutlier(sourceRatio) || isOutlier(targetRatio))
}

// isOutlier takes a node's utilization as a multiple of the mean.
func isOutlier(utilizationRatio float64) bool {
	return utilizationRatio > highUtilizationRatio || utilizationRatio < lowUtilizationRatio
}

// getEqualizingLoad returns the load whose move gives both nodes the same utilization.
func (p *nodePair) getEqualizingLoad() float64 {
	utilization := float64(p.source.Load+p.target.Load) / float64(p.source.Capacity+p.target.Capacity)
	return float64(p.source.Load) - utilization*float64(p.source.Capacity)
}

// moveExcessRooms takes the largest rooms first, which move the most load per affected participant.
func (a *Agent) moveExcessRooms(pair nodePair) {
	fits := func(running *runningRoom) bool {
		return float64(running.load) <= maxOvershoot*pair.getEqualizingLoad() && pair.target.Load+running.load <= pair.target.Capacity
	}
	rooms := a.listLargestRooms(func(running *runningRoom) bool { return a.canRebalanceRoom(running) && fits(running) })
	var movableLoad int64
	for _, running := range rooms {
		movableLoad += running.load
	}
	if min(float64(movableLoad), pair.getEqualizingLoad()) < significantLoad {
		return
	}
	for _, running := range rooms {
		move := budget.Move{Room: running.id.Name, Target: pair.target.Incarnation, IsDeferrable: true}
		if len(a.moves) < maxMovesPerRound && pair.isImbalanced() && fits(running) && a.budget.TryMove(a.uptime, move) {
			a.startMove(running, pair.target.Node, store.ClaimRebalance)
			pair.source.Load -= running.load
			pair.target.Load += running.load
		}
	}
}
