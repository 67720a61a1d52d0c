package memstore

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

// ListPendingRecordings implements store.Store.
func (s *Store) ListPendingRecordings(_ context.Context, afterRoom string, limit int) (entries []store.PendingRecording, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rooms := maps.Clone(s.rooms)
	maps.Copy(rooms, s.released)
	for _, name := range slices.Sorted(maps.Keys(rooms)) {
		if data := rooms[name].pendingRecording; len(data) > 0 && name > afterRoom && len(entries) < limit {
			entries = append(entries, store.PendingRecording{Room: name, Data: data})
		}
	}
	return entries, nil
}

func (r *room) updatePendingRecording(commit store.Commit) {
	if len(commit.PendingRecording) > 0 || commit.DeletesPendingRecording {
		r.pendingRecording = bytes.Clone(commit.PendingRecording)
	}
}
