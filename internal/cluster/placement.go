package cluster

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func (v *view) describeForPlacement(node *nodeEntry) placement.Node {
	return placement.Node{
		NodeRecord: &node.NodeRecord, IsActive: !node.Draining && !node.hasLapsed, HasCurrentLease: v.hasCurrentLease(node),
		IsHeard: node.isHeard, IsSuspected: node.isSuspected, RoundTrip: node.roundTrip,
	}
}

// describeCluster has this node's current record instead of the published one.
func (a *Agent) describeCluster() placement.Cluster {
	described := placement.Cluster{Self: a.self.Incarnation, Regions: a.regions.Regions}
	for _, node := range slices.SortedFunc(maps.Values(a.directory.nodes), compareIncarnation) {
		if other := a.describeForPlacement(node); !a.isSelf(node) {
			// An earlier incarnation at this node's URL takes no room.
			other.IsActive = other.IsActive && node.URL != a.self.URL
			described.Nodes = append(described.Nodes, other)
		}
	}
	described.Nodes = append(described.Nodes, a.describeForPlacement(newNodeEntry(a.buildRecord(), 0)))
	return described
}

// placeRoom returns the node that is to create the room for its first join, or the reason to refuse it.
func (a *Agent) placeRoom(name string, join replica.Attach) (store.Node, *protocol.Error) {
	return a.describeCluster().PlaceRoom(placement.Request{
		Room: name, Node: join.Claims.Node, Region: join.Claims.Region, Suspects: join.Hello.Suspects, IsRedirected: join.Hello.Redirected,
	})
}

// placeRoomElsewhere is placeRoom without this node, and without the token's choice of a node.
func (a *Agent) placeRoomElsewhere(name string, join replica.Attach) (target store.Node, isFound bool) {
	described := a.describeCluster()
	described.Nodes[len(described.Nodes)-1].IsActive = false
	target, err := described.PlaceRoom(placement.Request{Room: name, Region: join.Claims.Region, Suspects: join.Hello.Suspects})
	return target, err == nil
}

func (a *Agent) handleOpenRoom(request OpenRoom) {
	if target, isFound := a.describeCluster().PlaceEmptyRoom(request.Room); isFound {
		a.emit(SendHandover{Target: target, Handover: Handover{Reason: store.ClaimCreate, Rooms: []RoomID{{Name: request.Room}}}})
	}
}

func hasSpareCapacity(node *nodeEntry) bool {
	return !node.Overloaded && node.Load < node.Capacity
}
