package planner

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/budget"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// maxReliefMoves limits the keyframes and handshakes that an overloaded node causes at a time.
	maxReliefMoves = 8
	// maxRoomShare of a node's capacity is the largest room that it takes from an overloaded one. A larger room may
	// itself be the cause of an overload, and would take that along.
	maxRoomShare = 0.5
)

// evacuateRooms hands all rooms to their standbys at once.
func (p *plan) evacuateRooms() {
	for _, room := range p.Rooms {
		p.tryAddMove(room, p.findAnyPeer(room.StandbyID), store.ClaimEvacuation, Node.getUsableLoad)
	}
}

// relieveNode moves some of ExcessLoad: the largest rooms that are not much larger than it, or else the smallest one.
// Rooms that have already moved for load come last.
func (p *plan) relieveNode() {
	if len(p.Rooms) == 0 {
		return
	}
	// No move of the other rooms would end an overload that one room causes alone.
	if largest := p.Rooms[0]; largest.Load >= max(p.Self.Load-p.ExcessLoad, SignificantLoad) && p.findReliefTarget(largest) == nil {
		return
	}
	var unmoved, moved []Room
	for _, room := range p.Rooms {
		switch {
		case room.Load == 0 || room.Arrival.isRecent(p.now):
		case room.Arrival.wasRebalanced(p.now):
			moved = append(moved, room)
		default:
			unmoved = append(unmoved, room)
		}
	}
	tokenCount := p.countTokens(budget.Fault)
	rooms := slices.Concat(unmoved, moved)
	for index, room := range rooms {
		if p.ExcessLoad <= 0 || p.movingCount >= maxReliefMoves || tokenCount == 0 {
			return
		}
		isTooLarge := float64(room.Load) > maxOvershoot*float64(p.ExcessLoad) && index < len(rooms)-1
		if !isTooLarge && (p.tryAddMove(room, p.findReliefTarget(room), store.ClaimEvacuation, p.getSpareLimit) || p.tryRelieveRemotely(room)) {
			tokenCount--
		}
	}
}

// findReliefTarget returns nil if room fits nowhere.
func (p *plan) findReliefTarget(room Room) *Node {
	return p.selectTarget(room, func(node Node) bool {
		return node.Load+room.Load <= p.getSpareLimit(node) && float64(room.Load) <= maxRoomShare*float64(node.Capacity)
	})
}
