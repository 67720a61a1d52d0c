package health

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// PartnerCount is the number of nodes from which a node draws its standbys. Its failure adds about 7% to their load.
	// Each costs it 100 datagrams a second.
	PartnerCount = 16
	// maxPreferredCount leaves two partners that are only near on the ring. With two zones, two preferred partners
	// are never each other's partners, so neither could report on the other.
	maxPreferredCount = PartnerCount - 2
	// A node has at least minRemoteCount partners in each other region, and up to maxRemoteCount in a larger one.
	minRemoteCount, maxRemoteCount = 2, 8
)

// Ring has the position of each node, by a key that outlasts its restarts.
type Ring map[string]uint64

// NewRing takes the zone of each key. It orders the nodes of a zone by a hash of their keys, and spaces them evenly, so that
// the zones alternate. Each node is then the partner of equally many nodes of another zone, and inherits an equal share
// if that zone is lost.
func NewRing(zones map[string]string) Ring {
	keysByZone := map[string][]string{}
	for key, zone := range zones {
		keysByZone[zone] = append(keysByZone[zone], key)
	}
	ring := make(Ring, len(zones))
	for zoneIndex, zone := range slices.Sorted(maps.Keys(keysByZone)) {
		keys := keysByZone[zone]
		slices.SortFunc(keys, func(x, y string) int { return cmp.Compare(hashKey(x), hashKey(y)) })
		spacing := math.MaxUint64 / uint64(len(keys))
		for index, key := range keys {
			ring[key] = uint64(index)*spacing + uint64(zoneIndex)*(spacing/uint64(len(keysByZone)))
		}
	}
	return ring
}

// SelectPartners returns the partners of the node with the key selfKey among the other nodes.
//
// They are its nearest neighbors on positions, so partners have partners in common, whose reports reveal a cut between
// the two. A node that joins or leaves moves each node of its zone by less than one of their positions.
func SelectPartners[Node comparable](positions Ring, selfKey string, nodes []Node, getKey func(Node) string, isPreferred func(Node) bool) []Node {
	if len(nodes) <= PartnerCount {
		return nodes
	}
	ring := sortByOffset(positions, selfKey, nodes, getKey)
	preferred := slices.DeleteFunc(slices.Clone(ring), func(node Node) bool { return !isPreferred(node) })
	return appendNearest(appendNearest(nil, preferred, maxPreferredCount), ring, PartnerCount)
}

// SelectRemotePartners returns the partners of the node with the key selfKey among nodes, which are those of one other region.
// positions is a Ring of regions, and localCount the number of nodes in the own one. Each of nodes is then the partner of
// about equally many of those, and between regions of one size the choice is mutual.
func SelectRemotePartners[Node comparable](positions Ring, selfKey string, nodes []Node, getKey func(Node) string, localCount int) []Node {
	count := min(max((minRemoteCount*len(nodes)+localCount/2)/localCount, minRemoteCount), maxRemoteCount)
	return appendNearest(nil, sortByOffset(positions, selfKey, nodes, getKey), count)
}

// sortByOffset returns nodes in the order in which they follow selfKey on positions.
func sortByOffset[Node comparable](positions Ring, selfKey string, nodes []Node, getKey func(Node) string) []Node {
	offsets := make(map[Node]uint64, len(nodes))
	for _, node := range nodes {
		offsets[node] = positions[getKey(node)] - positions[selfKey]
	}
	ring := slices.Clone(nodes)
	slices.SortStableFunc(ring, func(x, y Node) int { return cmp.Compare(offsets[x], offsets[y]) })
	return ring
}

func hashKey(key string) uint64 {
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
