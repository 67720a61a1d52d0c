package cluster

import "slices"

// A node counts as running for as long as it has a record, swept or not. Silence and refused connections prove
// nothing. The functions here derive from the records which nodes can still extend a permit without the store.

// hasSeenSweepOf reports whether n has published that it neither gives other a vote nor counts one from it.
func (n *nodeEntry) hasSeenSweepOf(other *nodeEntry) bool {
	return other.Swept && n.KnownSweepRevision >= other.SweepRevision
}

func (n *nodeEntry) canExchangeVotes(other *nodeEntry) bool {
	return n == other || !n.hasSeenSweepOf(other) && !other.hasSeenSweepOf(n)
}

// canCollectQuorum reports whether the votes of nodes, which include n, can extend the permit of n.
func (n *nodeEntry) canCollectQuorum(nodes []*nodeEntry) bool {
	return countURLs(filterNodes(nodes, n.canExchangeVotes)) >= n.Quorum
}

// canJoinQuorum reports whether a vote of n can extend the permit of any of nodes, which include n.
func (n *nodeEntry) canJoinQuorum(nodes []*nodeEntry) bool {
	return slices.ContainsFunc(nodes, func(other *nodeEntry) bool { return n.canExchangeVotes(other) && other.canCollectQuorum(nodes) })
}

// refusesVote reports whether the node incarnation, whose watch is at revision, has been swept since then.
func (d *directory) refusesVote(incarnation string, revision int64) bool {
	node := d.nodes[incarnation]
	return revision < d.revision && (node == nil || revision < node.firstSeenRevision)
}
