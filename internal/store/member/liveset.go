package member

import (
	"bytes"
	"context"
	"hash/crc32"
	"hash/maphash"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// A deletion has no checksum, and neither has a revision or the key of an empty value. Two checks cover them:
// a deletion must follow a record of its key, and the keys in the file must be those of etcd's index in memory.

// indexPageSize is the number of keys that one read of the index returns. A read delays writes.
const indexPageSize = 4096

var hashSeed = maphash.MakeSeed()

// liveSet has the keys that exist after some records of a database.
type liveSet struct {
	// keys is indexed by a hash of the key, which saves a copy of every key.
	keys         map[uint64]liveKey
	lastRevision []byte
	// lastOrphanRevision is that of the last deletion of a key that did not exist. A compaction leaves such deletions, up to its own revision.
	lastOrphanRevision int64
}

type liveKey struct {
	// recordSum covers the whole record, and indexSum the fields that etcd's index has too.
	recordSum, indexSum uint32
	isDamaged           bool
}

func computeIndexSum(pair *mvccpb.KeyValue) uint32 {
	return uint32(maphash.Comparable(hashSeed, [4]int64{int64(maphash.Bytes(hashSeed, pair.Key)), pair.CreateRevision, pair.ModRevision, pair.Version}))
}

// applyRecord takes the records in the order of their encoded revisions, and ignores repeated deletions.
func (s *liveSet) applyRecord(revision, record []byte) {
	pair, isDamaged := decodeRecord(revision, record)
	isRepeated := bytes.Compare(revision, s.lastRevision) <= 0
	if !isRepeated {
		s.lastRevision = revision
	}
	switch key := maphash.Bytes(hashSeed, pair.Key); {
	case isDamaged && !canRestoreRecord(revision, record):
		// Such a record stops etcd even after its key has been overwritten.
		s.keys[maphash.Bytes(hashSeed, revision)] = liveKey{isDamaged: true}
	case mvcc.IsTombstone(revision):
		if _, exists := s.keys[key]; !exists && !isRepeated {
			s.lastOrphanRevision = mvcc.BytesToRev(revision).Main
		}
		delete(s.keys, key)
	default:
		s.keys[key] = liveKey{crc32.ChecksumIEEE(record), computeIndexSum(pair), isDamaged}
	}
}

// sumIndex returns the sum of computeIndexSum for the keys that exist at revision. It does not read the file.
func sumIndex(keyStore mvcc.KV, revision int64) (sum uint32, err error) {
	options := mvcc.RangeOptions{Rev: revision, Limit: indexPageSize, FastKeysOnly: true}
	for start := []byte{0}; ; {
		page, err := keyStore.Range(context.Background(), start, []byte{}, options)
		if err != nil {
			return 0, err
		}
		for _, pair := range page.KVs {
			sum += computeIndexSum(pair)
		}
		if len(page.KVs) < indexPageSize {
			return sum, nil
		}
		start = append(bytes.Clone(page.KVs[indexPageSize-1].Key), 0)
	}
}
