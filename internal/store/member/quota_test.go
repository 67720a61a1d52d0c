package member_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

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
