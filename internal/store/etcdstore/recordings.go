package etcdstore

import (
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// ListPendingRecordings implements store.Store.
func (s *Store) ListPendingRecordings(ctx context.Context, afterRoom string, limit int) ([]store.PendingRecording, error) {
	return executeAndDecode(ctx, s, bulkTimeout, decodePendingRecordings, clientv3.OpGet(recordingPrefix+afterRoom+"\x00",
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(recordingPrefix)), clientv3.WithLimit(int64(limit))))
}

// decodePendingRecordings decodes the first operation of result. An entry is stored as a batch without an index.
func decodePendingRecordings(result outcome) (entries []store.PendingRecording, _ error) {
	for _, entry := range result.getEntries(0) {
		var record recordpb.Batch
		if err := decodeRecord(entry, &record); err != nil {
			return nil, err
		}
		entries = append(entries, store.PendingRecording{Room: strings.TrimPrefix(string(entry.Key), recordingPrefix), Data: record.Data})
	}
	return entries, nil
}

// buildRecordingWrites returns the operations of commit on the index of pending recordings.
func buildRecordingWrites(keys roomKeys, commit store.Commit) ([]clientv3.Op, error) {
	switch {
	case len(commit.PendingRecording) > 0:
		value, err := encodeRecord(keys.pendingRecording, &recordpb.Batch{Format: finalizedFormat, Data: commit.PendingRecording})
		return []clientv3.Op{clientv3.OpPut(keys.pendingRecording, value)}, err
	case commit.DeletesPendingRecording:
		return []clientv3.Op{clientv3.OpDelete(keys.pendingRecording)}, nil
	default:
		return nil, nil
	}
}
