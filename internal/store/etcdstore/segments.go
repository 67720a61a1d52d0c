package etcdstore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// ReadSegments implements store.Store.
func (s *Store) ReadSegments(ctx context.Context, selection store.SegmentRange) ([]store.Segment, error) {
	keys := newRoomKeys(selection.Room)
	return executeAndDecode(ctx, s, bulkTimeout, decodeSegments, clientv3.OpGet(keys.formatSegmentKey(selection.After)+"\x00",
		clientv3.WithRange(clientv3.GetPrefixRangeEnd(keys.segmentPrefix)), clientv3.WithLimit(int64(selection.Limit))))
}

// decodeSegments decodes the first operation of result. A segment is stored as a batch whose index is its last sequence.
func decodeSegments(result outcome) (segments []store.Segment, _ error) {
	for _, entry := range result.getEntries(0) {
		var record recordpb.Batch
		if err := decodeRecord(entry, &record); err != nil {
			return nil, err
		}
		segments = append(segments, store.Segment{LastSequence: record.Index, Epoch: record.Epoch, Data: record.Data})
	}
	return segments, nil
}

// buildSegmentWrites returns the operations of commit on the message history.
func buildSegmentWrites(keys roomKeys, commit store.Commit) (writes []clientv3.Op, _ error) {
	if commit.DeleteSegmentsThrough > 0 {
		writes = append(writes, clientv3.OpDelete(keys.segmentPrefix, clientv3.WithRange(keys.formatSegmentKey(commit.DeleteSegmentsThrough)+"\x00")))
	}
	if len(commit.Segment.Data) == 0 {
		return writes, nil
	}
	key := keys.formatSegmentKey(commit.Segment.LastSequence)
	value, err := encodeRecord(key, &recordpb.Batch{
		Format: finalizedFormat, Index: commit.Segment.LastSequence, Epoch: commit.Epoch, Data: commit.Segment.Data,
	})
	return append(writes, clientv3.OpPut(key, value)), err
}

func listSegmentDeletions(keys roomKeys) []clientv3.Op {
	return []clientv3.Op{clientv3.OpDelete(keys.segmentPrefix, clientv3.WithPrefix())}
}

// listLogDeletions returns the operations that delete a room's log with its segments and its pending recording.
func listLogDeletions(keys roomKeys) []clientv3.Op {
	return append(listSegmentDeletions(keys), clientv3.OpDelete(keys.logPrefix, clientv3.WithPrefix()), clientv3.OpDelete(keys.pendingRecording))
}
