package etcdstore

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func waitForError(t *testing.T, expected error, operation func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.ErrorIs(c, operation(), expected)
	}, storetest.Timeout, storetest.PollInterval)
}

// waitForSuccess repeats operation while its outcome is unknown.
func waitForSuccess(t *testing.T, operation func() error) {
	t.Helper()
	require.Eventually(t, func() bool {
		err := operation()
		assert.NotErrorIs(t, err, store.ErrFenced)
		assert.NotErrorIs(t, err, store.ErrStoreLost)
		return err == nil
	}, storetest.Timeout, storetest.PollInterval)
}

func TestMemberFailure(t *testing.T) {
	for _, test := range []struct {
		name         string
		leaderOffset int
		fail         func(*localcluster.Member)
	}{
		{"frozen follower", 1, (*localcluster.Member).Pause},
		{"frozen leader", 0, (*localcluster.Member).Pause},
		{"killed leader", 0, (*localcluster.Member).Kill},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := clustertest.StartStore(t, 3)
			leaderIndex, err := cluster.FindStoreLeader(t.Context())
			require.NoError(t, err)
			failedIndex := (leaderIndex + test.leaderOffset) % len(cluster.Members)
			// A Store begins with its first endpoint.
			endpoints := slices.Concat(cluster.StoreEndpoints()[failedIndex:], cluster.StoreEndpoints()[:failedIndex])
			s := openStore(t, endpoints...)
			observer, idleObserver := storetest.StartObserver(t, s), storetest.StartObserver(t, openStore(t, endpoints...))
			fence := storetest.ClaimRoom(t, s, "room", 0)

			test.fail(cluster.Members[failedIndex])
			commit, batch := storetest.NewCommit(fence)
			waitForSuccess(t, func() error { return s.Commit(t.Context(), commit) })
			fence = storetest.ClaimRoom(t, s, "room", fence.Epoch)
			require.Len(t, observer.WaitForEpoch(fence).Changes, 2)
			require.Len(t, idleObserver.WaitForEpoch(fence).Changes, 2)
			storetest.RequireLog(t, s, "room", store.Log{Batches: []store.Batch{batch}})
		})
	}
}

func TestLaggingMemberIsNotALostStore(t *testing.T) {
	cluster := clustertest.StartStore(t, 3)
	s := openStore(t, cluster.StoreEndpoints()...)
	var revision int64
	for _, lagging := range cluster.Members {
		pinned := openStore(t, lagging.Address)
		lagging.Pause()
		waitForSuccess(t, func() (err error) {
			revision, err = s.RenewLease(t.Context(), "node")
			return err
		})
		pinned.recordRevision(revision)
		lagging.Resume()
		waitForSuccess(t, func() error {
			_, err := pinned.readRevision(t.Context())
			return err
		})
	}
}

func TestWatchSurvivesOutage(t *testing.T) {
	member := clustertest.StartStore(t, 1).Members[0]
	s := openStore(t, member.Address)
	observer := storetest.StartObserver(t, s)
	fence := storetest.ClaimRoom(t, s, "room", 0)
	commit, _ := storetest.NewCommit(fence)

	member.Kill()
	require.ErrorIs(t, s.Commit(t.Context(), commit), context.DeadlineExceeded)
	require.NoError(t, member.Start(t.Context()))
	waitForSuccess(t, func() error { return s.Commit(t.Context(), commit) })
	require.Len(t, observer.WaitForEpoch(storetest.ClaimRoom(t, s, "room", fence.Epoch)).Changes, 2)
}

func waitForStoreLoss(observer *storetest.Observer) {
	observer.WaitUntil(func(r storetest.Records) bool { return errors.Is(r.WatchError, store.ErrStoreLost) })
}

func TestReplacedStoreIsLost(t *testing.T) {
	member := clustertest.StartStore(t, 1).Members[0]
	s := openStore(t, member.Address)
	observer := storetest.StartObserver(t, openStore(t, member.Address))
	commit, _ := storetest.NewCommit(storetest.ClaimRoom(t, s, "room", 0))

	require.NoError(t, member.Wipe())
	require.NoError(t, member.Start(t.Context()))
	replacement := openStore(t, member.Address)
	require.NotEqual(t, s.ID(), replacement.ID())
	require.Equal(t, commit.Fence, storetest.ClaimRoom(t, replacement, "room", 0), "only the store id must differ")
	waitForError(t, store.ErrStoreLost, func() error { return s.Commit(t.Context(), commit) })
	storetest.RequireLog(t, replacement, "room", store.Log{})
	waitForStoreLoss(observer)
}

func TestRolledBackStoreIsLost(t *testing.T) {
	member := clustertest.StartStore(t, 1).Members[0]
	s := openStore(t, member.Address)
	restoreDisk := clustertest.BackUpDisk(t, member)
	observer := storetest.StartObserver(t, s)
	storetest.ClaimRoom(t, s, "room", 0)

	restoreDisk()
	require.NoError(t, member.Start(t.Context()))
	waitForStoreLoss(observer)
	// The loss is permanent, although the revision passes its old value again.
	restored := openStore(t, member.Address)
	advanceRevision(t, restored)
	advanceRevision(t, restored)
	_, err := s.GetOwnership(t.Context(), "room")
	require.ErrorIs(t, err, store.ErrStoreLost)
}
