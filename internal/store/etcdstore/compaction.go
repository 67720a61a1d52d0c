package etcdstore

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
)

// compactionInterval is both the period of compaction and the minimum history that it keeps.
const compactionInterval = 30 * time.Second

// RunCompaction discards etcd's old revisions, of all keys, and the expired logs of released rooms, until
// ctx ends or the store is lost. Any number of nodes may run it: each costs one small transaction per
// interval, and one of them compacts.
func (s *Store) RunCompaction(ctx context.Context) {
	var previousRevision int64
	for {
		revision, err := s.compactHistory(ctx, previousRevision)
		switch {
		case err == nil:
			previousRevision = revision
		case ctx.Err() != nil || errors.Is(err, store.ErrStoreLost):
			return
		default:
			s.logger.Warn("store compaction failed", "error", err)
		}
		if !sleep(ctx, compactionInterval) {
			return
		}
	}
}

// compactHistory compacts up to previousRevision and deletes expired logs, unless previousRevision is 0 or
// a node has begun a compaction since that revision. It returns the current revision.
func (s *Store) compactHistory(ctx context.Context, previousRevision int64) (int64, error) {
	if previousRevision == 0 {
		return s.readRevision(ctx)
	}
	callID := rand.Text()
	election, err := s.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireRevision(compactionKey, "<", previousRevision+1)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(compactionKey, callID)},
		onFailure:  []clientv3.Op{clientv3.OpGet(compactionKey)},
	})
	if err != nil || (!election.succeeded && !election.hasValue(0, callID)) {
		return election.revision, err
	}
	_, err = callHedged(ctx, &s.pool.hedger, bulkTimeout, func(ctx context.Context, memberIndex int) (*clientv3.CompactResponse, error) {
		return s.pool.newKVClient(memberIndex).Compact(ctx, previousRevision)
	})
	if errors.Is(err, rpctypes.ErrCompacted) {
		err = nil
	}
	return election.revision, errors.Join(err, s.deleteExpiredLogs(ctx, time.Now()))
}
