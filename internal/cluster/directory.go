package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// maxPredecessors covers successive claimers that each failed before they could tell the previous owners.
const maxPredecessors = 8

// directory is the node's cache of the owner and node records.
type directory struct {
	revision int64                 // of the watch
	nodes    map[string]*nodeEntry // by incarnation
	watched  map[string]ownerEntry
	// roomsByOwner indexes watched by incarnation.
	roomsByOwner map[string]map[string]struct{}
	// ahead has the results of reads, claims and exchanges that the watch has not delivered yet.
	ahead map[string]ownerEntry
}

type ownerEntry struct {
	store.Ownership
	// seenAt is when this node learned of the epoch.
	seenAt time.Duration
	// predecessors are the last earlier owners that this node has seen, except those that crashed.
	predecessors []store.Node
}

// buildSuccessor returns the entry with which ownership replaces e.
func (e ownerEntry) buildSuccessor(now time.Duration, ownership store.Ownership) ownerEntry {
	predecessors := excludeNode(e.predecessors, e.Owner)
	if e.Epoch != 0 && ownership.Reason != store.ClaimCrash {
		predecessors = append(predecessors, e.Owner)
	}
	return ownerEntry{Ownership: ownership, seenAt: now, predecessors: predecessors[max(len(predecessors)-maxPredecessors, 0):]}
}

func excludeNode(nodes []store.Node, excluded store.Node) []store.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node store.Node) bool { return node == excluded })
}

func newDirectory() directory {
	return directory{
		nodes: map[string]*nodeEntry{}, watched: map[string]ownerEntry{}, ahead: map[string]ownerEntry{},
		roomsByOwner: map[string]map[string]struct{}{},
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
	d.ahead[room] = d.getOwner(room).buildSuccessor(now, ownership)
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
			entry = entry.buildSuccessor(now, ownership)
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
	return nodesChanged || len(d.nodes) != previousCount
}
