package etcdstore

import (
	"context"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

const (
	// usageInterval separates a node's requests for the size of the database.
	usageInterval = 5 * time.Second
	// nearlyFullUsage is above the usage at which RsfuStoreFilling fires, and below that at which the backlog evicts webhooks.
	nearlyFullUsage = 0.73
)

// IsNearlyFull implements store.Store. It is updated while RunCompaction runs.
func (s *Store) IsNearlyFull() bool {
	return s.isNearlyFull.Load()
}

// monitorUsage keeps the last result while no member answers, because nothing is written then.
func (s *Store) monitorUsage(ctx context.Context) {
	for {
		if usage, err := (Backlog{store: s}).ReadQuotaUsage(ctx); err == nil {
			if isNearlyFull := usage >= nearlyFullUsage; s.isNearlyFull.Swap(isNearlyFull) != isNearlyFull {
				s.logger.Warn("store usage changed", "refuses_messages", isNearlyFull, "quota_percent", int(100*usage))
			}
		}
		if !sleep.For(ctx, usageInterval) {
			return
		}
	}
}
