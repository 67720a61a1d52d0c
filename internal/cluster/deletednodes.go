package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/socketid"
)

// deletedNodeRetention is how long the previous release remembers a swept node. Its sweep deletes the record
// instead of marking it, so while it shares the cluster a deletion does not show that the node has stopped.
const deletedNodeRetention = 10 * time.Minute

func (n *nodeEntry) hasPeerSocket() bool {
	return n.PeerSocket != socketid.ID{}
}

// rememberDeletedNode runs before the record of incarnation is dropped. A draining node deletes its own at exit.
func (d *directory) rememberDeletedNode(now time.Duration, incarnation string) {
	known, node := d.listKnownNodes(), d.findKnownNode(incarnation)
	upgradedCount := len(filterNodes(known, (*nodeEntry).hasPeerSocket))
	if node != nil && (node.Swept || node.hasLapsed || !node.Draining) && upgradedCount > 0 && upgradedCount < len(known) {
		d.deleted = append(d.listDeletedNodes(now), newNodeEntry(node.NodeRecord, now))
	}
}

// listDeletedNodes forgets those whose retention is over, or whose URL has a record again.
func (d *directory) listDeletedNodes(now time.Duration) []*nodeEntry {
	d.deleted = slices.DeleteFunc(d.deleted, func(deleted *nodeEntry) bool {
		return now-deleted.firstSeenAt > deletedNodeRetention || findNode(d.listKnownNodes(), func(node *nodeEntry) bool { return node.URL == deleted.URL }) != nil
	})
	return d.deleted
}
