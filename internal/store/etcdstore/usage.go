package etcdstore

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// usageInterval separates a node's requests for the size of the database.
	usageInterval = 5 * time.Second
	// nearlyFullDivisor gives the part of etcd's quota at which the store is nearly full. That is 60% of --quota-mib,
	// because a member gives etcd three times that quota.
	nearlyFullDivisor = 5
)

// IsNearlyFull implements store.Store. It is updated while RunCompaction runs.
func (s *Store) IsNearlyFull() bool {
	return s.isNearlyFull.Load()
}

// monitorUsage keeps the last result while no member answers, because nothing is written then.
func (s *Store) monitorUsage(ctx context.Context) {
	for {
		if status, err := s.readStatus(ctx); err == nil {
			isNearlyFull := status.DbSizeQuota > 0 && status.DbSizeInUse >= status.DbSizeQuota/nearlyFullDivisor
			if s.isNearlyFull.Swap(isNearlyFull) != isNearlyFull {
				s.logger.Warn("store usage changed", "refuses_messages", isNearlyFull, "used_mib", status.DbSizeInUse>>20)
			}
		}
		if !sleep(ctx, usageInterval) {
			return
		}
	}
}

// readStatus does not hedge. A member answers it without a quorum, so an answer must not make it the preferred one.
func (s *Store) readStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	memberIndex, _ := s.pool.hedger.getPreferredMember()
	return etcdserverpb.NewMaintenanceClient(s.pool.connections[memberIndex]).Status(ctx, &etcdserverpb.StatusRequest{})
}
