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
	key := leasePrefix + incarnation
	// A missing lease has been removed by a sweep.
	isRolledBack := transaction{
		conditions: []clientv3.Cmp{requireRevision(key, ">", 0), requireRevision(key, "<", last.revision)},
		onFailure:  []clientv3.Op{clientv3.OpPut(key, "")},
	}
	revision, err := executeAndDecode(ctx, s, requestTimeout, func(result outcome) (int64, error) {
		if result.getNested(0).succeeded {
			return 0, fmt.Errorf("%w: key %q is older than its renewal at %d", errRevisionFell, key, last.revision)
		}
		if result.getValue(1) == string(s.generation) {
			s.followsLoss.Store(true)
		}
		return result.revision, nil
	}, isRolledBack.toOperation(), clientv3.OpGet(lossKey))
	switch {
	case err == nil:
		s.renewals.Store(incarnation, knownRevision{revision: revision, recordedAt: time.Now()})
	case errors.Is(err, errRevisionFell) && !errors.Is(err, store.ErrStoreLost):
		if err = s.detectLoss(err, last); !errors.Is(err, store.ErrStoreLost) {
			s.renewals.Delete(incarnation)
		}
	}
	return revision, err
}
