package etcdstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestBacklogIsASortedMapThatReportsTheConfiguredQuota(t *testing.T) {
	backlog := openStore(t, clustertest.StartStore(t, 1, "--quota-mib", "8").StoreEndpoints()...).GetBacklog()
	require.NoError(t, backlog.Replace(t.Context(), nil, map[string][]byte{"a/1": {1}, "a/2": {2}, "a/3": {3}, "b/1": make([]byte, 1<<20)}))
	require.NoError(t, backlog.Replace(t.Context(), []string{"a/1"}, map[string][]byte{"a/4": {4}}))
	keys, totalCount, err := backlog.ListKeys(t.Context(), "a/", "a0", 2)
	require.NoError(t, err)
	require.Equal(t, []string{"a/2", "a/3"}, keys)
	require.Equal(t, 3, totalCount)
	for key, expected := range map[string][]byte{"a/1": nil, "a/4": {4}} {
		data, err := backlog.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, expected, data)
	}
	waitForSuccess(t, func() error {
		usage, err := backlog.ReadQuotaUsage(t.Context())
		if err == nil && usage < 0.125 {
			return context.DeadlineExceeded
		}
		return err
	})
}

func TestDispatcherIsReplacedOnlyAfterMissedElections(t *testing.T) {
	s := startSingleMember(t)
	first, second := dispatcherCandidate{store: s, id: "first"}, dispatcherCandidate{store: s, id: "second"}
	for range maxMissedElectionCount + 2 {
		require.True(t, first.runElection(t.Context()))
		require.False(t, second.runElection(t.Context()))
	}
	for range maxMissedElectionCount - 1 {
		require.False(t, second.runElection(t.Context()))
	}
	require.True(t, second.runElection(t.Context()))
	require.False(t, first.runElection(t.Context()))
}
