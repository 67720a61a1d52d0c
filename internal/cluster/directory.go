package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// removedNodeRetention is how long a node whose record was swept counts as isolated. After that it counts as gone.
const removedNodeRetention = 10 * time.Minute

// directory is the node's cache of the owner and node records.
type directory struct {
	revision int64                 // of the watch
	nodes    map[string]*nodeEntry // by incarnation
	// quorum is half of the nodes' addresses, rounded up.
	quorum int64
	// removed has the nodes that may still run although their records are gone, with the time of the removal.
	removed map[*nodeEntry]time.Duration
	watched map[string]ownerEntry
	// roomsByOwner indexes watched by incarnation.
	roomsByOwner map[string]map[string]struct{}
	// ahead has the results of reads, claims and exchanges that the watch has not delivered yet.
	ahead map[string]ownerEntry
}

type ownerEntry struct {
	store.Ownership
	// seenAt is when this node learned of the epoch.
	seenAt time.Duration
}

func newDirectory() directory {
	return directory{
		nodes: map[string]*nodeEntry{}, watched: map[string]ownerEntry{}, ahead: map[string]ownerEntry{},
		quorum: 1, removed: map[*nodeEntry]time.Duration{}, roomsByOwner: map[string]map[string]struct{}{},
	}
}

func (d *directory) isLoaded() bool {
	return d.revision != 0
}

// getOwner returns the newest known record of room. Its Epoch is 0 if the room does not exist.
func (d *directory) getOwner(room string) ownerEntry {
	if entry, found := d.ahead[room]; found {
		return entry
	}
	return d.watched[room]
}

// getOwnership returns the record of getOwner, at the highest revision at which it is known to hold.
func (d *directory) getOwnership(room string) store.Ownership {
	ownership := d.getOwner(room).Ownership
	ownership.Room, ownership.Revision = room, max(ownership.Revision, d.revision)
	return ownership
}

// applyRead merges the result of a read, a claim or an Exchange.
func (d *directory) applyRead(now time.Duration, ownership store.Ownership) {
	room := ownership.Room
	if ownership.Revision <= max(d.revision, d.ahead[room].Revision) || ownership.Epoch == d.getOwner(room).Epoch {
		return
	}
	d.ahead[room] = ownerEntry{Ownership: ownership, seenAt: now}
}

// applyUpdate merges an update of the watch, and reports whether a node came, left, or began or ended a drain.
func (d *directory) applyUpdate(now time.Duration, update store.Update) (nodesChanged bool) {
	d.applyOwnerships(now, update)
	d.revision = update.Revision
	maps.DeleteFunc(d.ahead, func(_ string, entry ownerEntry) bool { return entry.Revision <= d.revision })
	return d.applyNodes(now, update)
}

func (d *directory) applyOwnerships(now time.Duration, update store.Update) {
	previous := d.watched
	if !d.isLoaded() {
		// A claim from before this node's start may be hours old, and must not delay a claim for a waiting client.
		now -= unreachableMoveInterval
	}
	if update.Reset {
		d.watched, d.roomsByOwner = map[string]ownerEntry{}, map[string]map[string]struct{}{}
	}
	for _, ownership := range update.Ownerships {
		entry := previous[ownership.Room]
		if entry.Epoch != ownership.Epoch {
			entry = ownerEntry{Ownership: ownership, seenAt: now}
		}
		d.removeWatched(ownership.Room)
		if entry.Epoch != 0 {
			d.addWatched(entry)
		}
	}
}

func (d *directory) addWatched(entry ownerEntry) {
	incarnation := entry.Owner.Incarnation
	if d.roomsByOwner[incarnation] == nil {
		d.roomsByOwner[incarnation] = map[string]struct{}{}
	}
	d.watched[entry.Room], d.roomsByOwner[incarnation][entry.Room] = entry, struct{}{}
}

func (d *directory) removeWatched(room string) {
	incarnation := d.watched[room].Owner.Incarnation
	delete(d.watched, room)
	if delete(d.roomsByOwner[incarnation], room); len(d.roomsByOwner[incarnation]) == 0 {
		delete(d.roomsByOwner, incarnation)
	}
}

// applyNodes updates known entries in place, so that pointers to them stay current.
func (d *directory) applyNodes(now time.Duration, update store.Update) (nodesChanged bool) {
	previous, previousCount := d.nodes, len(d.nodes)
	if update.Reset {
		d.nodes = map[string]*nodeEntry{}
	} else if len(update.RemovedNodes) > 0 {
		d.nodes = maps.Clone(previous)
	}
	for _, incarnation := range update.RemovedNodes {
		delete(d.nodes, incarnation)
	}
	for _, record := range update.Nodes {
		node := previous[record.Incarnation]
		nodesChanged = nodesChanged || node == nil || node.Draining != record.Draining
		if node == nil {
			node = newNodeEntry(record, now)
		}
		node.NodeRecord, d.nodes[record.Incarnation] = record, node
	}
	if !nodesChanged && len(d.nodes) == previousCount {
		return false
	}
	d.updateMembership(now, previous)
	return true
}

// updateMembership derives quorum and removed after a change of the nodes. previous has at least the removed ones.
func (d *directory) updateMembership(now time.Duration, previous map[string]*nodeEntry) {
	urls := map[string]bool{}
	for _, node := range d.nodes {
		urls[node.URL] = true
	}
	d.quorum = int64(max(len(urls)+1, 2) / 2)
	for incarnation, node := range previous {
		// A drained node removes its own record as it exits. Any other record is removed by a sweep.
		if d.nodes[incarnation] == nil && (!node.Draining || node.hasLapsed) {
			d.removed[node] = now
		}
	}
	maps.DeleteFunc(d.removed, func(node *nodeEntry, _ time.Duration) bool { return urls[node.URL] })
}

// expireRemovedNodes forgets the nodes that were removed more than removedNodeRetention before now.
func (d *directory) expireRemovedNodes(now time.Duration) {
	maps.DeleteFunc(d.removed, func(_ *nodeEntry, removedAt time.Duration) bool { return now-removedAt > removedNodeRetention })
}

// listKnownNodes returns every node that may be running, in no particular order.
func (d *directory) listKnownNodes() []*nodeEntry {
	return slices.AppendSeq(slices.Collect(maps.Values(d.nodes)), maps.Keys(d.removed))
}
