package member

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"

	"github.com/wovenleaf/rsfu/internal/store/checksum"
)

// openKeyStore returns etcd's key store on a backend that commits only on request.
func openKeyStore(t *testing.T) (mvcc.KV, backend.Backend) {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.BatchInterval = filepath.Join(t.TempDir(), "db"), time.Hour
	database := backend.New(config)
	keyStore := mvcc.NewStore(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	t.Cleanup(func() {
		require.NoError(t, keyStore.Close())
		require.NoError(t, database.Close())
	})
	return keyStore, database
}

func requireSummary(t *testing.T, keyStore mvcc.KV, database backend.Backend, revision int64) databaseSummary {
	summary, err := summarizeDatabase(keyStore, database, revision)
	require.NoError(t, err)
	return summary
}

func TestSummaryDoesNotDependOnBuffersOrCompaction(t *testing.T) {
	keyStore, database := openKeyStore(t)
	for index := range 9000 {
		keyStore.Put(fmt.Append(nil, index%7000), fmt.Append(nil, index), lease.NoLease)
		if index == 8990 {
			keyStore.Commit()
			keyStore.DeleteRange([]byte("1"), []byte("2"))
		}
	}
	// This read caches the buffer, whose revisions the commit then also writes to the file.
	keyStore.Read(mvcc.ConcurrentReadTxMode, traceutil.TODO()).End()
	revision := keyStore.Rev()
	buffered := requireSummary(t, keyStore, database, revision)
	keyStore.Commit()
	cached := requireSummary(t, keyStore, database, revision)
	keyStore.Put([]byte("later"), nil, lease.NoLease)
	finished, err := keyStore.Compact(traceutil.TODO(), revision)
	require.NoError(t, err)
	<-finished
	compacted := requireSummary(t, keyStore, database, revision)
	require.NotZero(t, compacted.Digest)
	require.Equal(t, compacted, buffered)
	require.Equal(t, compacted, cached)

	require.Equal(t, databaseSummary{}, requireSummary(t, keyStore, database, revision+2))
	_, err = summarizeDatabase(keyStore, database, revision-1)
	require.ErrorIs(t, err, mvcc.ErrCompacted)
}

// A scan that waits for the store's exclusive lock blocks new readers, for which a write transaction may be waiting.
func TestSummaryDoesNotWaitForWriteTransaction(t *testing.T) {
	keyStore, database := openKeyStore(t)
	revision := keyStore.Put([]byte("key"), nil, lease.NoLease)
	transaction := keyStore.Write(traceutil.TODO())
	timeout := time.AfterFunc(20*time.Second, transaction.End)
	requireSummary(t, keyStore, database, revision)
	require.True(t, timeout.Stop(), "the scan waited for the write transaction")
	transaction.End()
}

func TestSummaryCountsEachInvertedBitOfRecord(t *testing.T) {
	keyStore, database := openKeyStore(t)
	key, fields := []byte("key"), []byte("fields")
	record := append(checksum.EncodeField(key, fields), fields...)
	keyStore.Put([]byte("text"), []byte("reported"), lease.NoLease)
	for bit := range 8 * len(record) {
		for _, expectedCount := range []int{1, 0} {
			record[bit/8] ^= 1 << (bit % 8)
			require.Equal(t, expectedCount, requireSummary(t, keyStore, database, keyStore.Put(key, record, lease.NoLease)).DamagedCount)
		}
	}
}
