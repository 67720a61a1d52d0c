package member_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const banKey, banValue = "ban", "banned-student"

func (f *fixture) openClient(m *localcluster.Member) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{m.Address}, Logger: zap.NewNop()})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { client.Close() })
	return client
}

// writeBan returns when the ban is in the database file of m.
func (f *fixture) writeBan(m *localcluster.Member) {
	_, err := f.openClient(m).Put(f.ctx, banKey, banValue)
	require.NoError(f.t, err)
	f.waitUntil(func() (isWritten bool) {
		for _, content := range f.readFiles(m, "snap/db") {
			isWritten = bytes.Contains(content, []byte(banValue))
		}
		return isWritten
	})
}

// corruptBan inverts one bit in each copy of the ban in the database file of m.
func (f *fixture) corruptBan(m *localcluster.Member) {
	f.invertBit(m, banValue, 0)
}

// invertBit inverts the lowest bit of the byte at distance from each copy of pattern in the database file of m.
func (f *fixture) invertBit(m *localcluster.Member, pattern string, distance int) {
	for path, content := range f.readFiles(m, "snap/db") {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(f.t, err)
		for offset := range content {
			if bytes.HasPrefix(content[offset:], []byte(pattern)) {
				_, err := file.WriteAt([]byte{content[offset+distance] ^ 1}, int64(offset+distance))
				require.NoError(f.t, err)
			}
		}
		require.NoError(f.t, file.Close())
	}
}

func (f *fixture) requireBan(m *localcluster.Member) {
	response, err := f.openClient(m).Get(f.ctx, banKey)
	require.NoError(f.t, err)
	require.Equal(f.t, banValue, string(response.Kvs[0].Value))
}

func TestCorruptDatabaseIsReplacedBeforeItIsServed(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	_, corrupt, intact := f.listByRole()
	f.writeBan(corrupt)
	f.corruptBan(corrupt)

	// One member that disagrees does not stop an intact one.
	intactID := f.fetchStatus(intact).MemberID
	intact.Kill()
	f.startMembers(intact)
	require.Equal(t, intactID, f.fetchStatus(intact).MemberID)

	require.NoError(t, corrupt.Terminate(f.ctx))
	f.startMembers(corrupt)
	f.requireBan(corrupt)
	f.requireRecovery(f.Members...)
}

func TestRunningLeaderReplacesItsCorruptDatabase(t *testing.T) {
	f := newFixture(t, "--history-retention", "1s")
	leader, follower, _ := f.listByRole()
	leaderID, followerID := f.fetchStatus(leader).MemberID, f.fetchStatus(follower).MemberID
	f.writeBan(leader)
	leader.Pause()
	f.corruptBan(leader)
	leader.Resume()
	f.waitUntil(func() bool {
		status := f.fetchStatus(leader)
		return status.Ready && status.MemberID != leaderID
	})
	f.requireBan(leader)
	f.requireRecovery(f.Members...)
	require.Equal(t, followerID, f.fetchStatus(follower).MemberID)
}

func TestDamagedCompactionRevisionDoesNotRaiseTheRevisionAtStart(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 1, "--history-retention", "1h"))
	m := f.Members[0]
	client := f.openClient(m)
	before, err := client.Put(f.ctx, banKey, banValue)
	require.NoError(t, err)
	_, err = client.Compact(f.ctx, before.Header.Revision)
	require.NoError(t, err)
	require.NoError(t, m.Terminate(f.ctx))
	const key = "scheduledCompactRev"
	f.invertBit(m, key, len(key)+4)
	f.startMembers(m)
	after, err := client.Get(f.ctx, banKey)
	require.NoError(t, err)
	require.Equal(t, before.Header.Revision, after.Header.Revision)
}

func TestRecordsOfAStoreLossAreNotDamaged(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 1))
	m := f.Members[0]
	survivor, err := etcdstore.Open(f.ctx, etcdstore.Config{Endpoints: f.StoreEndpoints(), LostGeneration: f.store.Generation()})
	require.NoError(t, err)
	defer survivor.Close()
	response, err := f.openClient(m).Get(f.ctx, "rsfu/loss")
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.Contains(t, f.fetchText(m, fmt.Sprint("/rsfu/database-report?revision=", response.Header.Revision)), `"damaged_count":0`)
}
