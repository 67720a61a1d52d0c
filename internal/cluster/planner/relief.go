package planner

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// reliefInterval lets the node measure what the previous moves have changed.
	reliefInterval = time.Second
	// maxReliefMoves limits the keyframes and handshakes that an overloaded node causes at a time.
	maxReliefMoves = 8
	// maxRoomShare of a node's capacity is the largest room that it takes from an overloaded one. A larger room may
	// itself be the cause of an overload, and would take that along.
	maxRoomShare = 0.5
)

// evacuateRooms hands all rooms to their standbys at once.
func (p *plan) evacuateRooms() {
	for _, room := range p.Rooms {
		if standby := p.findPeer(room.StandbyID); standby != nil && standby.canTake(room.Load) {
			p.tryAddMove(room, standby, store.ClaimEvacuation)
		}
	}
}

// relieveNode moves some of ExcessLoad: the largest rooms that are not much larger than it, or else the smallest one.
func (p *plan) relieveNode() {
	if len(p.Rooms) == 0 {
		return
	}
	// No move of the other rooms would end an overload that one room causes alone.
	if largest := p.Rooms[0]; largest.Load >= max(p.Self.Load-p.ExcessLoad, SignificantLoad) && p.findReliefTarget(largest) == nil {
		return
	}
	rooms := slices.DeleteFunc(p.Rooms, func(room Room) bool { return room.HasMoved || room.Load == 0 })
	for index, room := range rooms {
		if p.ExcessLoad <= 0 || p.movingCount >= maxReliefMoves {
			return
		}
		if float64(room.Load) > maxOvershoot*float64(p.ExcessLoad) && index < len(rooms)-1 {
			continue
		}
		switch target := p.findReliefTarget(room); {
		case target == nil:
		case target.getUtilization() < lowUtilizationRatio*p.computeMeanUtilization():
			// Such a move cannot overload its target, so it needs no token of the cluster. A returning zone gets a third of all rooms.
			p.tryAddMove(room, target, store.ClaimRebalance)
		default:
			p.tryAddMove(room, target, store.ClaimEvacuation)
		}
	}
}

// findReliefTarget returns the room's standby if that stays near the mean utilization, because its clients need no handshake
// there. A fuller node may have a limit that it has not met yet. Otherwise it returns any of the nodes that are nearer to the
// lowest utilization than to the mean, so that overloaded nodes do not all choose the same one, or nil if the room fits nowhere.
func (p *plan) findReliefTarget(room Room) *Node {
	var targets []*Node
	meanUtilization, lowestUtilization := p.computeMeanUtilization(), math.Inf(1)
	for index := range p.Peers {
		node := &p.Peers[index]
		if !p.hasSpareCapacity(*node, room.Load) || float64(room.Load) > maxRoomShare*float64(node.Capacity) {
			continue
		}
		isBalanced := float64(node.Load+room.Load) <= max(highUtilizationRatio*meanUtilization*float64(node.ConfiguredCapacity), SignificantLoad)
		if node.ID == room.StandbyID && isBalanced {
			return node
		}
		targets, lowestUtilization = append(targets, node), min(lowestUtilization, node.getUtilization())
	}
	if len(targets) == 0 {
		return nil
	}
	maxUtilization := max((lowestUtilization+meanUtilization)/2, lowestUtilization)
	targets = slices.DeleteFunc(targets, func(node *Node) bool { return node.getUtilization() > maxUtilization })
	return targets[crc32.ChecksumIEEE([]byte(room.Name))%uint32(len(targets))]
}
