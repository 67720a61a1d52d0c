package member_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestEmptyMemberRejoinsBesideHungDisk(t *testing.T) {
	t.Parallel()
	f := openFixture(t, clustertest.StartStore(t, 5))
	// etcd asks its peers for the membership in the order of their addresses.
	members := slices.SortedFunc(slices.Values(f.Members), func(a, b *localcluster.Member) int { return strings.Compare(a.PeerAddress, b.PeerAddress) })
	f.hangDisk(members[0])
	for f.fetchStatus(members[0]).Ready {
		f.commitBatch()
		time.Sleep(100 * time.Millisecond)
	}
	require.NoError(t, members[4].Wipe())
	f.startMembers(members[4])
	f.requireRecovery(members[1:]...)
}

// The member with the most advanced log answers, but blocks while it opens its database.
func TestWaitForMostAdvancedLogNamesItsMember(t *testing.T) {
	f := newFixture(t)
	awaited, stale, lagging := f.loseLastBatch("*/*")
	database, err := os.Open(filepath.Join(awaited.DataDirectory, "rsfu-etcd", "member", "snap", "db"))
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, syscall.Flock(int(database.Fd()), syscall.LOCK_EX))
	f.launchUntilWaiting(stale, lagging)
	require.NoError(t, awaited.Launch())
	f.waitUntil(func() bool {
		return strings.Contains(f.fetchStatus(stale).Reason, `"`+awaited.Name+`" has the most advanced`)
	})
	f.waitUntil(func() bool {
		return strings.Contains(f.fetchMetrics(stale), "\nrsfu_store_member_waiting 1\n") && !f.fetchStatus(stale).WaitsForAbsentMembers
	})

	awaited.Kill()
	f.waitUntil(func() bool { return member.Security{}.ForceStart(f.ctx, stale.PeerAddress) == nil })
	f.waitUntil(func() bool { return f.fetchStatus(stale).Ready && f.fetchStatus(lagging).Ready })
}
