package member_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// fillPackedStore writes keys until the only member is full for good. Every third key starts with "true".
func (f *fixture) fillPackedStore(client *clientv3.Client, valueSize int) (keyCount int) {
	for !strings.Contains(f.Members[0].FormatLogTail(), "raise --quota-mib") {
		var writes []clientv3.Op
		// A transaction is so small that the store refuses it only above the size at which the alarm would clear.
		for index := keyCount; index < keyCount+20_000/valueSize; index++ {
			writes = append(writes, clientv3.OpPut(fmt.Sprint(index%3 == 0, index), strings.Repeat("x", valueSize)))
		}
		if _, err := client.Txn(f.ctx).Then(writes...).Commit(); err != nil {
			require.ErrorIs(f.t, err, rpctypes.ErrNoSpace)
			time.Sleep(storetest.PollInterval)
			continue
		}
		keyCount += len(writes)
		// This commits the database and frees its unused pages, so that the quota counts only the keys.
		_, err := client.Defragment(f.ctx, f.Members[0].Address)
		require.NoError(f.t, err)
	}
	return keyCount
}

func TestAlarmClearsUntilLiveDataTakesNinetyPercentOfQuota(t *testing.T) {
	t.Parallel()
	// Two of these records fill two thirds of a page.
	const quota, valueSize, maxKeyAndHeaderSize = 1 << 20, 1300, 50
	f := openFixture(t, clustertest.StartStore(t, 1, "--quota-mib", "1"))
	keyCount := f.fillPackedStore(f.openClient(f.Members[0]), valueSize)
	require.Greater(t, keyCount*(valueSize+maxKeyAndHeaderSize), quota*9/10)
	require.Less(t, keyCount*valueSize, quota)
}

func TestRestartWithFileAboveQuotaRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 1))
	m := f.Members[0]
	client := f.openClient(m)
	// These records take 93% of 1 MiB, and their pages more than all of it.
	for batchIndex := range 10 {
		var writes []clientv3.Op
		for index := range 73 {
			writes = append(writes, clientv3.OpPut(fmt.Sprint(batchIndex, index), strings.Repeat("x", 1300)))
		}
		_, err := client.Txn(f.ctx).Then(writes...).Commit()
		require.NoError(t, err)
	}
	require.NoError(t, m.Terminate(f.ctx))
	f.appendArguments(m, "--quota-mib 1")
	require.NoError(t, m.Launch())
	f.requireRecovery(m)
}

func TestStoreWithPartlyEmptyPagesClearsItsAlarm(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 1, "--quota-mib", "2", "--history-retention", "1h"))
	client := f.openClient(f.Members[0])
	// Each page holds keys of both prefixes, so deleting one prefix frees no page.
	f.fillPackedStore(client, 200)
	_, err := client.Delete(f.ctx, "true", clientv3.WithPrefix())
	require.NoError(t, err)
	f.waitUntilWritable()
}

func TestReplacedMachineStopsWhileItsSuccessorLeads(t *testing.T) {
	t.Parallel()
	// clustertest would fail the test for the exit that it expects.
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: clustertest.BuildBinary(t), Directory: t.TempDir(), StoreMemberCount: 3})
	require.NoError(t, err)
	defer cluster.Close()
	f := openFixture(t, cluster)
	leader, predecessor, other := f.listByRole()
	successor, err := f.AddReplacement(predecessor)
	require.NoError(t, err)
	predecessor.Kill()
	f.startMembers(successor)
	clients := []*clientv3.Client{f.openClient(leader), f.openClient(other)}
	f.waitUntil(func() bool {
		for _, client := range clients {
			_, _ = client.MoveLeader(f.ctx, f.fetchStatus(successor).MemberID) // Only the leader accepts it.
		}
		return f.fetchStatus(successor).IsLeader()
	})
	require.ErrorContains(t, predecessor.Start(f.ctx), "was replaced by the machine at "+successor.PeerAddress)
}

func TestPromotionOfReadyMemberSurvivesCrashOfIdleStore(t *testing.T) {
	f := newFixture(t, "--history-retention", "1h")
	intact, promoted, erased := f.listByRole()
	require.NoError(t, promoted.Wipe())
	f.startMembers(promoted)
	for _, m := range f.Members {
		m.Kill()
	}
	require.NoError(t, erased.Wipe())
	for _, m := range f.Members {
		require.NoError(t, m.Launch())
	}
	f.requireRecovery(intact, promoted, erased)
}
