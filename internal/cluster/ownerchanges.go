package cluster

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

// maxListedChanges keeps the changes in a vote smaller than the records of a full node's rooms. When the whole
// store stalls, the nodes' watches differ by only a few.
const maxListedChanges = 64

// changeLog has the last changes of owner records that the watch has delivered.
type changeLog struct {
	// startRevision is the revision after which changes is complete.
	startRevision int64
	changes       []ownerChange // oldest first
}

type ownerChange struct {
	room string
	// revision is that of the update, and thus not below that of the change.
	revision int64
}

func (l *changeLog) recordUpdate(update store.Update) {
	if update.Reset {
		*l = changeLog{startRevision: update.Revision}
		return
	}
	for _, ownership := range update.Ownerships {
		l.changes = append(l.changes, ownerChange{room: ownership.Room, revision: update.Revision})
	}
	if excessCount := len(l.changes) - maxListedChanges; excessCount > 0 {
		l.startRevision, l.changes = l.changes[excessCount-1].revision, l.changes[excessCount:]
	}
}

// listChanges returns every owner record of which d may know more than a watch at revision does. It returns
// none, and isComplete is false, if there may be more than maxListedChanges.
func (d *directory) listChanges(revision int64) (ownerships []store.Ownership, isComplete bool) {
	if revision < d.log.startRevision {
		return nil, false
	}
	rooms := map[string]bool{}
	for _, change := range d.log.changes {
		if change.revision > revision {
			rooms[change.room] = true
		}
	}
	for room, entry := range d.ahead {
		if entry.Revision > revision {
			rooms[room] = true
		}
	}
	if len(rooms) > maxListedChanges {
		return nil, false
	}
	for _, room := range slices.Sorted(maps.Keys(rooms)) {
		ownerships = append(ownerships, d.getOwnership(room))
	}
	return ownerships, true
}
