package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

const (
	spaceCheckInterval = 500 * time.Millisecond
	// etcd's quota is fixed while it runs, and counts the unused end of each page. The member therefore raises the alarm itself,
	// and gives etcd this multiple of the quota. Unfavorable record sizes fill about a third of the defragmented pages.
	etcdQuotaFactor = 3
	// A database below maxFileShare of the quota has room for writes. The live data of a larger one must be below
	// maxLiveShare; the gap between the two keeps a nearly full store from defragmenting in a loop.
	maxFileShare = 0.95
	maxLiveShare = 0.9
)

func (s *server) getQuota() int64 {
	return s.Cfg.QuotaBackendBytes / etcdQuotaFactor
}

// restoreExemptSize keeps a member that starts with a file above the quota from raising the alarm of a working store.
func (s *server) restoreExemptSize() {
	database, quota := s.Backend(), s.getQuota()
	if database.Size() >= quota && len(s.listSpaceAlarms()) == 0 && measureRecords(s.KV(), database) < quota {
		s.exemptSize.Store(database.Size() - int64(maxFileShare*float64(quota)))
	}
}

// checkQuota raises etcd's NOSPACE alarm, and fails, if the database reaches the quota with addedSize more bytes.
func (s *server) checkQuota(ctx context.Context, addedSize int) error {
	if s.Backend().Size()-s.exemptSize.Load()+int64(addedSize) < s.getQuota() {
		return nil
	}
	if len(s.listSpaceAlarms()) == 0 {
		// After a failure the next check repeats the request.
		_, _ = s.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(s.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE})
	}
	return rpctypes.ErrGRPCNoSpace
}

// enforceQuota is a gRPC interceptor that applies checkQuota to each request that adds data, and reports the quota without etcdQuotaFactor.
func (s *server) enforceQuota(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	switch request.(type) {
	case *etcdserverpb.PutRequest, *etcdserverpb.TxnRequest:
		if addedSize := new(storage.BackendQuota).Cost(request); addedSize > 0 {
			if err := s.checkQuota(ctx, addedSize); err != nil {
				return nil, err
			}
		}
	}
	response, err := handle(ctx, request)
	if status, isStatus := response.(*etcdserverpb.StatusResponse); isStatus && err == nil {
		status.DbSizeQuota = s.getQuota()
	}
	return response, err
}

// resetQuotaMetric makes etcd_server_quota_backend_bytes report the quota without etcdQuotaFactor. Only this constructor sets it.
func (s *server) resetQuotaMetric() {
	storage.NewBackendQuota(s.Logger(), s.getQuota(), nil, "member")
}

// runSpaceRecovery clears etcd's NOSPACE alarm whenever the live data fits the quota, until ctx ends.
func (m *member) runSpaceRecovery(ctx context.Context, running *server) {
	var loggedError string
	for sleep.For(ctx, spaceCheckInterval) {
		if len(running.listSpaceAlarms()) == 0 {
			loggedError = ""
			_ = running.checkQuota(ctx, 0) // The database also grows by the requests to other members.
		} else if err := running.recoverSpace(ctx); err != nil && err.Error() != loggedError {
			loggedError = err.Error()
			m.logger.Error("store is full", "error", err)
		}
	}
}

func (s *server) listSpaceAlarms() []*etcdserverpb.AlarmMember {
	return slices.DeleteFunc(s.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool { return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE })
}

// recoverSpace shrinks this member's database. The leader also discards the cluster's history before that, and
// disarms the alarms of all members afterward, because the member that raised one may be down.
func (s *server) recoverSpace(ctx context.Context) error {
	if s.Leader() != s.MemberID() {
		return s.shrinkDatabase()
	}
	_, err := s.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: s.KV().Rev(), Physical: true})
	if err != nil && !errors.Is(err, mvcc.ErrCompacted) {
		return fmt.Errorf("compact: %w", err)
	}
	// Meanwhile the followers notice the alarm and shrink their own databases.
	if !sleep.For(ctx, 2*spaceCheckInterval) {
		return nil
	}
	if err := s.shrinkDatabase(); err != nil {
		return err
	}
	for _, alarm := range s.listSpaceAlarms() {
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := s.Alarm(ctx, request); err != nil {
			return fmt.Errorf("disarm the alarm of member %x: %w", alarm.MemberID, err)
		}
	}
	return nil
}

func (s *server) shrinkDatabase() error {
	database, quota := s.Backend(), float64(s.getQuota())
	if !s.isLiveDataTooLarge && float64(database.Size()-s.exemptSize.Load()) < maxFileShare*quota {
		return nil
	}
	// The pages that a compaction has freed count as used until the next commit.
	database.ForceCommit()
	// Partly empty pages count as used too, so only a defragmentation measures the live data. It shrinks only by a compaction.
	compactedRevision := readCompactedRevision(database)
	if !s.isLiveDataTooLarge || compactedRevision != s.defragmentedRevision {
		if err := s.Defragment(); err != nil {
			return err
		}
		s.defragmentedRevision = compactedRevision
		maxLiveSize := int64(maxLiveShare * quota)
		if s.isLiveDataTooLarge = measureRecords(s.KV(), database) >= maxLiveSize; !s.isLiveDataTooLarge {
			s.exemptSize.Store(max(0, database.Size()-maxLiveSize))
		}
	}
	if s.isLiveDataTooLarge {
		return fmt.Errorf("live data exceeds %.0f%% of the quota of %d MiB; raise --quota-mib", 100*maxLiveShare, s.getQuota()>>20)
	}
	return nil
}

// measureRecords returns the size in bytes of the keys, the values and their headers in database.
func measureRecords(keyStore mvcc.KV, database backend.Backend) (size int64) {
	lastRevision := keyStore.Rev()
	transaction := database.ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	var countedRevision []byte
	visitRecords(transaction, lastRevision, func(revision, record []byte) {
		if bytes.Compare(revision, countedRevision) > 0 {
			countedRevision, size = revision, size+int64(len(revision)+len(record))
		}
	})
	return size
}

// readCompactedRevision returns the revision of the last compaction that has finished.
func readCompactedRevision(database backend.Backend) int64 {
	transaction := database.ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	revision, _ := mvcc.UnsafeReadFinishedCompact(transaction)
	return revision
}
