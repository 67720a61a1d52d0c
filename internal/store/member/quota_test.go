package member_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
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

func TestQuotaFlagSetsTheDatabaseQuota(t *testing.T) {
	cluster := clustertest.StartStore(t, 1, "--quota-mib", "4096")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Members[0].PeerAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(metrics), "etcd_server_quota_backend_bytes 4.294967296e+09")
}

// fillStore writes 64 KiB values to keyCount keys in turn until the store refuses one.
func (f *fixture) fillStore(client *clientv3.Client, keyCount int) {
	var err error
	for index := 0; err == nil; index++ {
		_, err = client.Put(f.ctx, fmt.Sprint("filler/", index%keyCount), strings.Repeat("x", 64<<10))
	}
	require.ErrorIs(f.t, err, rpctypes.ErrNoSpace)
}

// fillStoreWithLiveData returns once m reports an alarm that it cannot clear. Free pages can raise an earlier alarm, which clears.
func (f *fixture) fillStoreWithLiveData(m *localcluster.Member) {
	client := f.openClient(m)
	for index := 0; !strings.Contains(m.FormatLogTail(), "raise --quota-mib"); index++ {
		if _, err := client.Put(f.ctx, fmt.Sprint("filler/", index), strings.Repeat("x", 64<<10)); err != nil {
			require.ErrorIs(f.t, err, rpctypes.ErrNoSpace)
			time.Sleep(storetest.PollInterval)
		}
	}
}

func (f *fixture) waitUntilWritable() {
	for _, m := range f.Members {
		client := f.openClient(m)
		f.waitUntil(func() bool {
			_, err := client.Put(f.ctx, "probe", "")
			return err == nil
		})
	}
}

func TestStoreFullOfHistoryClearsItsAlarm(t *testing.T) {
	f := newFixture(t, "--quota-mib", "8", "--history-retention", "1h")
	f.fillStore(f.openClient(f.Members[0]), 10)
	f.waitUntilWritable()
	f.requireRecovery(f.Members...)
}

func TestStoreFullOfLiveDataIsNotReadyUntilThatShrinks(t *testing.T) {
	f := newFixture(t, "--quota-mib", "8")
	leader, _, _ := f.listByRole()
	client := f.openClient(leader)
	f.fillStoreWithLiveData(leader)
	for _, m := range f.Members {
		f.waitUntil(func() bool { return strings.Contains(f.fetchStatus(m).Reason, "NOSPACE") })
		require.Contains(t, f.fetchMetrics(m), "\nrsfu_store_member_ready 0\n")
	}
	_, err := client.Delete(f.ctx, "filler/", clientv3.WithPrefix())
	require.NoError(t, err)
	f.waitUntilWritable()
	f.requireRecovery(f.Members...)
}

func TestForcedStartOfAFullStoreCoversOneStart(t *testing.T) {
	f := newFixture(t, "--quota-mib", "8")
	f.fillStoreWithLiveData(f.Members[0])
	absent, present := f.Members[2], f.Members[:2]
	absentStatus := f.fetchStatus(absent)
	for _, m := range present {
		f.waitUntil(func() bool { return strings.Contains(f.fetchStatus(m).Reason, "NOSPACE") })
	}
	for _, m := range f.Members {
		m.Kill()
	}
	f.forceStart(present...)
	for _, m := range present {
		f.waitUntil(func() bool {
			status := f.fetchStatus(m)
			return strings.Contains(status.Reason, "NOSPACE") && !status.Forced
		})
	}

	// The leader's check does not depend on the forced term in the full store.
	request := fmt.Sprintf(`{"name": %q, "peer_address": %q, "member_id": "%d", "last_entry": {"term": %d}}`,
		absent.Name, absent.PeerAddress, absentStatus.MemberID, absentStatus.Term)
	var response string
	f.waitUntil(func() bool {
		return slices.ContainsFunc(present, func(m *localcluster.Member) bool {
			var status int
			status, response = f.postJSON(m, "/rsfu/verify", request)
			return status == http.StatusOK
		})
	})
	require.Contains(t, response, "before the forced start")

	present[1].Kill()
	f.launchUntilWaiting(present[1])
}

func TestRejoinedMemberOfAFullStoreExcludesEveryEarlierImage(t *testing.T) {
	f := newFixture(t, "--quota-mib", "8")
	f.fillStoreWithLiveData(f.Members[0])
	absent, present := f.Members[2], f.Members[:2]
	for _, m := range present {
		f.waitUntil(func() bool { return strings.Contains(f.fetchStatus(m).Reason, "NOSPACE") })
	}
	for _, m := range f.Members {
		m.Kill()
	}
	f.forceStart(present...)
	for _, m := range present {
		f.waitUntil(func() bool { return strings.Contains(f.fetchStatus(m).Reason, "NOSPACE") })
	}
	require.NoError(t, absent.Launch())
	f.waitUntil(func() bool {
		exclusions := f.fetchStatus(absent).Exclusions
		return exclusions[present[0].Name] != 0 && exclusions[present[1].Name] != 0
	})
}
