package devserver

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wovenleaf/rsfu/internal/store"
)

type roomStatus struct {
	Name   string            `json:"name"`
	Owner  string            `json:"owner"`
	Epoch  int64             `json:"epoch"`
	Reason store.ClaimReason `json:"reason"`
}

// roomList mirrors the store's owner records. It is safe for concurrent use.
type roomList struct {
	mutex  sync.Mutex
	byName map[string]roomStatus
}

func (l *roomList) applyUpdate(update store.Update) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if update.Reset {
		l.byName = map[string]roomStatus{}
	}
	for _, ownership := range update.Ownerships {
		if ownership.Epoch == 0 {
			delete(l.byName, ownership.Room)
		} else {
			l.byName[ownership.Room] = roomStatus{Name: ownership.Room, Owner: ownership.Owner.Name, Epoch: ownership.Epoch, Reason: ownership.Reason}
		}
	}
}

// listRooms returns the rooms sorted by name, never nil.
func (l *roomList) listRooms() []roomStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rooms := slices.AppendSeq([]roomStatus{}, maps.Values(l.byName))
	slices.SortFunc(rooms, func(a, b roomStatus) int { return strings.Compare(a.Name, b.Name) })
	return rooms
}
