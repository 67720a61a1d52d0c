package planner

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/budget"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// Two nodes rebalance if the source is above highUtilizationRatio times the mean utilization, or the
	// target below lowUtilizationRatio times it. The upper ratio leaves headroom for a failed node's rooms.
	highUtilizationRatio = 1.1
	lowUtilizationRatio  = 0.6
	// rebalancedStayDuration is the time after a room's move for load in which rebalancing leaves it alone.
	rebalancedStayDuration = 10 * time.Minute
)

// returnRooms offers each room to the node that it left, if that has just recovered from a failure or a restart, and lacks
// load. That restores a placement that was known to fit, and disturbs no room that the failure has spared.
// It removes those rooms from p.Rooms.
func (p *plan) returnRooms() {
	// An overload makes participants reconnect, so it must not wait for them.
	targets, isOverloaded := map[string]*Node{}, p.ExcessLoad > 0
	for index, node := range p.Peers {
		if !p.history.isSettled(p.now, node) && node.getLoadAt(p.meanUtilization)-node.Load >= SignificantLoad {
			targets[node.URL] = &p.Peers[index]
		}
	}
	p.Rooms = slices.DeleteFunc(p.Rooms, func(room Room) bool {
		target := targets[room.Arrival.PreviousURL]
		if target == nil || !room.Arrival.isDisplaced() || !p.history.hasRecoveredSince(*target, room.Arrival.At) || room.IsPinned || room.IsReconnecting && !isOverloaded {
			return false
		}
		return p.tryAddMove(room, target, store.ClaimReturn, func(target Node) int64 { return min(target.getUsableLoad(), p.getBalanceLimit(room, target)) })
	})
}

// isImbalanced reports whether this node should give load to any peer.
func (p *plan) isImbalanced() bool {
	return slices.ContainsFunc(p.Peers, func(node Node) bool {
		return p.shouldRebalanceTo(node) && p.computeEqualizingLoad(node) >= SignificantLoad
	})
}

func (p *plan) shouldRebalanceTo(target Node) bool {
	source, mean := p.Self.getUtilization(), p.meanUtilization
	return source > mean && target.getUtilization() < mean && (source > highUtilizationRatio*mean || target.getUtilization() < lowUtilizationRatio*mean)
}

// rebalanceRooms offers the largest rooms that reduce the imbalance.
func (p *plan) rebalanceRooms() {
	rooms := slices.DeleteFunc(p.Rooms, func(room Room) bool {
		// While a region fills again, its nodes are unequal for a moment.
		hasJustReturned := room.Arrival.Reason == store.ClaimReturn && p.now-room.Arrival.At < settleDuration
		return room.Load == 0 || hasJustReturned || !p.isSettled(room) || room.Arrival.wasRebalanced(p.now) || room.IsPinned || room.IsReconnecting
	})
	tokenCount := p.countTokens(budget.Load)
	previousCount, previousLoad := len(p.moves), p.Self.Load
	for _, room := range rooms {
		getMaxLoad := func(target Node) int64 { return min(p.getSpareLimit(target), p.getBalanceLimit(room, target)) }
		target := p.selectTarget(room, func(node Node) bool { return p.shouldRebalanceTo(node) && node.Load+room.Load <= getMaxLoad(node) })
		if tokenCount > 0 && p.tryAddMove(room, target, store.ClaimRebalance, getMaxLoad) {
			tokenCount--
		}
	}
	if previousLoad-p.Self.Load < SignificantLoad/2 {
		p.moves = p.moves[:previousCount]
	}
}

// getBalanceLimit returns the most load that target may have with room, so that it was below the mean before, and the
// room is at most maxOvershoot times the load whose move would give it this node's utilization.
func (p *plan) getBalanceLimit(room Room, target Node) int64 {
	shifted := float64(room.Load) / maxOvershoot
	equalLoad := (float64(p.Self.Load)-shifted)*float64(target.ConfiguredCapacity)/float64(max(p.Self.ConfiguredCapacity, 1)) - shifted
	return min(int64(equalLoad), target.getLoadAt(p.meanUtilization)) + room.Load
}

// computeEqualizingLoad returns the load whose move gives this node and target the same utilization.
func (p *plan) computeEqualizingLoad(target Node) int64 {
	return p.Self.Load - p.Self.getLoadAt(computeMeanUtilization(Snapshot{Self: p.Self, Peers: []Node{target}}))
}

// selectTarget returns one of the settled peers that match, or nil. That is the room's standby if it stays near the mean
// utilization, because the clients need no handshake there. Otherwise it is any node that is nearer to the lowest utilization
// than to the mean, so that not all sources choose the same one.
func (p *plan) selectTarget(room Room, matches func(Node) bool) *Node {
	var targets []*Node
	lowestUtilization := 0.0
	for index, node := range p.Peers {
		if !p.history.isSettled(p.now, node) || !matches(node) {
			continue
		}
		if node.ID == room.StandbyID && node.Load+room.Load <= max(node.getLoadAt(highUtilizationRatio*p.meanUtilization), SignificantLoad) {
			return &p.Peers[index]
		}
		if targets = append(targets, &p.Peers[index]); len(targets) == 1 || node.getUtilization() < lowestUtilization {
			lowestUtilization = node.getUtilization()
		}
	}
	if len(targets) == 0 {
		return nil
	}
	maxUtilization := max((lowestUtilization+p.meanUtilization)/2, lowestUtilization)
	targets = slices.DeleteFunc(targets, func(node *Node) bool { return node.getUtilization() > maxUtilization })
	return targets[crc32.ChecksumIEEE([]byte(room.Name))%uint32(len(targets))]
}
