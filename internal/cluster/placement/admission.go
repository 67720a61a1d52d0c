package placement

import (
	"slices"

	"github.com/wovenleaf/rsfu/protocol"
)

// failureDomain is a set of nodes that may fail together.
type failureDomain struct{ kind, name string }

func (n Node) listDomains() [3]failureDomain {
	return [...]failureDomain{{"node", n.Incarnation}, {"host", n.Host}, {"zone", n.Zone}}
}

// usage sums the nodes of one region, or of a cluster without regions.
type usage struct {
	load, capacity int64
	// reserve is the capacity of the largest failure domain, which is of the kind reserveKind.
	reserve     int64
	reserveKind string
}

// sumUsage counts the load of draining and lapsed nodes too, because their rooms are about to arrive at the others.
// A failure domain that contains all active nodes needs no reserve, because none would survive it.
func sumUsage(nodes []Node) usage {
	total, active := usage{reserveKind: "node"}, filterNodes(nodes, Node.isActive)
	for _, node := range nodes {
		total.load += node.Load
	}
	capacities, nodeCounts := map[failureDomain]int64{}, map[failureDomain]int{}
	for _, node := range active {
		total.capacity += node.getUsableCapacity()
		for _, domain := range node.listDomains() {
			capacities[domain] += node.getUsableCapacity()
			nodeCounts[domain]++
		}
	}
	for _, node := range active {
		for _, domain := range node.listDomains() {
			if domain.name != "" && nodeCounts[domain] < len(active) && capacities[domain] > total.reserve {
				total.reserveKind, total.reserve = domain.kind, capacities[domain]
			}
		}
	}
	return total
}

// ComputeAdmittedShare returns the part of the capacity of nodes up to which they admit new rooms.
func ComputeAdmittedShare(nodes []Node) float64 {
	total := sumUsage(nodes)
	return float64(total.capacity-total.reserve) / float64(max(total.capacity, 1))
}

// checkAdmission refuses a new room if the load of nodes would not fit after the failure of their largest node, host or
// zone. A single node has no failover to reserve capacity for. scope names the nodes in the error.
func checkAdmission(nodes []Node, scope string) *protocol.Error {
	active := filterNodes(nodes, Node.isActive)
	if len(active) > 0 && !slices.ContainsFunc(active, Node.admitsRooms) {
		return protocol.Errorf(protocol.CodeNoCapacity, "%s has no capacity for a new room: every node is full or overloaded", scope)
	}
	if total := sumUsage(nodes); len(active) >= 2 && total.load >= total.capacity-total.reserve {
		return protocol.Errorf(protocol.CodeNoCapacity, "%s has no capacity for a new room: load is %d, capacity is %d, of which %d is reserved for a %s failure",
			scope, total.load, total.capacity, total.reserve, total.reserveKind)
	}
	return nil
}
