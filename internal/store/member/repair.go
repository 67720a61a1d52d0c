package member

import (
	"bytes"
	"errors"
	"fmt"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store/checksum"
)

// generationKey is compared by every transaction of a node. A database in which it is damaged has skipped confirmed ones.
const generationKey = "rsfu/generation"

// repairSnapshot replaces each damaged record in the database file at path with its intact version in database, if
// there is one. A revision is immutable and equal on all members, so database may be any number of entries behind.
// It fails if a record remains that etcd cannot restore.
func repairSnapshot(path string, database backend.Backend) (repairedCount int, err error) {
	damaged, err := readDamagedRecords(path)
	if err != nil {
		return 0, err
	}
	originals := readOriginals(database, damaged)
	for revision, original := range originals {
		pair, _ := decodeRecord([]byte(revision), original)
		// The sender may have decided transactions by these fields, so the evidence of its damage must stay.
		if string(pair.Key) == generationKey || hasOtherMetadata(damaged[revision], pair) {
			delete(originals, revision)
		}
	}
	for revision, record := range damaged {
		if originals[revision] == nil && !canRestoreRecord([]byte(revision), record) {
			return 0, fmt.Errorf("the record at revision %x cannot be decoded, and this member has no version to replace it", revision)
		}
	}
	if len(originals) == 0 {
		return 0, nil
	}
	snapshot, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	return len(originals), snapshot.Update(func(transaction *bbolt.Tx) error {
		for revision, original := range originals {
			if err := transaction.Bucket(schema.Key.Name()).Put([]byte(revision), original); err != nil {
				return err
			}
		}
		return nil
	})
}

// readDamagedRecords returns the damaged records of the database file at path by their encoded revisions.
func readDamagedRecords(path string) (map[string][]byte, error) {
	snapshot, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	damaged := make(map[string][]byte)
	return damaged, snapshot.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Key.Name())
		if bucket == nil {
			return errors.New("the database has no bucket of keys")
		}
		var previous []byte
		return bucket.ForEach(func(revision, record []byte) error {
			// bbolt panics when it opens such a file for writing.
			if bytes.Compare(previous, revision) >= 0 {
				return fmt.Errorf("revision %x cannot be decoded: it is out of order after revision %x", revision, previous)
			}
			previous = revision
			if _, isDamaged := decodeRecord(revision, record); isDamaged {
				damaged[string(revision)] = bytes.Clone(record)
			}
			return nil
		})
	})
}

// hasDamagedDeletion reports whether the database file at path, which has passed repairSnapshot, deletes a key that does not exist.
func hasDamagedDeletion(path string) (isDamaged bool, err error) {
	snapshot, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return false, err
	}
	defer snapshot.Close()
	err = snapshot.View(func(transaction *bbolt.Tx) error {
		var compactedRevision int64
		if metadata := transaction.Bucket(schema.Meta.Name()); metadata != nil {
			if encoded := metadata.Get(schema.ScheduledCompactKeyName); isValidRevision(encoded) {
				compactedRevision = mvcc.BytesToRev(encoded).Main
			}
		}
		live := liveSet{keys: map[uint64]liveKey{}}
		err := transaction.Bucket(schema.Key.Name()).ForEach(func(revision, record []byte) error {
			live.applyRecord(revision, record)
			return nil
		})
		isDamaged = live.lastOrphanRevision > compactedRevision
		return err
	})
	return isDamaged, err
}

// readOriginals returns the intact versions that database has of the records in damaged.
func readOriginals(database backend.Backend, damaged map[string][]byte) map[string][]byte {
	transaction := database.ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	originals := make(map[string][]byte)
	for revision, record := range damaged {
		if _, candidates := transaction.UnsafeRange(schema.Key, []byte(revision), nil, 0); len(candidates) > 0 && isOriginal([]byte(revision), candidates[0], record) {
			originals[revision] = bytes.Clone(candidates[0])
		}
	}
	return originals
}

// isOriginal reports whether candidate is intact, and damaged still has its size and either its key or its checksum.
// A database whose revision has diverged holds another record at revision.
func isOriginal(revision, candidate, damaged []byte) bool {
	pair, isDamaged := decodeRecord(revision, candidate)
	if isDamaged || len(candidate) != len(damaged) {
		return false
	}
	return bytes.Contains(damaged, pair.Key) || len(pair.Value) >= checksum.FieldSize && bytes.Contains(damaged, checksum.EncodeField(getChecksumKey(pair.Key), pair.Value[checksum.FieldSize:]))
}

// hasOtherMetadata reports whether damaged has other revisions or another version than original. etcd exits when it
// reads a record that does not decode, so such a record has decided no transaction.
func hasOtherMetadata(damaged []byte, original *mvccpb.KeyValue) bool {
	var pair mvccpb.KeyValue
	return proto.Unmarshal(damaged, &pair) == nil &&
		(pair.CreateRevision != original.CreateRevision || pair.ModRevision != original.ModRevision || pair.Version != original.Version)
}
