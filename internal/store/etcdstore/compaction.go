package etcdstore

import (
	"context"
	"errors"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/compactor"
)

const compactionInterval = compactor.NodeInterval

// RunCompaction discards etcd's old revisions, of all keys, and the expired logs of released rooms, until
// ctx ends. Any number of nodes may run it: each costs a few small requests per interval, and one of
// them does the work.
func (s *Store) RunCompaction(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.newCompactor().Run(ctx) })
	tasks.Go(func() { s.monitorUsage(ctx) })
	for {
		previous, err := s.getKnownRevision()
		if err != nil || !sleep.For(ctx, compactionInterval) {
			return
		}
		if err := s.deleteExpiredLogs(ctx, previous.revision); err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrStoreLost) {
			s.logger.Warn("sweep of the stored rooms failed", "error", err)
		}
	}
}

func (s *Store) newCompactor() compactor.Compactor {
	return compactor.Compactor{
		Server: preferredMember{s.pool}, ErrCompacted: rpctypes.ErrGRPCCompacted, Interval: compactionInterval, Logger: s.logger,
	}
}

// preferredMember is a compactor.Server that uses the member that last gave a correct reply. It does not
// hedge, because a compaction takes seconds.
type preferredMember struct{ pool *pool }

func (m preferredMember) newClient() etcdserverpb.KVClient {
	memberIndex, _ := m.pool.hedger.getPreferredMember()
	return etcdserverpb.NewKVClient(m.pool.connections[memberIndex])
}

func (m preferredMember) Txn(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	return m.newClient().Txn(ctx, request)
}

func (m preferredMember) Compact(ctx context.Context, request *etcdserverpb.CompactionRequest) (*etcdserverpb.CompactionResponse, error) {
	return m.newClient().Compact(ctx, request)
}
