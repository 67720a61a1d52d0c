package member

import (
	"bytes"
	"encoding/binary"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/wovenleaf/rsfu/internal/store/checksum"
)

// scanIntervalCount is the number of revision intervals in which visitRecords reads the database.
const scanIntervalCount = 4096

// orderCheckBatchSize is the number of records that hasUnorderedRevisions reads at a time.
const orderCheckBatchSize = 1 << 16

// lossKey holds a copy of the value of generationKey.
const lossKey = "rsfu/loss"

// databaseSummary describes the keys that exist at one revision. It is equal on all intact members.
type databaseSummary struct {
	// HasRevision is false, and Digest 0, if the database has not reached that revision.
	HasRevision bool   `json:"has_revision"`
	Digest      uint64 `json:"digest"`
	// DamagedCount is the number of keys whose damage shows without a comparison, and of records that etcd cannot restore.
	DamagedCount int `json:"damaged_count"`
}

// summarizeDatabase scans the database of keyStore at revision. The result for an intact database does not depend on
// compaction, and the only error is mvcc.ErrCompacted.
func summarizeDatabase(keyStore mvcc.KV, database backend.Backend, revision int64) (databaseSummary, error) {
	lastRevision := min(revision, keyStore.Rev())
	indexSum, err := sumIndex(keyStore, lastRevision)
	if err != nil {
		return databaseSummary{}, mvcc.ErrCompacted
	}
	scan := summarizeRecords(database, revision, lastRevision)
	// scheduledRevision has no checksum. etcd sets FirstRev before it, and only that refuses reads.
	firstRevision := max(keyStore.FirstRev(), 0)
	if scan.scheduledRevision > uint64(revision) && firstRevision > revision {
		return databaseSummary{}, mvcc.ErrCompacted
	}
	// A compaction beyond lastRevision may have removed records that the index still had.
	if scan.lastOrphanRevision > firstRevision || scan.indexSum != indexSum && firstRevision <= lastRevision {
		scan.DamagedCount = max(scan.DamagedCount, 1)
	}
	return scan.databaseSummary, nil
}

// recordScan is the result of summarizeRecords.
type recordScan struct {
	databaseSummary
	// scheduledRevision is that of the last compaction that had begun before the scan.
	scheduledRevision  uint64
	lastOrphanRevision int64
	indexSum           uint32
}

// summarizeRecords scans database up to lastRevision.
//
// The scan blocks no write. It must not call the key store's Commit, which deadlocks outside etcd's apply goroutine, nor
// take a lock of etcd's while its transaction is open, because a defragmentation holds them and waits for it.
func summarizeRecords(database backend.Backend, revision, lastRevision int64) (scan recordScan) {
	scan.HasRevision = lastRevision == revision
	transaction := database.ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	// mvcc.UnsafeReadScheduledCompact panics on damaged input.
	if _, values := transaction.UnsafeRange(schema.Meta, schema.ScheduledCompactKeyName, nil, 0); len(values) > 0 && len(values[0]) >= 8 {
		scan.scheduledRevision = binary.BigEndian.Uint64(values[0])
	}
	live := liveSet{keys: map[uint64]liveKey{}}
	visitRecords(transaction, lastRevision, live.applyRecord)
	scan.lastOrphanRevision = live.lastOrphanRevision
	for _, key := range live.keys {
		if scan.indexSum += key.indexSum; scan.HasRevision {
			scan.Digest += uint64(key.recordSum)
		}
		if key.isDamaged {
			scan.DamagedCount++
		}
	}
	if hasUnorderedRevisions(transaction, orderCheckBatchSize) {
		scan.DamagedCount++
	}
	return scan
}

// hasUnorderedRevisions reports whether the encoded revisions in the file do not ascend. bbolt panics when it opens such a file,
// and visitRecords ends an interval at a revision that is too high, without visiting it. UnsafeForEach would block etcd's reads.
func hasUnorderedRevisions(transaction backend.UnsafeReader, batchSize int64) bool {
	for start, end := []byte{0}, []byte{0xff, 0xff}; ; {
		// The buffered revisions follow those of the file and may repeat them. A limit of 1 selects the first buffered one, if any.
		firstRevisions, firstRecords := transaction.UnsafeRange(schema.Key, start, end, 1)
		revisions, records := transaction.UnsafeRange(schema.Key, start, end, batchSize)
		next := start
		for index := 1; index < len(revisions); index++ {
			if bytes.Equal(revisions[index], firstRevisions[0]) && bytes.Equal(records[index], firstRecords[0]) {
				break
			}
			if next = revisions[index]; bytes.Compare(revisions[index-1], next) >= 0 {
				return true
			}
		}
		if bytes.Compare(next, start) <= 0 {
			return false
		}
		start = next
	}
}

// visitRecords calls visit for each record up to lastRevision, with its encoded revision. It may repeat the last records.
func visitRecords(transaction backend.UnsafeReader, lastRevision int64, visit func(revision, record []byte)) {
	intervalSize := lastRevision/scanIntervalCount + 1
	for start := int64(0); start <= lastRevision; start += intervalSize {
		// The result ends with the buffered revisions, which may repeat those of the file. A limit would skip others.
		revisions, records := transaction.UnsafeRange(schema.Key, encodeRevision(start), encodeRevision(min(start+intervalSize, lastRevision+1)), 0)
		for index, record := range records {
			visit(revisions[index], record)
		}
	}
}

// decodeRecord decodes what etcd stores under the encoded revision. A tombstone has only a key, and no checksum.
func decodeRecord(revision, record []byte) (pair *mvccpb.KeyValue, isDamaged bool) {
	pair = &mvccpb.KeyValue{}
	if err := proto.Unmarshal(record, pair); err != nil || !isValidRevision(revision) {
		return pair, true
	}
	return pair, !mvcc.IsTombstone(revision) && (checksum.IsDamaged(getChecksumKey(pair.Key), pair.Value) || !hasMainRevision(revision, pair.ModRevision))
}

// canRestoreRecord is false if etcd exits when it opens a database with record under the encoded revision.
func canRestoreRecord(revision, record []byte) bool {
	return isValidRevision(revision) && proto.Unmarshal(record, &mvccpb.KeyValue{}) == nil
}

// isValidRevision reports whether mvcc.BytesToRev accepts encoded: two non-negative integers of 8 bytes with a separator
// between them, and an optional mark.
func isValidRevision(encoded []byte) bool {
	return (len(encoded) == 17 || len(encoded) == 18) && encoded[0] < 0x80 && encoded[8] == '_' && encoded[9] < 0x80
}

// getChecksumKey returns the key that the checksum in the value of key covers.
func getChecksumKey(key []byte) []byte {
	if string(key) == lossKey {
		return []byte(generationKey)
	}
	return key
}

func encodeRevision(revision int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes())
}

// hasMainRevision does not call mvcc.BytesToRev, which panics on damaged input.
func hasMainRevision(encoded []byte, revision int64) bool {
	return len(encoded) >= 8 && binary.BigEndian.Uint64(encoded) == uint64(revision)
}
