package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/store"
)

// deletedNodeRetention is how long the previous release remembers a swept node. Its sweep deletes the record
// instead of marking it, so while it shares the cluster a deletion does not show that the node has stopped.
const deletedNodeRetention = 10 * time.Minute

// minSweptLeaseAge allows for the drift of the sweeper's clock.
const minSweptLeaseAge = orphanTimeout * 4 / 5

func (n *nodeEntry) hasPeerSocket() bool {
	return n.PeerSocket != socketid.ID{}
}

// rememberDeletedNodes runs before update is applied. No sweep deletes the record of a node that has just renewed its lease.
func (a *Agent) rememberDeletedNodes(update store.Update) {
	d := &a.directory
	for _, incarnation := range d.listRemovedNodes(update) {
		known, node := d.listKnownNodes(), d.findKnownNode(incarnation)
		upgradedCount := len(filterNodes(known, (*nodeEntry).hasPeerSocket))
		if node != nil && a.now.Sub(node.renewedAt) > minSweptLeaseAge && upgradedCount > 0 && upgradedCount < len(known) {
			d.deleted = append(d.listDeletedNodes(a.uptime), newNodeEntry(node.NodeRecord, a.uptime))
		}
	}
}

// listDeletedNodes forgets those whose retention is over, or whose URL has a record again.
func (d *directory) listDeletedNodes(now time.Duration) []*nodeEntry {
	d.deleted = slices.DeleteFunc(d.deleted, func(deleted *nodeEntry) bool {
		return now-deleted.firstSeenAt > deletedNodeRetention || findNode(d.listKnownNodes(), func(node *nodeEntry) bool { return node.URL == deleted.URL }) != nil
	})
	return d.deleted
}

// runsPreviousRelease reports whether node has no replicas, so that clients cannot link to it before a move.
func (a *Agent) runsPreviousRelease(node *nodeEntry) bool {
	return !node.hasPeerSocket() && a.config.PeerSocket != socketid.ID{}
}
