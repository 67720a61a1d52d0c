package planner

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// regionReturnDelay is how long a node of a room's home region must have been healthy before it gets the room back. The
	// region's other nodes, and its store member, have then returned too.
	regionReturnDelay = 10 * time.Second
	// maxRegionReturns is the number of rooms that a node moves at a time for that.
	maxRegionReturns = 8
	// A room returns to any node whose utilization is within regionReturnSpread of the lowest, so that not all sources choose the same one.
	regionReturnSpread = 0.1
)

// RemoteRegion is another region. Its nodes get a room only if that is at home there, or fits nowhere in this region.
type RemoteRegion struct {
	Name  string
	Peers []Node
	// AdmittedShare is the part of its capacity that is not reserved for a failure.
	AdmittedShare float64
}

// getAdmittedLoad returns the most load to which rooms of another region may fill node.
func (r *RemoteRegion) getAdmittedLoad(node Node) int64 {
	return min(node.getUsableLoad(), int64(r.AdmittedShare*float64(node.Capacity)))
}

func (s *Snapshot) listAllPeers() []Node {
	peers := s.Peers
	for _, region := range s.RemoteRegions {
		peers = append(slices.Clip(peers), region.Peers...)
	}
	return peers
}

// findAnyPeer is findPeer for the peers of all regions.
func (p *plan) findAnyPeer(id string) *Node {
	matches := func(node Node) bool { return node.ID == id }
	for _, region := range p.RemoteRegions {
		if index := slices.IndexFunc(region.Peers, matches); index >= 0 {
			return &region.Peers[index]
		}
	}
	return p.findPeer(matches)
}

// returnToHomeRegions offers the displaced rooms to their home regions. It removes from p.Rooms those that it offers.
func (p *plan) returnToHomeRegions() {
	// An overload makes participants reconnect, so it must not wait for them.
	isOverloaded := p.ExcessLoad > 0
	p.Rooms = slices.DeleteFunc(p.Rooms, func(room Room) bool {
		index := slices.IndexFunc(p.RemoteRegions, func(region RemoteRegion) bool { return region.Name == room.HomeRegion })
		wasRelieved := room.Arrival.Reason == store.ClaimEvacuation && room.Arrival.isRecent(p.now)
		if index < 0 || p.movingCount >= maxRegionReturns || room.IsReconnecting && !isOverloaded || wasRelieved {
			return false
		}
		home := &p.RemoteRegions[index]
		target := selectRemoteTarget(room, home.Peers, func(node Node) bool {
			return !p.history.hasRecoveredSince(node, p.now-regionReturnDelay) && node.Load+room.Load <= home.getAdmittedLoad(node)
		})
		return p.tryAddMove(room, target, store.ClaimReturn, home.getAdmittedLoad)
	})
}

// tryRelieveRemotely offers room to the nearest region that has spare capacity for it.
func (p *plan) tryRelieveRemotely(room Room) bool {
	return slices.ContainsFunc(p.RemoteRegions, func(region RemoteRegion) bool {
		getMaxLoad := func(node Node) int64 { return min(region.getAdmittedLoad(node), p.getSpareLimit(node)) }
		target := selectRemoteTarget(room, region.Peers, func(node Node) bool {
			return p.history.isSettled(p.now, node) && node.Load+room.Load <= getMaxLoad(node) && float64(room.Load) <= maxRoomShare*float64(node.Capacity)
		})
		return p.tryAddMove(room, target, store.ClaimEvacuation, getMaxLoad)
	})
}

// selectRemoteTarget returns one of the least utilized of the peers that match, or nil.
func selectRemoteTarget(room Room, peers []Node, matches func(Node) bool) *Node {
	var targets []*Node
	lowestUtilization := 0.0
	for index, node := range peers {
		if !matches(node) {
			continue
		}
		if targets = append(targets, &peers[index]); len(targets) == 1 || node.getUtilization() < lowestUtilization {
			lowestUtilization = node.getUtilization()
		}
	}
	if len(targets) == 0 {
		return nil
	}
	targets = slices.DeleteFunc(targets, func(node *Node) bool { return node.getUtilization() > lowestUtilization+regionReturnSpread })
	return targets[crc32.ChecksumIEEE([]byte(room.Name))%uint32(len(targets))]
}
