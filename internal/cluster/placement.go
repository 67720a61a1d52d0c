package cluster

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// placementChoiceCount is how many nodes are compared for a new room. Published loads are a second
// old, so a comparison of all nodes would send a second's new rooms to the same one.
const placementChoiceCount = 2

// placeRoom returns the node that is to create the room for its first join, or the reason to refuse it.
func (a *Agent) placeRoom(name string, join replica.Attach) (store.Node, *protocol.Error) {
	active := a.listActiveNodes()
	nodes := filterNodes(active, func(node *nodeEntry) bool {
		return node.Node == a.self || !slices.Contains(join.Hello.Suspects, node.Incarnation)
	})
	pinned := findNode(nodes, func(node *nodeEntry) bool { return node.Name == join.Claims.Node })
	if pinned == nil {
		if err := a.checkAdmission(active); err != nil {
			return store.Node{}, err
		}
		nodes = preferNodes(filterNodes(nodes, admitsRooms), hasSpareCapacity, a.leases.isCurrent, isNotStalling, isUnsuspected)
	}
	switch {
	case join.Hello.Redirected && slices.ContainsFunc(nodes, a.isSelf):
		return a.self, nil
	case pinned != nil:
		return pinned.Node, nil
	case len(nodes) == 0:
		return store.Node{}, protocol.Errorf(protocol.CodeRetry, "no node can take a new room: each is draining, unreachable, full or overloaded")
	default:
		return slices.MinFunc(selectFirst(nodes, placementChoiceCount, orderByHash(name)), compareUtilization).Node, nil
	}
}

// handleOpenRoom ignores a lack of capacity, because an empty room has no load.
func (a *Agent) handleOpenRoom(request OpenRoom) {
	target, err := a.placeRoom(request.Room, replica.Attach{})
	if active := a.listActiveNodes(); err != nil && len(active) > 0 {
		target, err = slices.MinFunc(active, compareUtilization).Node, nil
	}
	if err == nil {
		a.emit(SendHandover{Target: target, Handover: Handover{Reason: store.ClaimCreate, Rooms: []RoomID{{Name: request.Room}}}})
	}
}

func (a *Agent) isSelf(node *nodeEntry) bool {
	return node.Incarnation == a.self.Incarnation
}

func hasSpareCapacity(node *nodeEntry) bool {
	return !node.Overloaded && node.Load < node.Capacity
}

func admitsRooms(node *nodeEntry) bool {
	return node.Load < node.getUsableCapacity()
}

// checkAdmission refuses a new room if the cluster's load would not fit after the failure of the largest
// node, host or zone. A single node has no failover to reserve capacity for.
func (a *Agent) checkAdmission(active []*nodeEntry) *protocol.Error {
	if len(active) > 0 && !slices.ContainsFunc(active, admitsRooms) {
		return protocol.Errorf(protocol.CodeNoCapacity, "cluster has no capacity for a new room: every node is full or overloaded")
	}
	if len(active) < 2 {
		return nil
	}
	// The rooms of draining and lapsed nodes count, because they are about to arrive at the others.
	load := a.load + a.pendingLoad
	for _, node := range a.directory.nodes {
		if !a.isSelf(node) {
			load += node.Load
		}
	}
	var capacity int64
	for _, node := range active {
		capacity += node.getUsableCapacity()
	}
	kind, reserve := findLargestDomain(active)
	if load < capacity-reserve {
		return nil
	}
	return protocol.Errorf(protocol.CodeNoCapacity,
		"cluster has no capacity for a new room: load is %d, capacity is %d, of which %d is reserved for a %s failure", load, capacity, reserve, kind)
}
