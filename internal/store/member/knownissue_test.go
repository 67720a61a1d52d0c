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

// Until an absent member has rejoined, a forced member starts Raft on an image with entries that the forced start gave up.
func TestKnownIssueImageOfForcedMemberStartsBeforeAbsentMemberHasRejoined(t *testing.T) {
	f := newFixture(t)
	absent, stale, lagging, restoreNewerDisk := f.forceStartOnOldImage()
	lagging.Kill()
	restoreNewerDisk()
	f.launchUntilLogged(lagging, "store member waiting")
	f.launchUntilLogged(absent, "store member waiting")
	f.launchUntilLogged(stale, "required_entry")
}
