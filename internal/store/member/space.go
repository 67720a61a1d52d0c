package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

const (
	spaceCheckInterval = 500 * time.Millisecond
	// A database below maxFileShare of the quota has room for writes. A defragmented one must be below
	// maxLiveShare; the gap between the two keeps a nearly full store from defragmenting in a loop.
	maxFileShare = 0.95
	maxLiveShare = 0.9
)

// runSpaceRecovery clears etcd's NOSPACE alarm whenever the live data fits the quota, until ctx ends.
func (m *member) runSpaceRecovery(ctx context.Context, running *server) {
	var loggedError string
	for sleep(ctx, spaceCheckInterval) {
		if len(running.listSpaceAlarms()) == 0 {
			loggedError = ""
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
	if !sleep(ctx, 2*spaceCheckInterval) {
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
	database, quota := s.Backend(), float64(s.Cfg.QuotaBackendBytes)
	if !s.isLiveDataTooLarge && float64(database.Size()) < maxFileShare*quota {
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
	}
	if s.isLiveDataTooLarge = float64(database.SizeInUse()) >= maxLiveShare*quota; s.isLiveDataTooLarge {
		return fmt.Errorf("live data exceeds %.0f%% of the quota of %d MiB; raise --quota-mib", 100*maxLiveShare, s.Cfg.QuotaBackendBytes>>20)
	}
	return nil
}

// readCompactedRevision returns the revision of the last compaction that has finished.
func readCompactedRevision(database backend.Backend) int64 {
	transaction := database.ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	revision, _ := mvcc.UnsafeReadFinishedCompact(transaction)
	return revision
}
