package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/store"
)

// nodeEntry is a node's record, with what this node derives from it.
type nodeEntry struct {
	store.NodeRecord
	incarnationHash uint64
	// firstSeenAt is when this node learned of the incarnation.
	firstSeenAt time.Duration
	// firstSeenRevision is that of the watch at firstSeenAt.
	firstSeenRevision int64
	// removableAt is when the last permit ends to which a swept node has contributed, or 0 while it can extend one.
	removableAt time.Duration
	// renewedAt precedes the last renewal of the node's lease that this node has read.
	renewedAt time.Time
	// hasLapsed tells that the last read of the leases found the node's lease too old for it to take rooms.
	hasLapsed bool
	refusal   refusal
	// isSuspected lasts from a NodeSuspected to the NodeRecovered. isStuttering is that of the last NodeSuspected.
	isSuspected, isStuttering bool
	// suspectedAt is the time of the last NodeSuspected.
	suspectedAt time.Time
	// lateSince is the start of the last silence that a NodeLate has reported.
	lateSince time.Duration
	// isLate tells that the last NodeLate has reported such a silence.
	isLate bool
	// isHeard is the value of the last NodeHeard.
	isHeard bool
	// roundTrip is that of the last NodeMeasured, or 0.
	roundTrip time.Duration
	// overloadedSince is the arrival of the first of the consecutive records with Overloaded.
	overloadedSince time.Duration
	// overloadHoldUntil is reachability.OverloadHoldDuration after the replacement of the last record with Overloaded.
	overloadHoldUntil time.Duration
	// needsVotedRooms tells that the node's last vote lacked ExchangeReply.HasAllChanges, so a request must name the rooms.
	needsVotedRooms bool
	// listedRevision is its highest ExchangeReply.ListedRevision.
	listedRevision int64
}

func newNodeEntry(record store.NodeRecord, now time.Duration) *nodeEntry {
	return &nodeEntry{NodeRecord: record, incarnationHash: placement.Hash(record.Incarnation), firstSeenAt: now, overloadedSince: now}
}

func (n *nodeEntry) getConfiguredCapacity() int64 {
	return cmp.Or(n.ConfiguredCapacity, n.Capacity)
}

// getUtilization returns load as a fraction of the node's configured capacity. The measured one would favor the nodes that
// have not met their limits yet.
func (n *nodeEntry) getUtilization(load int64) float64 {
	return float64(load) / float64(max(n.getConfiguredCapacity(), 1))
}

func compareIncarnation(x, y *nodeEntry) int {
	return cmp.Compare(x.Incarnation, y.Incarnation)
}

// orderByHash returns the order of placement.ComputeRank for key.
func orderByHash(key string) func(x, y *nodeEntry) int {
	keyHash := placement.Hash(key)
	return func(x, y *nodeEntry) int {
		return cmp.Compare(placement.ComputeRank(keyHash, x.incarnationHash), placement.ComputeRank(keyHash, y.incarnationHash))
	}
}

// selectFirst returns the first count nodes in the order compare, without sorting the rest.
func selectFirst(nodes []*nodeEntry, count int, compare func(x, y *nodeEntry) int) []*nodeEntry {
	first := make([]*nodeEntry, 0, count+1)
	for _, node := range nodes {
		if len(first) < count || compare(node, first[count-1]) < 0 {
			index, _ := slices.BinarySearchFunc(first, node, compare)
			first = slices.Insert(first, index, node)
			first = first[:min(len(first), count)]
		}
	}
	return first
}

func filterNodes(nodes []*nodeEntry, matches func(*nodeEntry) bool) []*nodeEntry {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *nodeEntry) bool { return !matches(node) })
}

var preferNodes = placement.Prefer[*nodeEntry]

// findNode returns the first node that matches, or nil.
func findNode(nodes []*nodeEntry, matches func(*nodeEntry) bool) *nodeEntry {
	if index := slices.IndexFunc(nodes, matches); index >= 0 {
		return nodes[index]
	}
	return nil
}

// handleNodesChange runs when a node has come, left, lapsed, recovered, or begun or ceased to drain or stall.
func (a *Agent) handleNodesChange() {
	a.nodesChanged = true
	previousPeers := a.peers
	a.peers, a.peersByURL = nil, map[string]*nodeEntry{}
	for incarnation, node := range a.directory.nodes {
		if node.URL != a.self.URL && a.canTakeRooms(incarnation) {
			a.peers = append(a.peers, node)
		}
	}
	slices.SortFunc(a.peers, compareIncarnation)
	for _, node := range a.peers {
		a.peersByURL[node.URL] = node
	}
	a.router.updateRelays()
	a.standbys.selectPartners()
	a.planner.PostponeRebalancing(a.uptime + getRebalanceDelay(previousPeers, a.peers))
}

// listActiveNodes returns the nodes that can take rooms. It has this node's current record instead of
// the published one.
func (a *Agent) listActiveNodes() []*nodeEntry {
	if a.isDraining {
		return a.peers
	}
	return append(slices.Clip(a.peers), newNodeEntry(a.buildRecord(), 0))
}
