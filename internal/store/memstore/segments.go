package memstore

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/wovenleaf/rsfu/internal/store"
)

// ReadSegments implements store.Store.
func (s *Store) ReadSegments(_ context.Context, selection store.SegmentRange) (segments []store.Segment, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, segment := range cmp.Or(s.rooms[selection.Room], s.released[selection.Room], &room{}).segments {
		if segment.LastSequence > selection.After && len(segments) < selection.Limit {
			segments = append(segments, segment)
		}
	}
	return segments, nil
}

// IsNearlyFull implements store.Store. A store in memory has no quota.
func (*Store) IsNearlyFull() bool {
	return false
}

func (r *room) updateSegments(commit store.Commit) {
	r.segments = slices.DeleteFunc(r.segments, func(segment store.Segment) bool { return segment.LastSequence <= commit.DeleteSegmentsThrough })
	if added := commit.Segment; len(added.Data) > 0 {
		r.segments = append(r.segments, store.Segment{LastSequence: added.LastSequence, Epoch: commit.Epoch, Data: bytes.Clone(added.Data)})
	}
}
