package cluster

import (
	"maps"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// directory is the node's cache of the owner and node records.
type directory struct {
	revision int64 // of the watch
	nodes    map[string]store.NodeRecord
	watched  map[string]ownerEntry
	// ahead has the results of reads and claims that the watch has not delivered yet.
	ahead map[string]ownerEntry
}

type ownerEntry struct {
	store.Ownership
	// seenAt is when this node learned of the epoch.
	seenAt time.Duration
}

func newDirectory() directory {
	return directory{nodes: map[string]store.NodeRecord{}, watched: map[string]ownerEntry{}, ahead: map[string]ownerEntry{}}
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

// applyRead merges the result of a read or a claim.
func (d *directory) applyRead(now time.Duration, room string, ownership store.Ownership) {
	if ownership.Revision <= max(d.revision, d.ahead[room].Revision) || ownership.Epoch == d.getOwner(room).Epoch {
		return
	}
	d.ahead[room] = ownerEntry{Ownership: ownership, seenAt: now}
}

// applyUpdate merges an update of the watch, and reports whether a node came, left or began to drain.
func (d *directory) applyUpdate(now time.Duration, update store.Update) (membersChanged bool) {
	previous := d.watched
	if update.Reset {
		d.nodes, d.watched = map[string]store.NodeRecord{}, map[string]ownerEntry{}
	}
	for _, ownership := range update.Ownerships {
		switch entry := previous[ownership.Room]; ownership.Epoch {
		case 0:
			delete(d.watched, ownership.Room)
		case entry.Epoch:
			d.watched[ownership.Room] = entry
		default:
			d.watched[ownership.Room] = ownerEntry{Ownership: ownership, seenAt: now}
		}
	}
	d.revision = update.Revision
	maps.DeleteFunc(d.ahead, func(_ string, entry ownerEntry) bool { return entry.Revision <= d.revision })

	membersChanged = update.Reset || len(update.RemovedNodes) > 0
	for _, incarnation := range update.RemovedNodes {
		delete(d.nodes, incarnation)
	}
	for _, record := range update.Nodes {
		known, found := d.nodes[record.Incarnation]
		membersChanged = membersChanged || !found || known.Draining != record.Draining
		d.nodes[record.Incarnation] = record
	}
	return membersChanged
}
