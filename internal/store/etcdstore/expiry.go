package etcdstore

import (
	"context"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
)

// expiryPageSize is the number of logs that one transaction deletes.
const expiryPageSize = 32

// ReleaseRoom implements store.Store.
func (s *Store) ReleaseRoom(ctx context.Context, release store.Release) error {
	return s.deleteOwnership(ctx, release.Fence, clientv3.OpPut(formatExpiryPrefix(release.ExpiresAt)+release.Room, ""))
}

// formatExpiryPrefix returns prefixes that sort in the order of expiresAt.
func formatExpiryPrefix(expiresAt time.Time) string {
	return fmt.Sprintf("%s%016x/", expiryPrefix, expiresAt.Unix())
}

// deleteExpiredLogs deletes the logs of the released rooms that expired in a second before now.
func (s *Store) deleteExpiredLogs(ctx context.Context, now time.Time) error {
	readPage := clientv3.OpGet(expiryPrefix, clientv3.WithRange(formatExpiryPrefix(now)), clientv3.WithLimit(expiryPageSize))
	for {
		page, err := s.executeOperations(ctx, requestTimeout, readPage)
		if err != nil || len(page.getEntries(0)) == 0 {
			return err
		}
		var deletions []clientv3.Op
		for _, expiry := range page.getEntries(0) {
			deletions = append(deletions, buildLogDeletion(expiry))
		}
		if _, err := s.executeOperations(ctx, requestTimeout, deletions...); err != nil {
			return err
		}
	}
}

// buildLogDeletion deletes the key of expiry unless a later release has rewritten it. It keeps the log if
// the room has an owner or a later commit, because that owner deletes or releases the room itself.
func buildLogDeletion(expiry *mvccpb.KeyValue) clientv3.Op {
	expiryKey := string(expiry.Key)
	_, room, _ := strings.Cut(strings.TrimPrefix(expiryKey, expiryPrefix), "/")
	keys := newRoomKeys(room)
	deleteLog := transaction{
		conditions: []clientv3.Cmp{requireMissing(keys.owner), requireRevision(keys.logPrefix, "<", expiry.ModRevision).WithPrefix()},
		onSuccess:  []clientv3.Op{clientv3.OpDelete(keys.logPrefix, clientv3.WithPrefix())},
	}
	return transaction{
		conditions: []clientv3.Cmp{requireRevision(expiryKey, "=", expiry.ModRevision)},
		onSuccess:  []clientv3.Op{clientv3.OpDelete(expiryKey), deleteLog.toOperation()},
	}.toOperation()
}
