package member

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap"
)

// The repair depends on etcd keeping a record of the compacted revision, also if that is a deletion.
func TestIntactCompactionRevisionIsNotRepaired(t *testing.T) {
	keyStore, database := openKeyStore(t)
	for _, write := range []func(){
		func() {},
		func() { keyStore.Put([]byte("key"), nil, lease.NoLease) },
		func() { keyStore.DeleteRange([]byte("key"), nil) },
	} {
		write()
		finished, err := keyStore.Compact(traceutil.TODO(), keyStore.Rev())
		require.NoError(t, err)
		<-finished
		isRepaired, err := repairCompactionRevisions(saveDamagedSnapshot(t, database, "", ""))
		require.NoError(t, err)
		require.False(t, isRepaired)
	}
}

func TestDamagedCompactionRevisionOfSnapshotDoesNotRaiseTheRevision(t *testing.T) {
	for _, setRevision := range []func(backend.BatchTx, int64){mvcc.SetScheduledCompact, mvcc.SetFinishedCompact} {
		sender, database := openKeyStore(t)
		revision := sender.Put([]byte("key"), nil, lease.NoLease)
		setRevision(database.BatchTx(), revision^1<<24)
		path := saveDamagedSnapshot(t, database, "", "")
		receiveSnapshot(t, snapshotSource{}, path, database)

		installed := backend.NewDefaultBackend(zap.NewNop(), path)
		receiver := mvcc.NewStore(zap.NewNop(), installed, &lease.FakeLessor{}, mvcc.StoreConfig{})
		require.Equal(t, revision, receiver.Rev())
		require.NoError(t, receiver.Close())
		require.NoError(t, installed.Close())
	}
}

func TestMalformedCompactionRevisionOfSnapshotIsRepaired(t *testing.T) {
	sender, database := openKeyStore(t)
	revision := sender.Put([]byte("key"), nil, lease.NoLease)
	mvcc.SetScheduledCompact(database.BatchTx(), revision)
	prefix := "scheduledCompactRev" + string(encodeRevision(revision)[:8])
	path := saveDamagedSnapshot(t, database, prefix+"_", prefix+"^")
	receiveSnapshot(t, snapshotSource{}, path, database)

	installed := backend.NewDefaultBackend(zap.NewNop(), path)
	receiver := mvcc.NewStore(zap.NewNop(), installed, &lease.FakeLessor{}, mvcc.StoreConfig{})
	require.Equal(t, revision, receiver.Rev())
	require.NoError(t, receiver.Close())
	require.NoError(t, installed.Close())
}
