package etcdstore

import (
	"context"
	"errors"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore/recordpb"
)

// upgradeRecords is what a decision to finalize rests on.
type upgradeRecords struct {
	store.Upgrade
	revision int64
}

// IsFinalized implements store.Store.
func (s *Store) IsFinalized() bool {
	return s.isFinalized.Load()
}

func (s *Store) recordFormat(identity *recordpb.Identity) {
	if identity.Format == finalizedFormat {
		s.isFinalized.Store(true)
	}
}

// ReadUpgrade implements store.Store.
func (s *Store) ReadUpgrade(ctx context.Context) (store.Upgrade, error) {
	records, err := s.readUpgradeRecords(ctx)
	return records.Upgrade, err
}

// FinalizeUpgrade implements store.Store. It raises the format of the identity, after which a node of the
// previous release cannot start. Store members need no check, because they do not interpret records.
func (s *Store) FinalizeUpgrade(ctx context.Context) (store.Upgrade, error) {
	identity, err := encodeRecord(identityKey, &recordpb.Identity{Format: finalizedFormat, StoreId: s.id})
	if err != nil {
		return store.Upgrade{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	for {
		records, err := s.readUpgradeRecords(ctx)
		if err == nil && records.Finalized {
			// RunCompaction continues this in a large store, and reports its errors.
			_ = checksumMigration{s}.addChecksums(ctx, time.Second)
		}
		if err != nil || records.Finalized || len(records.OldNodes) > 0 {
			return records.Upgrade, err
		}
		noNewNode := clientv3.Compare(clientv3.CreateRevision(nodePrefix), "<", records.revision+1).WithPrefix()
		write := transaction{conditions: []clientv3.Cmp{noNewNode}, onSuccess: []clientv3.Op{clientv3.OpPut(identityKey, identity)}}
		if _, err := s.execute(ctx, write); err != nil {
			return store.Upgrade{}, err
		}
	}
}

func (s *Store) readUpgradeRecords(ctx context.Context) (upgradeRecords, error) {
	return executeAndDecode(ctx, s, requestTimeout, decodeUpgradeRecords,
		clientv3.OpGet(identityKey), clientv3.OpGet(nodePrefix, clientv3.WithPrefix()))
}

func decodeUpgradeRecords(result outcome) (upgradeRecords, error) {
	var identity recordpb.Identity
	err := decodeOptionalRecord(result, 0, &identity)
	records := upgradeRecords{Upgrade: store.Upgrade{Finalized: identity.Format == finalizedFormat}, revision: result.revision}
	for _, entry := range result.getEntries(1) {
		var node recordpb.Node
		if err = errors.Join(err, decodeRecord(entry, &node)); node.MaxFormat < finalizedFormat {
			records.OldNodes = append(records.OldNodes, node.GetIncarnation().GetName())
		}
	}
	slices.Sort(records.OldNodes)
	records.OldNodes = slices.Compact(records.OldNodes)
	return records, err
}
