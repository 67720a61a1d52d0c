package storetest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

func testRelease(t *testing.T, s store.Store) {
	release := store.Release{Fence: ClaimRoom(t, s, t.Name(), 0), ExpiresAt: time.Now().Add(time.Hour)}
	staleRelease := release
	batches := AppendBatches(t, s, &release.Fence, 1)
	require.ErrorIs(t, s.ReleaseRoom(t.Context(), staleRelease), store.ErrFenced)
	require.NoError(t, s.ReleaseRoom(t.Context(), release))
	requireFenced(t, s, release.Fence)
	RequireLog(t, s, t.Name(), store.Log{Batches: batches})

	result := sendClaim(t, s, store.Claim{Room: t.Name(), Owner: NewNode("next")})
	require.True(t, result.Claimed)
	requireEqualLogs(t, store.Log{Batches: batches}, result.Log)
	require.ErrorIs(t, s.ReleaseRoom(t.Context(), release), store.ErrFenced)
	AppendBatches(t, s, new(GetNextFence(result)), 1)
}

func testReleaseWithSnapshot(t *testing.T, s store.Store) {
	fence := ClaimRoom(t, s, t.Name(), 0)
	AppendBatches(t, s, &fence, 1)
	for _, snapshot := range []string{"first", "second"} {
		commit, batch := NewCommit(fence)
		commit.Snapshot, commit.TrimBelow = []byte(snapshot), fence.NextIndex
		require.NoError(t, s.Commit(t.Context(), commit))
		fence.NextIndex++
		require.NoError(t, s.ReleaseRoom(t.Context(), store.Release{Fence: fence, ExpiresAt: time.Now().Add(time.Hour)}))

		fence = ClaimRoom(t, s, t.Name(), 0)
		requireFenced(t, s, store.Fence{Room: t.Name(), Epoch: fence.Epoch, NextIndex: 1})
		batches := append([]store.Batch{batch}, AppendBatches(t, s, &fence, 1)...)
		RequireLog(t, s, t.Name(), store.Log{Snapshot: commit.Snapshot, SnapshotIndex: batch.Index, Batches: batches})
	}
}

func testForcedDeletion(t *testing.T, s store.Store) {
	require.NoError(t, s.ForceDeleteRoom(t.Context(), t.Name(), store.Receipt{}))
	for _, isReleased := range []bool{false, true} {
		fence := ClaimRoom(t, s, t.Name(), 0)
		AppendBatches(t, s, &fence, 2)
		if isReleased {
			require.NoError(t, s.ReleaseRoom(t.Context(), store.Release{Fence: fence, ExpiresAt: time.Now().Add(time.Hour)}))
		}
		require.NoError(t, s.ForceDeleteRoom(t.Context(), t.Name(), store.Receipt{}))
		requireFenced(t, s, fence)
		RequireLog(t, s, t.Name(), store.Log{})
	}
}

func testReceipts(t *testing.T, s store.Store) {
	deletion := store.Receipt{ID: "deletion", Value: "first"}
	fence := ClaimRoom(t, s, t.Name(), 0)
	require.NoError(t, s.ForceDeleteRoom(t.Context(), t.Name(), deletion))
	requireFenced(t, s, fence)
	fence = ClaimRoom(t, s, t.Name(), 0)
	require.NoError(t, s.ForceDeleteRoom(t.Context(), t.Name(), deletion))
	AppendBatches(t, s, &fence, 1)

	for id, expected := range map[string]string{deletion.ID: "first", "move": "second"} {
		require.NoError(t, s.PutReceipt(t.Context(), store.Receipt{ID: id, Value: "second"}))
		value, err := s.GetReceipt(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
}

func testReceiptConditions(t *testing.T, s store.Store) {
	buildReceipt := func(id string) store.Receipt {
		ownership, err := s.GetOwnership(t.Context(), t.Name())
		require.NoError(t, err)
		return store.Receipt{ID: id, Value: id, Condition: &store.RoomUnchanged{Room: t.Name(), Revision: ownership.Revision}}
	}
	requireRefusal := func(receipt store.Receipt) {
		require.ErrorIs(t, s.PutReceipt(t.Context(), receipt), store.ErrFenced)
		require.ErrorIs(t, s.ForceDeleteRoom(t.Context(), t.Name(), receipt), store.ErrFenced)
		value, err := s.GetReceipt(t.Context(), receipt.ID)
		require.NoError(t, err)
		require.Empty(t, value)
	}
	saved, beforeClaim := buildReceipt("saved"), buildReceipt("before claim")
	require.NoError(t, s.PutReceipt(t.Context(), saved))
	fence := ClaimRoom(t, s, t.Name(), 0)
	require.NoError(t, s.PutReceipt(t.Context(), saved))
	beforeClaim.Condition.IgnoresCommits = true
	requireRefusal(beforeClaim)
	beforeClaim.Condition.IgnoresLog = true
	require.ErrorIs(t, s.PutReceipt(t.Context(), beforeClaim), store.ErrFenced)

	beforeCommit := buildReceipt("before commit")
	AppendBatches(t, s, &fence, 1)
	requireRefusal(beforeCommit)
	require.NoError(t, s.ReleaseRoom(t.Context(), store.Release{Fence: fence, ExpiresAt: time.Now().Add(time.Hour)}))
	beforeCommit.Condition.IgnoresCommits = true
	requireRefusal(beforeCommit)

	fence.Epoch = ClaimRoom(t, s, t.Name(), 0).Epoch
	beforeVersion := buildReceipt("before version")
	commit, _ := NewCommit(fence)
	commit.ChangesVersion, beforeVersion.Condition.IgnoresCommits = true, true
	require.NoError(t, s.Commit(t.Context(), commit))
	fence.NextIndex++
	requireRefusal(beforeVersion)
	beforeVersion.Condition.IgnoresLog = true
	require.NoError(t, s.PutReceipt(t.Context(), beforeVersion))

	deletion := buildReceipt("conditional deletion")
	AppendBatches(t, s, &fence, 1)
	deletion.Condition.IgnoresCommits = true
	require.NoError(t, s.ForceDeleteRoom(t.Context(), t.Name(), deletion))
	RequireLog(t, s, t.Name(), store.Log{})
}
