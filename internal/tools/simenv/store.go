// Package simenv has the stand-ins for a store, a token and a media path that both simulators use.
package simenv

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// WatchProgressInterval equals that of package etcdstore.
const WatchProgressInterval = 150 * time.Millisecond

// ErrStoreTimeout is the error of every call of a TimeoutStore.
var ErrStoreTimeout = errors.New("store request timed out")

// TimeoutStore fails every call that a node makes with an unknown outcome.
type TimeoutStore struct{ store.Store }

// Commit implements store.Store.
func (TimeoutStore) Commit(context.Context, store.Commit) error { return ErrStoreTimeout }

// DeleteRoom implements store.Store.
func (TimeoutStore) DeleteRoom(context.Context, store.Fence) error { return ErrStoreTimeout }

// ReleaseRoom implements store.Store.
func (TimeoutStore) ReleaseRoom(context.Context, store.Release) error { return ErrStoreTimeout }

// PutNode implements store.Store.
func (TimeoutStore) PutNode(context.Context, store.NodeRecord) error { return ErrStoreTimeout }

// SweepNode implements store.Store.
func (TimeoutStore) SweepNode(context.Context, store.Lapse) error { return ErrStoreTimeout }

// RemoveNode implements store.Store.
func (TimeoutStore) RemoveNode(context.Context, store.Lapse) error { return ErrStoreTimeout }

// Claim implements store.Store.
func (TimeoutStore) Claim(context.Context, store.Claim) (store.ClaimResult, error) {
	return store.ClaimResult{}, ErrStoreTimeout
}

// GetOwnership implements store.Store.
func (TimeoutStore) GetOwnership(context.Context, string) (store.Ownership, error) {
	return store.Ownership{}, ErrStoreTimeout
}

// RenewLease implements store.Store.
func (TimeoutStore) RenewLease(context.Context, string) (int64, error) {
	return 0, ErrStoreTimeout
}

// PutReports implements store.Store.
func (TimeoutStore) PutReports(context.Context, string, map[string][]byte) error {
	return ErrStoreTimeout
}

// TakeReports implements store.Store.
func (TimeoutStore) TakeReports(context.Context, string) ([][]byte, error) {
	return nil, ErrStoreTimeout
}

// ListLeases implements store.Store.
func (TimeoutStore) ListLeases(context.Context) (map[string]int64, error) {
	return nil, ErrStoreTimeout
}

// ReadSegments implements store.Store.
func (TimeoutStore) ReadSegments(context.Context, store.SegmentRange) ([]store.Segment, error) {
	return nil, ErrStoreTimeout
}

// ListPendingRecordings implements store.Store.
func (TimeoutStore) ListPendingRecordings(context.Context, string, int) ([]store.PendingRecording, error) {
	return nil, ErrStoreTimeout
}
