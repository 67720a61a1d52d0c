package metrics

import (
	"context"
	"errors"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// Values of the operation label.
const (
	operationClaim   = "claim"
	operationCommit  = "commit"
	operationRenewal = "renewal"
)

type measuredStore struct {
	store.Store
	metrics *Metrics
}

// MeasureStore returns a store that records the latency and errors of inner's claims, commits and renewals.
func (m *Metrics) MeasureStore(inner store.Store) store.Store {
	return measuredStore{inner, m}
}

func (s measuredStore) Claim(ctx context.Context, claim store.Claim) (_ store.ClaimResult, err error) {
	defer s.recordOperation(operationClaim, time.Now(), &err)
	return s.Store.Claim(ctx, claim)
}

func (s measuredStore) Commit(ctx context.Context, commit store.Commit) (err error) {
	defer s.recordOperation(operationCommit, time.Now(), &err)
	return s.Store.Commit(ctx, commit)
}

func (s measuredStore) RenewLease(ctx context.Context, incarnation string) (_ int64, err error) {
	defer s.recordOperation(operationRenewal, time.Now(), &err)
	return s.Store.RenewLease(ctx, incarnation)
}

func (s measuredStore) recordOperation(operation string, startedAt time.Time, err *error) {
	s.metrics.storeDurations.WithLabelValues(operation).Observe(time.Since(startedAt).Seconds())
	if *err != nil && !errors.Is(*err, store.ErrFenced) {
		s.metrics.storeErrors.WithLabelValues(operation).Inc()
	}
}
