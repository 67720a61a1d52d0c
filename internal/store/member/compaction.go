package member

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"

	"github.com/wovenleaf/rsfu/internal/store/compactor"
)

// newRetentionInterceptor returns a gRPC interceptor that makes a node lose each election for a compaction that would discard
// history before retention is over. It stops doing so while half of the quota is in use, so that history does not fill the store.
func (s *server) newRetentionInterceptor(retention time.Duration) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		transaction, _ := request.(*etcdserverpb.TxnRequest)
		if retention > compactor.NodeInterval && compactor.IsElection(transaction) && s.Backend().SizeInUse() < s.getQuota()/2 {
			compactor.FailElection(transaction)
		}
		return handle(ctx, request)
	}
}

// repairCompactionRevisions lowers each compaction revision in the database file at path to the revision of the last record, and
// reports whether one was above that or malformed. These values have no checksum, and etcd raises its revision to them when it opens the file.
//
// An intact value is never above it: every revision has a record, and a compaction keeps those of its own revision, tombstones included.
func repairCompactionRevisions(path string) (isRepaired bool, err error) {
	damagedKeys, lastRevision := findDamagedCompactionRevisions(path)
	if len(damagedKeys) == 0 {
		return false, nil
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	if err != nil {
		return false, err
	}
	defer database.Close()
	return true, database.Update(func(transaction *bbolt.Tx) error {
		for _, key := range damagedKeys {
			if err := transaction.Bucket(schema.Meta.Name()).Put(key, encodeRevision(lastRevision)); err != nil {
				return err
			}
		}
		return nil
	})
}

// findDamagedCompactionRevisions returns no key for a file that is missing or unreadable, which etcd handles itself.
func findDamagedCompactionRevisions(path string) (damagedKeys [][]byte, lastRevision int64) {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return nil, 0
	}
	defer database.Close()
	_ = database.View(func(transaction *bbolt.Tx) error {
		records, metadata := transaction.Bucket(schema.Key.Name()), transaction.Bucket(schema.Meta.Name())
		if records == nil || metadata == nil {
			return nil
		}
		// A store without records has revision 1.
		lastRevision = 1
		if encoded, _ := records.Cursor().Last(); len(encoded) >= 8 {
			lastRevision = int64(binary.BigEndian.Uint64(encoded))
		}
		for _, key := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
			if encoded := metadata.Get(key); encoded != nil && (!isValidRevision(encoded) || binary.BigEndian.Uint64(encoded) > uint64(lastRevision)) {
				damagedKeys = append(damagedKeys, key)
			}
		}
		return nil
	})
	return damagedKeys, lastRevision
}

// repairDatabaseFile runs before etcd opens the database file at path.
func (m *member) repairDatabaseFile(path string) error {
	isRepaired, err := repairCompactionRevisions(path)
	if err != nil {
		return fmt.Errorf("repair the compaction revision in %q: %w", path, err)
	}
	if isRepaired {
		m.logger.Warn("repaired a damaged compaction revision", "path", path)
	}
	return nil
}
