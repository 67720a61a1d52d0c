// Package placement decides where rooms run: the node of a new room, whether the cluster admits it, and the node in another
// region at which it continues if its region is lost. journal/decisions/regions.md has the reasons.
//
// It is pure. No node coordinates these decisions: each makes them from the node records.
package placement

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// Node is a node's record, with what the deciding node knows about it.
type Node struct {
	*store.NodeRecord
	// IsActive tells that the node is neither draining nor lapsed, and HasCurrentLease that its last renewal is recent.
	IsActive, HasCurrentLease bool
	// IsHeard and IsSuspected are the verdicts on its heartbeats. Both are false for a node that is not monitored.
	IsHeard, IsSuspected bool
	// RoundTrip is 0 unless the node is a partner in another region.
	RoundTrip time.Duration
}

// IsSameRegion compares two regions. A node without one is part of every region, so a cluster can adopt regions node by node.
func IsSameRegion(x, y string) bool {
	return x == y || x == "" || y == ""
}

// Hash returns the value of a room's name or of an incarnation for ComputeRank.
func Hash(text string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(text))
	return hash.Sum64()
}

// ComputeRank returns the position of a node in a pseudo-random order that depends only on the key (rendezvous hashing).
// All nodes therefore agree on that order without coordination.
func ComputeRank(keyHash, nodeHash uint64) uint64 {
	return rand.NewPCG(keyHash, nodeHash).Uint64()
}

// getUtilization refers to the configured capacity. The measured one would favor the nodes that have not met their limits yet.
func (n Node) getUtilization() float64 {
	return float64(n.Load) / float64(max(cmp.Or(n.ConfiguredCapacity, n.Capacity), 1))
}

// getUsableCapacity counts an overloaded node as full. It ignores a link's learned limit, which is an estimate and costs video first.
func (n Node) getUsableCapacity() int64 {
	switch {
	case n.LinkLimited:
		return cmp.Or(n.ConfiguredCapacity, n.Capacity)
	case n.Overloaded:
		return min(n.Capacity, n.Load)
	default:
		return n.Capacity
	}
}

func (n Node) isActive() bool         { return n.IsActive }
func (n Node) admitsRooms() bool      { return n.IsActive && n.Load < n.getUsableCapacity() }
func (n Node) hasSpareCapacity() bool { return !n.Overloaded && n.Load < n.Capacity }
func (n Node) isResponsive() bool     { return n.HasCurrentLease && !n.IsSuspected }

func compareUtilization(x, y Node) int {
	return cmp.Compare(x.getUtilization(), y.getUtilization())
}

func filterNodes(nodes []Node, matches func(Node) bool) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return !matches(node) })
}

// Prefer applies each filter in turn, except those that would leave no node.
func Prefer[T any](nodes []T, filters ...func(T) bool) []T {
	for _, matches := range filters {
		if preferred := slices.DeleteFunc(slices.Clone(nodes), func(node T) bool { return !matches(node) }); len(preferred) > 0 {
			nodes = preferred
		}
	}
	return nodes
}

func filterRegion(nodes []Node, region string) []Node {
	return filterNodes(nodes, func(node Node) bool { return IsSameRegion(node.Region, region) })
}
