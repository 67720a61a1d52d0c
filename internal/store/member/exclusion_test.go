package member_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store/member"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// forceStartWithoutLastBatch forces members, whose logs lack the last batch, and commits another at its index.
func (f *fixture) forceStartWithoutLastBatch(members ...*localcluster.Member) {
	f.forceStart(members...)
	f.batches, f.store = f.batches[:len(f.batches)-1], f.openStore(f.StoreEndpoints()...)
	f.fence.NextIndex--
	f.requireRecovery(members...)
}

func TestAbsentMemberReturnsWhileForcedMembersHaveNoLeader(t *testing.T) {
	f := newFixture(t)
	absent, stale, lagging := f.loseLastBatch("*/*")
	f.forceStartWithoutLastBatch(stale, lagging)
	stale.Kill()
	lagging.Kill()
	f.launchUntilWaiting(stale, lagging)
	f.launchUntilLogged(absent, "erasing a stale data directory")
	f.requireRecovery(f.Members...)
}

func TestAbsentMemberReturnsFromLaterElections(t *testing.T) {
	f := newFixture(t)
	absent, stale, lagging := f.listByRole()
	restoreDisk := clustertest.BackUpDisk(t, stale)
	f.requireRecovery(f.Members...)
	lagging.Kill()
	for lastTerm := f.fetchStatus(absent).Term + 4; f.fetchStatus(absent).Term < lastTerm; {
		leader, follower := absent, stale
		if f.fetchStatus(stale).IsLeader() {
			leader, follower = stale, absent
		}
		// After a failure the loop repeats the transfer.
		_, _ = f.openClient(leader).MoveLeader(f.ctx, f.fetchStatus(follower).MemberID)
		require.NoError(t, f.ctx.Err())
	}
	f.commitBatch()
	absent.Kill()
	restoreDisk()
	f.forceStartWithoutLastBatch(stale, lagging)
	f.launchUntilLogged(absent, "erasing a stale data directory")
	f.requireRecovery(f.Members...)
}

// forceStartOnOldImage returns a function that gives stale the disk that it had before its rollback, with the batch that was given up.
func (f *fixture) forceStartOnOldImage() (absent, stale, lagging *localcluster.Member, restoreNewerDisk func()) {
	absent, stale, lagging = f.listByRole()
	restoreOldDisk := clustertest.BackUpDisk(f.t, stale)
	f.requireRecovery(f.Members...)
	lagging.Kill()
	f.commitBatch()
	absent.Kill()
	stale.Kill()
	imageDirectory := f.t.TempDir()
	require.NoError(f.t, os.CopyFS(imageDirectory, os.DirFS(stale.DataDirectory)))
	restoreOldDisk()
	f.forceStartWithoutLastBatch(stale, lagging)
	return absent, stale, lagging, func() {
		require.NoError(f.t, stale.Wipe())
		require.NoError(f.t, os.CopyFS(stale.DataDirectory, os.DirFS(imageDirectory)))
	}
}

func TestImageOfForcedMemberIsExcludedAfterAbsentMemberHasRejoined(t *testing.T) {
	f := newFixture(t)
	absent, stale, lagging, restoreNewerDisk := f.forceStartOnOldImage()
	f.startMembers(absent)
	staleID := f.fetchStatus(stale).MemberID
	absent.Kill()
	lagging.Kill()
	restoreNewerDisk()
	f.launchUntilLogged(stale, "store member waiting")
	require.NoError(t, absent.Launch())
	require.NoError(t, lagging.Launch())
	f.waitUntilReplaced(stale, staleID)
	f.requireRecovery(f.Members...)
}

func TestImageOfForcedMemberIsExcludedBeforeAbsentMemberHasRejoined(t *testing.T) {
	f := newFixture(t)
	absent, stale, lagging, restoreNewerDisk := f.forceStartOnOldImage()
	lagging.Kill()
	stale.Kill()
	currentDirectory := stale.DataDirectory + ".current"
	require.NoError(t, os.Rename(stale.DataDirectory, currentDirectory))
	restoreNewerDisk()
	f.launchUntilLogged(lagging, "store member waiting")
	f.launchUntilLogged(absent, "store member waiting")
	f.launchUntilLogged(stale, "ends before the forced start")
	require.Equal(t, member.PhaseWaiting, f.fetchStatus(stale).Phase)

	require.NoError(t, stale.Wipe())
	require.NoError(t, os.Rename(currentDirectory, stale.DataDirectory))
	f.startMembers(stale)
	f.requireRecovery(f.Members...)
}

func TestDiskOfEarlierStoreDoesNotBlockRestart(t *testing.T) {
	f := newFixture(t)
	for range 50 {
		f.commitBatch()
	}
	restoreDisk := clustertest.BackUpDisk(t, f.Members[0])
	for _, m := range f.Members {
		require.NoError(t, m.Wipe())
	}
	f.startMembers(f.Members...)
	f = openFixture(t, f.Cluster)
	for _, m := range f.Members {
		m.Kill()
	}
	restoreDisk()
	f.startMembers(f.Members...)
	f.requireRecovery(f.Members...)
}

// An absent candidate may be many terms ahead of every member that answers.
func TestRestartWithoutLeaderSkipsTheTermsOfAbsentCandidates(t *testing.T) {
	f := newFixture(t)
	previousTerm := f.fetchStatus(f.Members[0]).Term
	for _, m := range f.Members {
		m.Kill()
	}
	f.startMembers(f.Members...)
	f.requireRecovery(f.Members...)
	for _, m := range f.Members {
		require.Greater(t, f.fetchStatus(m).Term, previousTerm+1<<24)
	}
}
