package memstore

import (
	"cmp"
	"context"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

// change is one write or deletion of an owner or node record.
type change struct {
	revision int64
	addTo    func(*store.Update)
}

func (s *Store) recordChange(addTo func(*store.Update)) {
	s.history = append(s.history, change{revision: s.revision, addTo: addTo})
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

func (s *Store) recordOwnership(ownership store.Ownership) {
	s.recordChange(func(update *store.Update) { update.Ownerships = append(update.Ownerships, ownership) })
}

// ListRecords returns the Reset update with which a watch would begin now.
func (s *Store) ListRecords() store.Update {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update := store.Update{Reset: true, Revision: s.revision}
	update.Nodes = append(update.Nodes, s.nodes...)
	for name := range s.rooms {
		update.Ownerships = append(update.Ownerships, s.getOwnership(name))
	}
	slices.SortFunc(update.Ownerships, func(a, b store.Ownership) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return update
}

// ReadUpdates returns what a watch that has reached afterRevision would deliver next. If no record has
// changed since, the update is empty and reports only the store's revision.
func (s *Store) ReadUpdates(afterRevision int64) store.Update {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	firstIndex, _ := slices.BinarySearchFunc(s.history, afterRevision+1, func(c change, revision int64) int {
		return cmp.Compare(c.revision, revision)
	})
	update := store.Update{Revision: s.revision}
	for _, c := range s.history[firstIndex:] {
		c.addTo(&update)
	}
	return update
}

// Watch implements store.Store.
func (s *Store) Watch(ctx context.Context, handle func(store.Update)) error {
	reset := s.ListRecords()
	handle(reset)
	revision := reset.Revision
	for {
		changed := s.getChangeSignal()
		if update := s.ReadUpdates(revision); update.Revision > revision {
			revision = update.Revision
			handle(update)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *Store) getChangeSignal() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed
}
