package health

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// PartnerCount is the number of nodes from which a node draws its standbys.
	PartnerCount = 8
	// maxPreferredCount leaves two partners that are only near on the ring. With two zones, two preferred partners
	// are never each other's partners, so neither could report on the other.
	maxPreferredCount = PartnerCount - 2
)

// SelectPartners returns the partners of the node with the key selfKey among the other nodes.
//
// They are its nearest neighbors on a hash ring of the keys. A node that joins or leaves thus changes at most
// two partners of a few nodes, and partners have partners in common, whose reports reveal a cut between the two.
func SelectPartners[Node comparable](selfKey string, nodes []Node, getKey func(Node) string, isPreferred func(Node) bool) []Node {
	if len(nodes) <= PartnerCount {
		return nodes
	}
	offsets := make(map[Node]uint64, len(nodes))
	for _, node := range nodes {
		offsets[node] = computeRingPosition(getKey(node)) - computeRingPosition(selfKey)
	}
	ring := slices.Clone(nodes)
	slices.SortStableFunc(ring, func(x, y Node) int { return cmp.Compare(offsets[x], offsets[y]) })
	preferred := slices.DeleteFunc(slices.Clone(ring), func(node Node) bool { return !isPreferred(node) })
	return appendNearest(appendNearest(nil, preferred, maxPreferredCount), ring, PartnerCount)
}

func computeRingPosition(key string) uint64 {
	return rand.NewPCG(uint64(ComputeNodeID(key)), 0).Uint64()
}

// appendNearest takes nodes alternately from both ends of ring, until partners has count of them.
func appendNearest[Node comparable](partners, ring []Node, count int) []Node {
	ring = slices.DeleteFunc(slices.Clone(ring), func(node Node) bool { return slices.Contains(partners, node) })
	for len(partners) < count && len(ring) > 0 {
		if len(partners)%2 == 0 {
			partners, ring = append(partners, ring[0]), ring[1:]
		} else {
			partners, ring = append(partners, ring[len(ring)-1]), ring[:len(ring)-1]
		}
	}
	return partners
}
