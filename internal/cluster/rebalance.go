package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// rebalanceInterval lets a round's handovers finish and show in the node records before the next.
	rebalanceInterval = 4 * time.Second
	maxMovesPerRound  = 4
	// rebalanceDelay follows a change of the node set or a gap in the node's own renewals. It outlasts a
	// takeover and one step of a rolling restart.
	rebalanceDelay = 15 * time.Second
	// roomMoveInterval is the least time from a room's move, or an attempt, until it is rebalanced.
	roomMoveInterval = 30 * time.Second
	// Two nodes rebalance if the source is above highUtilizationRatio times the mean utilization, or the
	// target below lowUtilizationRatio times it.
	highUtilizationRatio = 1.2
	lowUtilizationRatio  = 0.6
	// maxOvershoot limits a room to this multiple of the load that would equalize the two nodes. A move
	// thus always reduces their difference, so no room moves back.
	maxOvershoot = 1.5
)

// rebalanceRooms runs once per round. Rounds follow the wall clock, so that all nodes decide on nearly
// the same records. Clock skew can only make two sources choose the same target.
func (a *Agent) rebalanceRooms() {
	round := a.now.UnixNano() / int64(rebalanceInterval)
	if round == a.rebalanceRound {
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

func (a *Agent) canRebalance() bool {
	isStable := a.getLapseRevision(leaseTimeout) != 0 && a.uptime-max(a.lease.stableSince, a.nodesChangedAt) >= rebalanceDelay
	return isStable && len(a.leases.lapsedNodes) == 0 && len(a.moves) == 0 && !a.draining && a.canTakeRooms(a.self.Incarnation)
}

// canRebalanceRoom skips a room with a reconnecting participant, who would lose its transport and whose
// resume window would start again.
func (a *Agent) canRebalanceRoom(running *runningRoom) bool {
	return running.load > 0 && running.size.ReconnectingCount == 0 && !running.pinned && a.uptime >= running.movableAt
}

// findRebalanceTarget returns this node's target in round, or nil. Every node computes the same pairs
// from the published records, the nth busiest node with the nth idlest, so a target has one source.
// Odd rounds rotate the pairs, because a source's rooms may be pinned or too large for its target.
func (a *Agent) findRebalanceTarget(round int64, meanUtilization float64) *nodeEntry {
	var sources, targets []*nodeEntry
	for _, node := range append(slices.Clip(a.peers), a.directory.nodes[a.self.Incarnation]) {
		if node.getUtilization(node.Load) > meanUtilization {
			sources = append(sources, node)
		} else if hasSpareCapacity(node) {
			targets = append(targets, node)
		}
	}
	sortByUtilization(sources)
	slices.Reverse(sources)
	sortByUtilization(targets)
	index := slices.IndexFunc(sources, a.isSelf)
	if index >= 0 && round%2 == 1 {
		index = int((int64(index) + round/2) % int64(max(len(sources), len(targets))))
	}
	if index < 0 || index >= len(targets) {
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
	return sourceRatio > 1 && targetRatio < 1 && (sourceRatio > highUtilizationRatio || targetRatio < lowUtilizationRatio)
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
		if len(a.moves) < maxMovesPerRound && pair.isImbalanced() && fits(running) {
			a.startMove(running, pair.target.Node, store.ClaimRebalance)
			pair.source.Load -= running.load
			pair.target.Load += running.load
		}
	}
}
