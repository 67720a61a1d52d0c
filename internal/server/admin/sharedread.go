package admin

import (
	"context"
	"sync/atomic"

	"github.com/wovenleaf/rsfu/internal/store"
)

// sharedRead lets concurrent requests share one read of all records. A request takes only the result of a read
// that started after it did, so it still sees every saved change.
type sharedRead struct {
	startedCount atomic.Int64
	// last holds the latest result while no read runs.
	last chan numberedRecords
}

type numberedRecords struct {
	records store.Update
	number  int64
}

func newSharedRead() *sharedRead {
	r := &sharedRead{last: make(chan numberedRecords, 1)}
	r.last <- numberedRecords{}
	return r
}

// getRecords calls read unless another call has done so meanwhile. The result must not be modified.
func (r *sharedRead) getRecords(ctx context.Context, read func(context.Context) (store.Update, error)) (store.Update, error) {
	earlierCount := r.startedCount.Load()
	var last numberedRecords
	select {
	case last = <-r.last:
	case <-ctx.Done():
		return store.Update{}, ctx.Err()
	}
	defer func() { r.last <- last }()
	if last.number <= earlierCount {
		number := r.startedCount.Add(1)
		records, err := read(ctx)
		if err != nil {
			return records, err
		}
		last = numberedRecords{records, number}
	}
	return last.records, nil
}
