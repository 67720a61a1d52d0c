package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
)

// RenewLease implements store.Store. It also detects a rollback that the writes of other nodes have hidden from the
// store's revision: the lease is then older than its last confirmed renewal.
func (s *Store) RenewLease(ctx context.Context, incarnation string) (int64, error) {
	value, _ := s.renewals.Load(incarnation)
	last, _ := value.(knownRevision)
	requestedAt := time.Now()
	revision, err := s.writeLease(ctx, leasePrefix+incarnation, last)
	if err == nil {
		s.renewals.Store(incarnation, knownRevision{revision: revision, recordedAt: requestedAt})
	}
	return revision, err
}

func (s *Store) writeLease(ctx context.Context, key string, last knownRevision) (int64, error) {
	// A rollback restarts a member, which breaks its connection.
	if !s.pool.hasConnectedSince(last.recordedAt) {
		result, err := s.executeOperations(ctx, requestTimeout, clientv3.OpPut(key, ""))
		return result.revision, err
	}
	// A missing lease has been removed by a sweep.
	isRolledBack := transaction{
		conditions: []clientv3.Cmp{requireRevision(key, ">", 0), requireRevision(key, "<", last.revision)},
		onFailure:  []clientv3.Op{clientv3.OpPut(key, "")},
	}
	revision, err := executeAndDecode(ctx, s, requestTimeout, func(result outcome) (int64, error) {
		if result.getNested(0).succeeded {
			return 0, fmt.Errorf("%w: key %q is older than its renewal at %d", errRevisionFell, key, last.revision)
		}
		return result.revision, nil
	}, isRolledBack.toOperation())
	if errors.Is(err, errRevisionFell) && !errors.Is(err, store.ErrStoreLost) {
		err = s.detectLoss(err, last)
	}
	return revision, err
}
