package etcdstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// expiryPageSize is the number of logs that one transaction deletes.
const expiryPageSize = 32

// expiryIndex is a set of keys, each of which names a time and a released room whose data expires then.
type expiryIndex struct {
	prefix        string
	listDeletions func(roomKeys) []clientv3.Op
}

var (
	logExpiries     = expiryIndex{prefix: expiryPrefix, listDeletions: listLogDeletions}
	segmentExpiries = expiryIndex{prefix: segmentExpiryPrefix, listDeletions: listSegmentDeletions}
)

// ReleaseRoom implements store.Store.
func (s *Store) ReleaseRoom(ctx context.Context, release store.Release) error {
	keys := newRoomKeys(release.Room)
	lastBatchKey := keys.formatBatchKey(release.NextIndex - 1)
	writes, err := executeAndDecode(ctx, s, requestTimeout,
		func(result outcome) ([]clientv3.Op, error) { return buildSnapshotMerge(keys, result) },
		clientv3.OpGet(identityKey), clientv3.OpGet(lastBatchKey), clientv3.OpGet(keys.snapshot))
	// An unreadable log is released as it is.
	if err != nil && !errors.Is(err, store.ErrUnreadableRecord) {
		return err
	}
	writes = append(writes, buildMarkerPut(logExpiries.formatPrefix(release.ExpiresAt)+release.Room))
	if !release.SegmentsExpireAt.IsZero() && release.SegmentsExpireAt.Before(release.ExpiresAt) {
		writes = append(writes, buildMarkerPut(segmentExpiries.formatPrefix(release.SegmentsExpireAt)+release.Room))
	}
	return s.deleteOwnership(ctx, release.Fence, writes...)
}

// buildSnapshotMerge returns the operations that move a snapshot into the last batch, because each key
// of a released room slows every compaction. result has read the identity, that batch and the snapshot.
// There are none in a store of baseFormat, or if the snapshot belongs to an earlier batch.
func buildSnapshotMerge(keys roomKeys, result outcome) ([]clientv3.Op, error) {
	var identity recordpb.Identity
	var batch recordpb.Batch
	var snapshot recordpb.Snapshot
	err := errors.Join(decodeOptionalRecord(result, 0, &identity), decodeOptionalRecord(result, 1, &batch), decodeOptionalRecord(result, 2, &snapshot))
	if err != nil || identity.Format < mergedSnapshotFormat || snapshot.Index == 0 || snapshot.Index != batch.Index {
		return nil, err
	}
	batch.Format, batch.Snapshot = mergedSnapshotFormat, snapshot.Data
	batchKey := keys.formatBatchKey(batch.Index)
	merged, err := encodeRecord(batchKey, &batch)
	return []clientv3.Op{clientv3.OpPut(batchKey, merged), clientv3.OpDelete(keys.snapshot)}, err
}

// deleteExpiredLogs deletes the expired logs and segments and runs a step of addChecksums, unless a node has begun a sweep since previousRevision.
func (s *Store) deleteExpiredLogs(ctx context.Context, previousRevision int64) error {
	callID := rand.Text()
	election, err := s.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireRevision(sweepKey, "<", previousRevision+1)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(sweepKey, callID)},
		onFailure:  []clientv3.Op{clientv3.OpGet(sweepKey)},
	})
	if err != nil || (!election.succeeded && !election.hasValue(callID)) {
		return err
	}
	err = errors.Join(s.deleteExpiredData(ctx, logExpiries, time.Now()), s.deleteExpiredData(ctx, segmentExpiries, time.Now()))
	if err != nil || !s.IsFinalized() {
		return err
	}
	return checksumMigration{s}.addChecksums(ctx, compactionInterval/3)
}

// formatPrefix returns prefixes that sort in the order of expiresAt.
func (i expiryIndex) formatPrefix(expiresAt time.Time) string {
	return fmt.Sprintf("%s%016x/", i.prefix, expiresAt.Unix())
}

// deleteExpiredData deletes the data of index that expired in a second before now.
func (s *Store) deleteExpiredData(ctx context.Context, index expiryIndex, now time.Time) error {
	readPage := clientv3.OpGet(index.prefix, clientv3.WithRange(index.formatPrefix(now)), clientv3.WithLimit(expiryPageSize))
	for {
		page, err := s.executeOperations(ctx, requestTimeout, readPage)
		if err != nil || len(page.getEntries(0)) == 0 {
			return err
		}
		var deletions []clientv3.Op
		for _, expiry := range page.getEntries(0) {
			deletions = append(deletions, index.buildDeletion(expiry))
		}
		if _, err := s.executeOperations(ctx, requestTimeout, deletions...); err != nil {
			return err
		}
	}
}

// buildDeletion deletes the key of expiry unless a later release has rewritten it. It keeps the data if
// the room has an owner or a later commit, because that owner deletes or releases the room itself.
func (i expiryIndex) buildDeletion(expiry *mvccpb.KeyValue) clientv3.Op {
	expiryKey := string(expiry.Key)
	_, room, _ := strings.Cut(strings.TrimPrefix(expiryKey, i.prefix), "/")
	keys := newRoomKeys(room)
	deleteData := transaction{
		conditions: []clientv3.Cmp{requireMissing(keys.owner), requireRevision(keys.logPrefix, "<", expiry.ModRevision+1).WithPrefix()},
		onSuccess:  i.listDeletions(keys),
	}
	return transaction{
		conditions: []clientv3.Cmp{requireRevision(expiryKey, "=", expiry.ModRevision)},
		onSuccess:  []clientv3.Op{clientv3.OpDelete(expiryKey), deleteData.toOperation()},
	}.toOperation()
}
