package placement

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// choiceCount is how many nodes are compared for a new room. Published loads are a second old, so a comparison of all
// nodes would send a second's new rooms to the same one.
const choiceCount = 2

// Request is the first join of a room.
type Request struct {
	Room string
	// Node and Region are the claims of its token. Either may be empty.
	Node, Region string
	// Suspects are the incarnations that have failed its client.
	Suspects []string
	// IsRedirected tells that another node has chosen this one.
	IsRedirected bool
}

// Cluster is what a node knows when it places a room.
type Cluster struct {
	// Self is the incarnation of that node. Nodes has it, and every other registered node.
	Self    string
	Nodes   []Node
	Regions *Regions
}

// PlaceRoom returns the node that is to create the room of request, or the reason to refuse it. If the room's region is lost
// or full, the room starts in the nearest one that admits it.
func (c Cluster) PlaceRoom(request Request) (store.Node, *protocol.Error) {
	reachable := filterNodes(c.Nodes, func(node Node) bool {
		return node.IsActive && (node.Incarnation == c.Self || !slices.Contains(request.Suspects, node.Incarnation)) && !c.Regions.IsLost(node.Region)
	})
	if index := slices.IndexFunc(reachable, func(node Node) bool { return node.Name == request.Node }); index >= 0 {
		return c.selectNode(request, reachable, reachable[index]), nil
	}
	var refusal *protocol.Error
	for _, region := range c.listRegions(request, reachable) {
		err := checkAdmission(filterRegion(c.Nodes, region), describeScope(region))
		nodes := filterNodes(filterRegion(reachable, region), Node.admitsRooms)
		if refusal = cmp.Or(refusal, err); err == nil && len(nodes) > 0 {
			nodes = Prefer(nodes, Node.hasSpareCapacity, func(node Node) bool { return node.HasCurrentLease },
				func(node Node) bool { return !node.Stalling }, func(node Node) bool { return !node.IsSuspected })
			return c.selectNode(request, nodes, slices.MinFunc(selectByHash(nodes, request.Room, choiceCount), compareUtilization)), nil
		}
	}
	return store.Node{}, cmp.Or(refusal, protocol.Errorf(protocol.CodeRetry, "no node can take a new room: each is draining, unreachable, full or overloaded"))
}

// PlaceEmptyRoom returns the node that is to create a room for a moderation command. It ignores a lack of capacity,
// because such a room has no load.
func (c Cluster) PlaceEmptyRoom(name string) (node store.Node, isFound bool) {
	node, err := c.PlaceRoom(Request{Room: name})
	if active := filterNodes(c.Nodes, Node.isActive); err != nil && len(active) > 0 {
		return slices.MinFunc(active, compareUtilization).Node, true
	}
	return node, err == nil
}

// selectNode returns preferred, unless the client has been redirected to this node and that is eligible.
func (c Cluster) selectNode(request Request, eligible []Node, preferred Node) store.Node {
	if index := slices.IndexFunc(eligible, func(node Node) bool { return node.Incarnation == c.Self }); request.IsRedirected && index >= 0 {
		return eligible[index].Node
	}
	return preferred.Node
}

// listRegions returns the regions of nodes in order of preference, or only "" if they have none. After a redirect, this
// node's region comes first, so that two nodes with different records do not send a client back and forth.
func (c Cluster) listRegions(request Request, nodes []Node) []string {
	preferred := cmp.Or(request.Region, c.Regions.own)
	if request.IsRedirected {
		preferred = c.Regions.own
	}
	var regions []string
	for _, node := range Prefer(nodes, Node.isResponsive) {
		if region := cmp.Or(node.Region, c.Regions.own); !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	getRank := func(region string) int64 {
		if region == preferred {
			return -1
		}
		return int64(c.Regions.GetRoundTrip(region))
	}
	slices.SortFunc(regions, func(x, y string) int { return cmp.Or(cmp.Compare(getRank(x), getRank(y)), cmp.Compare(x, y)) })
	if len(regions) == 0 {
		return []string{c.Regions.own}
	}
	return regions
}

func describeScope(region string) string {
	if region == "" {
		return "cluster"
	}
	return "region " + region
}

// selectByHash returns the first count of nodes in the order of ComputeRank for key. It reorders nodes.
func selectByHash(nodes []Node, key string, count int) []Node {
	keyHash, ranks := Hash(key), make(map[*store.NodeRecord]uint64, len(nodes))
	for _, node := range nodes {
		ranks[node.NodeRecord] = ComputeRank(keyHash, Hash(node.Incarnation))
	}
	slices.SortFunc(nodes, func(x, y Node) int { return cmp.Compare(ranks[x.NodeRecord], ranks[y.NodeRecord]) })
	return nodes[:min(count, len(nodes))]
}
