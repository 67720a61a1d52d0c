package etcdstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/store/checksum"
)

// Release 0.1.0 wrote no checksums. Its identity is replaced by the finalization, and its owner and node records by
// claims and sweeps. Its logs are rewritten after the finalization, in steps that any node can continue.

const (
	// checksumCursorKey has the next key of the logs to rewrite, or checksumsAddedValue.
	checksumCursorKey   = "rsfu/checksum-cursor"
	checksumsAddedValue = "done"
	checksumPageSize    = 256
	// maxOldLogRetention is the longest time for which a released room of 0.1.0 can matter.
	maxOldLogRetention = auth.MaxTokenLifetime + auth.MaxClockSkew
)

// checksumMigration rewrites those logs.
type checksumMigration struct{ store *Store }

// addChecksums continues the rewrite for about duration.
func (m checksumMigration) addChecksums(ctx context.Context, duration time.Duration) error {
	read, err := m.store.executeOperations(ctx, requestTimeout, clientv3.OpGet(checksumCursorKey))
	if err != nil || read.hasValue(checksumsAddedValue) {
		return err
	}
	cursor := read.getValue(0)
	if !strings.HasPrefix(cursor, logPrefix) {
		cursor = logPrefix
	}
	for deadline := time.Now().Add(duration); cursor != checksumsAddedValue && time.Now().Before(deadline); {
		if cursor, err = m.addChecksumsToPage(ctx, cursor); err != nil {
			return err
		}
	}
	_, err = m.store.executeOperations(ctx, requestTimeout, clientv3.OpPut(checksumCursorKey, cursor))
	return err
}

func (m checksumMigration) addChecksumsToPage(ctx context.Context, cursor string) (nextCursor string, err error) {
	page, err := m.store.executeOperations(ctx, bulkTimeout,
		clientv3.OpGet(cursor, clientv3.WithRange(clientv3.GetPrefixRangeEnd(logPrefix)), clientv3.WithLimit(checksumPageSize)))
	if err != nil {
		return "", err
	}
	entries := page.getEntries(0)
	for _, entry := range entries {
		if lacksChecksum(entry) {
			if err := m.addChecksum(ctx, string(entry.Key)); err != nil {
				return "", fmt.Errorf("add a checksum to key %q: %w", entry.Key, err)
			}
		}
	}
	if len(entries) < checksumPageSize {
		return checksumsAddedValue, nil
	}
	return string(entries[len(entries)-1].Key) + "\x00", nil
}

// addChecksum takes the value on which a majority of the members agree, so that no member's damage gets a valid checksum.
func (m checksumMigration) addChecksum(ctx context.Context, key string) error {
	entry, err := m.readMajorityEntry(ctx, key)
	if err != nil || !lacksChecksum(entry) {
		return err
	}
	escapedRoom, _, _ := strings.Cut(strings.TrimPrefix(key, logPrefix), "/")
	room, err := url.PathUnescape(escapedRoom)
	if err != nil {
		return err
	}
	// The write makes the expiry of a released room obsolete; see buildDeletion.
	renewExpiry := transaction{
		conditions: []clientv3.Cmp{requireMissing(newRoomKeys(room).owner)},
		onSuccess:  []clientv3.Op{buildMarkerPut(logExpiries.formatPrefix(time.Now().Add(maxOldLogRetention)) + room)},
	}
	_, err = m.store.execute(ctx, transaction{
		conditions: []clientv3.Cmp{requireRevision(key, "=", entry.ModRevision)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(key, string(checksum.EncodeField(entry.Key, entry.Value))+string(entry.Value)), renewExpiry.toOperation()},
	})
	return err
}

// readMajorityEntry returns an entry without a value for a missing key.
func (m checksumMigration) readMajorityEntry(ctx context.Context, key string) (*mvccpb.KeyValue, error) {
	type version struct {
		value    string
		revision int64
	}
	voteCounts, failures := map[version]int{}, errors.New("no majority of the members has one value")
	for memberIndex := range m.store.pool.connections {
		memberContext, cancel := context.WithTimeout(ctx, requestTimeout)
		read, err := m.store.executeOnMember(memberContext, memberIndex, 0, clientv3.OpGet(key))
		if cancel(); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		vote := version{read.getValue(0), read.getModRevision(0)}
		if voteCounts[vote]++; isMajority(voteCounts[vote], len(m.store.pool.connections)) {
			return &mvccpb.KeyValue{Key: []byte(key), Value: []byte(vote.value), ModRevision: vote.revision}, nil
		}
	}
	return nil, failures
}
