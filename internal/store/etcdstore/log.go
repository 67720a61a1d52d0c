package etcdstore

import (
	"cmp"
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

const (
	// claimPageSize is the number of keys that a claim reads in its transaction, which delays every other
	// write of the cluster. It holds the whole log of a room whose clients keep up.
	claimPageSize = 128
	// logPageSize is the number of keys in any other read of a log.
	logPageSize = 2048
)

// logPage is a part of a log, in key order.
type logPage struct {
	store.Log
	revision int64
	// nextKey is where the next page starts, or "" on the last page.
	nextKey string
}

// ReadLog implements store.Store.
func (s *Store) ReadLog(ctx context.Context, room string) (store.Log, error) {
	keys := newRoomKeys(room)
	return s.completeLog(ctx, keys, logPage{nextKey: keys.logPrefix})
}

// completeLog reads the pages after first, all at first.revision. A revision of 0 means the current one.
func (s *Store) completeLog(ctx context.Context, keys roomKeys, first logPage) (store.Log, error) {
	whole := first
	whole.InstanceOffset = s.instanceOffset
	decode := func(result outcome) (logPage, error) { return decodeLogPage(keys, result) }
	for whole.nextKey != "" {
		page, err := executeAndDecode(ctx, s, bulkTimeout, decode, clientv3.OpGet(whole.nextKey,
			clientv3.WithRange(clientv3.GetPrefixRangeEnd(keys.logPrefix)), clientv3.WithLimit(logPageSize), clientv3.WithRev(whole.revision)))
		if err != nil {
			return store.Log{}, err
		}
		whole.Batches = append(whole.Batches, page.Batches...)
		whole.keepNewerSnapshot(page.SnapshotIndex, page.Snapshot)
		whole.nextKey, whole.revision = page.nextKey, cmp.Or(whole.revision, page.revision)
	}
	return whole.Log, nil
}

// decodeLogPage decodes the first operation of result, a read under keys.logPrefix.
func decodeLogPage(keys roomKeys, result outcome) (logPage, error) {
	page := logPage{revision: result.revision}
	entries := result.getEntries(0)
	for _, entry := range entries {
		if err := page.addEntry(keys, entry); err != nil {
			return logPage{}, err
		}
	}
	if result.responses[0].GetResponseRange().GetMore() {
		page.nextKey = string(entries[len(entries)-1].Key) + "\x00"
	}
	return page, nil
}

func (p *logPage) addEntry(keys roomKeys, entry *mvccpb.KeyValue) error {
	if string(entry.Key) == keys.snapshot {
		var snapshot recordpb.Snapshot
		if err := decodeRecord(entry, &snapshot); err != nil {
			return err
		}
		p.keepNewerSnapshot(snapshot.Index, snapshot.Data)
		return nil
	}
	var batch recordpb.Batch
	if err := decodeRecord(entry, &batch); err != nil {
		return err
	}
	if count := len(p.Batches); count > 0 && batch.Index != p.Batches[count-1].Index+1 {
		return fmt.Errorf("%w: key %q follows batch %d", store.ErrUnreadableRecord, entry.Key, p.Batches[count-1].Index)
	}
	p.Batches = append(p.Batches, store.Batch{Index: batch.Index, Epoch: batch.Epoch, Data: batch.Data})
	p.keepNewerSnapshot(batch.Index, batch.Snapshot)
	return nil
}

func (p *logPage) keepNewerSnapshot(index uint64, snapshot []byte) {
	if len(snapshot) > 0 && index > p.SnapshotIndex {
		p.Snapshot, p.SnapshotIndex = snapshot, index
	}
}
