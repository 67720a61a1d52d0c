package etcdstore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
)

// GetReceipt implements store.Store.
func (s *Store) GetReceipt(ctx context.Context, id string) (string, error) {
	return executeAndDecode(ctx, s, requestTimeout, func(result outcome) (string, error) { return result.getValue(0), nil }, clientv3.OpGet(receiptPrefix+id))
}

// PutReceipt implements store.Store.
func (s *Store) PutReceipt(ctx context.Context, receipt store.Receipt) error {
	if err := s.trimReceipts(ctx); err != nil {
		return err
	}
	key := receiptPrefix + receipt.ID
	_, err := s.execute(ctx, transaction{conditions: []clientv3.Cmp{requireMissing(key)}, onSuccess: []clientv3.Op{clientv3.OpPut(key, receipt.Value)}})
	return err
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
