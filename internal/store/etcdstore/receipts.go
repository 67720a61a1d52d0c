package etcdstore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/checksum"
)

// GetReceipt implements store.Store.
func (s *Store) GetReceipt(ctx context.Context, id string) (string, error) {
	return executeAndDecode(ctx, s, requestTimeout, decodeReceipt, clientv3.OpGet(receiptPrefix+id))
}

// encodeReceipt adds a checksum only in a finalized store, because 0.3.0 expects none.
func (s *Store) encodeReceipt(receipt store.Receipt) string {
	if !s.IsFinalized() {
		return receipt.Value
	}
	return string(checksum.EncodeField([]byte(receiptPrefix+receipt.ID), []byte(receipt.Value))) + receipt.Value
}

func decodeReceipt(result outcome) (string, error) {
	for _, entry := range result.getEntries(0) {
		if checksum.IsDamaged(entry.Key, entry.Value) {
			return "", fmt.Errorf("%w: key %q fails its checksum", store.ErrUnreadableRecord, entry.Key)
		}
		if value, hasChecksum := verifyChecksum(entry); hasChecksum {
			return string(value), nil
		}
	}
	return result.getValue(0), nil
}

// PutReceipt implements store.Store.
func (s *Store) PutReceipt(ctx context.Context, receipt store.Receipt) error {
	if err := s.trimReceipts(ctx); err != nil {
		return err
	}
	key := receiptPrefix + receipt.ID
	write := transaction{onSuccess: []clientv3.Op{clientv3.OpPut(key, s.encodeReceipt(receipt))}}
	if receipt.Condition != nil {
		write.conditions = requireUnchanged(*receipt.Condition)
	}
	return s.executeWithoutReceipt(ctx, key, write)
}

// executeWithoutReceipt runs write unless receiptKey exists. It returns store.ErrFenced if only the conditions of write fail.
func (s *Store) executeWithoutReceipt(ctx context.Context, receiptKey string, write transaction) error {
	write.conditions, write.onFailure = append(write.conditions, requireMissing(receiptKey)), []clientv3.Op{clientv3.OpGet(receiptKey)}
	result, err := s.execute(ctx, write)
	if err == nil && !result.succeeded && result.getModRevision(0) == 0 {
		return store.ErrFenced
	}
	return err
}

func requireUnchanged(condition store.RoomUnchanged) []clientv3.Cmp {
	keys := newRoomKeys(condition.Room)
	conditions := []clientv3.Cmp{requireRevision(keys.owner, "<", condition.Revision+1)}
	if condition.IgnoresLog {
		return conditions
	}
	return append(conditions, requireRevision(keys.logPrefix, "<", condition.Revision+1).WithPrefix())
}

// trimReceipts deletes all but the newest store.MaxReceiptCount.
func (s *Store) trimReceipts(ctx context.Context) error {
	result, err := s.executeOperations(ctx, requestTimeout,
		clientv3.OpGet(receiptPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithSort(clientv3.SortByModRevision, clientv3.SortDescend)))
	if err != nil {
		return err
	}
	entries := result.getEntries(0)
	for _, entry := range entries[min(store.MaxReceiptCount, len(entries)):] {
		if _, err := s.executeOperations(ctx, requestTimeout, clientv3.OpDelete(string(entry.Key))); err != nil {
			return err
		}
	}
	return nil
}
