package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// The quota alarm stays although the keys and values take less than 90% of the quota.
func TestKnownIssueQuotaCountsPageOverhead(t *testing.T) {
	t.Parallel()
	const valueSize, maxKeyAndHeaderSize = 1300, 100
	f := openFixture(t, clustertest.StartStore(t, 1, "--quota-mib", "2"))
	keyCount := f.fillPackedStore(f.openClient(f.Members[0]), valueSize)
	require.Less(t, keyCount*(valueSize+maxKeyAndHeaderSize), 2<<20*9/10)
}
