package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/store"
)

// directory is the node's cache of the owner and node records.
type directory struct {
	revision int64                 // of the watch
	nodes    map[string]*nodeEntry // by incarnation
	// swept has the nodes that are no longer registered but may still run. Their firstSeenAt is that of the sweep.
	swept map[string]*nodeEntry
	// sweepRevision is the highest SweepRevision that the watch has delivered.
	sweepRevision int64
	// quorum is half of the nodes' addresses, rounded up.
	quorum int64
	// stallingCount is the number of nodes that publish Stalling.
	stallingCount int
	watched       map[string]ownerEntry
	// roomsByOwner indexes watched by incarnation.
	roomsByOwner map[string]map[string]struct{}
	// ahead has the results of reads, claims and exchanges that the watch has not delivered yet.
	ahead map[string]ownerEntry
	log   changeLog
}

type ownerEntry struct {
	store.Ownership
	// seenAt is when this node learned of the epoch.
	seenAt time.Duration
	// previousOwner is the incarnation that last owned the room before Owner, as far as this node has seen.
	previousOwner string
	// unreachableCount is the number of consecutive claims with store.ClaimUnreachable that end with this one.
	unreachableCount int
}

// buildSuccessor returns the entry for the next epoch of e's room.
func (e ownerEntry) buildSuccessor(now time.Duration, ownership store.Ownership) ownerEntry {
	if ownership.Owner != e.Owner {
		e.previousOwner = e.Owner.Incarnation
	}
	if e.unreachableCount++; ownership.Reason != store.ClaimUnreachable {
		e.unreachableCount = 0
	}
	return ownerEntry{Ownership: ownership, seenAt: now, previousOwner: e.previousOwner, unreachableCount: e.unreachableCount}
}

func newDirectory() directory {
	return directory{
		nodes: map[string]*nodeEntry{}, watched: map[string]ownerEntry{}, ahead: map[string]ownerEntry{},
		quorum: 1, swept: map[string]*nodeEntry{}, roomsByOwner: map[string]map[string]struct{}{},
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

// getLargestRoomCount returns the highest number of rooms that one node owns.
func (d *directory) getLargestRoomCount() (count int) {
	for _, rooms := range d.roomsByOwner {
		count = max(count, len(rooms))
	}
	return count
}

// listUnknownOwners returns the owners of which only other nodes have told, sorted by incarnation.
func (d *directory) listUnknownOwners() (owners []store.Node) {
	for _, entry := range d.ahead {
		if entry.Epoch != 0 && d.findKnownNode(entry.Owner.Incarnation) == nil && !slices.Contains(owners, entry.Owner) {
			owners = append(owners, entry.Owner)
		}
	}
	slices.SortFunc(owners, func(x, y store.Node) int { return cmp.Compare(x.Incarnation, y.Incarnation) })
	return owners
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
	d.log.recordUpdate(update)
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
	for _, incarnation := range d.listRemovedNodes(update) {
		nodesChanged = nodesChanged || d.nodes[incarnation] != nil
		delete(d.nodes, incarnation)
		delete(d.swept, incarnation)
	}
	for _, record := range update.Nodes {
		registered := d.nodes[record.Incarnation]
		target, other := d.nodes, d.swept
		if record.Swept {
			target, other = d.swept, d.nodes
			nodesChanged = nodesChanged || registered != nil
		} else {
			nodesChanged = nodesChanged || registered == nil || registered.Draining != record.Draining || registered.Stalling != record.Stalling
		}
		delete(other, record.Incarnation)
		if target[record.Incarnation] == nil {
			target[record.Incarnation] = newNodeEntry(record, now)
			target[record.Incarnation].firstSeenRevision = update.Revision
		}
		if node := target[record.Incarnation]; node.Overloaded {
			node.overloadHoldUntil = now + reachability.OverloadHoldDuration
		} else {
			node.overloadedSince = now
		}
		target[record.Incarnation].NodeRecord, d.sweepRevision = record, max(d.sweepRevision, record.SweepRevision)
	}
	if nodesChanged {
		nodes := slices.Collect(maps.Values(d.nodes))
		d.quorum, d.stallingCount = max((countURLs(nodes)+1)/2, 1), len(slices.DeleteFunc(nodes, isNotStalling))
	}
	return nodesChanged
}

// listRemovedNodes returns the incarnations whose records update deletes or, if it is a Reset, omits.
func (d *directory) listRemovedNodes(update store.Update) (incarnations []string) {
	if !update.Reset {
		return update.RemovedNodes
	}
	for _, node := range d.listKnownNodes() {
		if !slices.ContainsFunc(update.Nodes, func(record store.NodeRecord) bool { return record.Incarnation == node.Incarnation }) {
			incarnations = append(incarnations, node.Incarnation)
		}
	}
	return incarnations
}

// findKnownNode returns the registered or swept node with incarnation, or nil.
func (d *directory) findKnownNode(incarnation string) *nodeEntry {
	return cmp.Or(d.nodes[incarnation], d.swept[incarnation])
}

// listKnownNodes returns every node that may be running, in no particular order.
func (d *directory) listKnownNodes() []*nodeEntry {
	return slices.AppendSeq(slices.Collect(maps.Values(d.nodes)), maps.Values(d.swept))
}

// countURLs counts nodes by address, because a restarted node has several records until the sweep.
func countURLs(nodes []*nodeEntry) int64 {
	urls := map[string]bool{}
	for _, node := range nodes {
		urls[node.URL] = true
	}
	return int64(len(urls))
}
