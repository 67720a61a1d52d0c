package member

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// openDamagedCopy returns a copy of database in which replacement stands for original.
func openDamagedCopy(t *testing.T, database backend.Backend, original, replacement string) backend.Backend {
	path := saveDamagedSnapshot(t, database, original, replacement)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte(replacement)), "the file lacks %q", original)
	damaged := backend.NewDefaultBackend(zap.NewNop(), path)
	t.Cleanup(func() { require.NoError(t, damaged.Close()) })
	return damaged
}

// deleteKey returns what precedes the key in the file: the revision, its tombstone mark, and the tag and length of the key.
func deleteKey(keyStore mvcc.KV, key string) (tombstoneHeader string) {
	_, revision := keyStore.DeleteRange([]byte(key), nil)
	return fmt.Sprintf("%st\x0a%c", encodeRevision(revision), len(key))
}

func TestDamageWithoutAChecksumDiffersFromTheIndex(t *testing.T) {
	keyStore, database := openKeyStore(t)
	for index := range indexPageSize + 1 {
		keyStore.Put(fmt.Append(nil, "filler-", index), nil, lease.NoLease)
	}
	for _, key := range []string{"batch-1", "batch-3", "lease"} {
		keyStore.Put([]byte(key), nil, lease.NoLease)
	}
	tombstone := deleteKey(keyStore, "batch-1")
	revision := keyStore.Put([]byte("last"), addChecksum("last", "value"), lease.NoLease)
	require.Zero(t, requireSummary(t, keyStore, database, revision).DamagedCount)
	for name, damage := range map[string][2]string{
		"deletion of an absent key": {tombstone + "batch-1", tombstone + "batch-0"},
		"deletion of another key":   {tombstone + "batch-1", tombstone + "batch-3"},
		"key of an empty value":     {"\x05lease\x10", "\x05leasd\x10"},
		"raised last revision":      {string(encodeRevision(revision)), string(encodeRevision(revision | 1<<32))},
	} {
		damaged := openDamagedCopy(t, database, damage[0], damage[1])
		require.Positive(t, requireSummary(t, keyStore, damaged, revision).DamagedCount, name)
	}
}

func TestDamagedDeletionIsDetectedAfterARestart(t *testing.T) {
	keyStore, database := openKeyStore(t)
	keyStore.Put([]byte("deleted"), addChecksum("deleted", "value"), lease.NoLease)
	tombstone := deleteKey(keyStore, "deleted")
	damaged := openDamagedCopy(t, database, tombstone+"deleted", tombstone+"damaged")
	restarted := mvcc.NewStore(zap.NewNop(), damaged, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer restarted.Close()
	require.Positive(t, requireSummary(t, restarted, damaged, restarted.Rev()).DamagedCount)
}

func TestSnapshotWithADamagedDeletionIsRefusedUnlessItsSenderIsTheOnlySource(t *testing.T) {
	keyStore, database := openKeyStore(t)
	keyStore.Put([]byte("deleted"), addChecksum("deleted", "value"), lease.NoLease)
	tombstone := deleteKey(keyStore, "deleted")
	path := saveDamagedSnapshot(t, database, tombstone+"deleted", tombstone+"damaged")
	_, err := attemptSnapshot(t, snapshotSource{}, path, database)
	require.ErrorIs(t, err, errDamagedDeletion)
	receiveSnapshot(t, snapshotSource{IsDamaged: true}, path, database)
}

func TestDeletionThatACompactionHasSeparatedFromItsRecordIsNoDamage(t *testing.T) {
	keyStore, database := openKeyStore(t)
	keyStore.Put([]byte("deleted"), nil, lease.NoLease)
	deleteKey(keyStore, "deleted")
	finished, err := keyStore.Compact(traceutil.TODO(), keyStore.Rev())
	require.NoError(t, err)
	<-finished
	require.Zero(t, requireSummary(t, keyStore, database, keyStore.Rev()).DamagedCount)
	receiveSnapshot(t, snapshotSource{}, saveDamagedSnapshot(t, database, "", ""), database)
}

func TestIntactDatabaseShowsNoDamageDuringWritesAndCompactions(t *testing.T) {
	keyStore, database := openKeyStore(t)
	isFinished := make(chan struct{})
	go func() {
		defer close(isFinished)
		for index := range 20_000 {
			keyStore.Put(fmt.Append(nil, index%500), nil, lease.NoLease)
			keyStore.DeleteRange(fmt.Append(nil, index*7%500), nil)
			if index%97 == 0 {
				database.ForceCommit()
			}
			if index%400 == 399 {
				_, _ = keyStore.Compact(traceutil.TODO(), keyStore.Rev()-int64(index%300))
			}
		}
	}()
	for {
		if summary, err := summarizeDatabase(keyStore, database, keyStore.Rev()); err == nil {
			require.Zero(t, summary.DamagedCount)
		}
		select {
		case <-isFinished:
			return
		default:
		}
	}
}
