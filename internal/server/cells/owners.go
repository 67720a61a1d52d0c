package cells

import (
	"sync"

	"github.com/wovenleaf/rsfu/internal/store"
)

// ownerIndex has the owners of this cell's rooms as of the store's watch, so that routing a join needs no read. The zero value is empty.
type ownerIndex struct {
	mutex       sync.Mutex
	ownerByRoom map[string]roomOwner
	// watchRevision is that of the last update. A read of the cell's record has started after checkedRevision.
	watchRevision, checkedRevision int64
}

type roomOwner struct {
	incarnation string
	epoch       int64
}

func (x *ownerIndex) applyUpdate(update store.Update) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if update.Reset || x.ownerByRoom == nil {
		x.ownerByRoom, x.checkedRevision = map[string]roomOwner{}, 0
	}
	for _, ownership := range update.Ownerships {
		if ownership.Epoch == 0 {
			delete(x.ownerByRoom, ownership.Room)
		} else {
			x.ownerByRoom[ownership.Room] = roomOwner{ownership.Owner.Incarnation, ownership.Epoch}
		}
	}
	x.watchRevision = update.Revision
}

// findOwner returns an incarnation, or "" if room has no owner.
func (x *ownerIndex) findOwner(room string) string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.ownerByRoom[room].incarnation
}

// startRead precedes a read of the cell's record. Call the result if that read succeeds.
func (x *ownerIndex) startRead() (confirmRead func()) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	revision := x.watchRevision
	return func() {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.checkedRevision = max(x.checkedRevision, revision)
	}
}

// hasCheckedRoom reports whether room has an owner, and the cell's record has been read since its claim. A room of a lost cell
// starts here only under a map with that cell's loss time, so this node then refuses the tokens that the lost cell may have revoked.
func (x *ownerIndex) hasCheckedRoom(room string) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	found, isFound := x.ownerByRoom[room]
	return isFound && found.epoch <= x.checkedRevision
}
