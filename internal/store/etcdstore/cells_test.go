package etcdstore

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

func TestGuardDecidesWhetherACellCreatesARoom(t *testing.T) {
	const released, running, foreign = "released/ü", "running", "foreign"
	s, ctx := startSingleMember(t), t.Context()
	claim := func(room string, guard *store.CreationGuard) store.ClaimResult {
		result, err := s.Claim(ctx, store.Claim{Room: room, Guard: guard})
		require.NoError(t, err)
		return result
	}
	writeCell := func(data string) (revision int64) {
		record, err := s.GetCellStore().ReadCell(ctx)
		require.NoError(t, err)
		require.NoError(t, s.GetCellStore().WriteCell(ctx, store.CellRecord{Data: []byte(data), Revision: record.Revision}))
		require.ErrorIs(t, s.GetCellStore().WriteCell(ctx, store.CellRecord{Data: []byte("late"), Revision: record.Revision}), store.ErrFenced)
		record, err = s.GetCellStore().ReadCell(ctx)
		require.NoError(t, err)
		return record.Revision
	}

	firstRevision := writeCell("first")
	fence := store.Fence{Room: released, Epoch: claim(released, nil).Ownership.Epoch, NextIndex: 1}
	require.NoError(t, s.Commit(ctx, store.Commit{Fence: fence, Data: []byte{1}}))
	fence.NextIndex++
	require.NoError(t, s.ReleaseRoom(ctx, store.Release{Fence: fence, ExpiresAt: time.Now().Add(time.Hour)}))

	revision := writeCell("second")
	require.ErrorIs(t, s.GetCellStore().WriteForeignRooms(ctx, firstRevision, map[string]string{running: "other"}), store.ErrFenced)
	require.NoError(t, s.GetCellStore().WriteForeignRooms(ctx, revision, map[string]string{foreign: "other"}))
	require.False(t, claim(running, nil).Claimed, "node without a cell")
	require.False(t, claim(running, &store.CreationGuard{}).Claimed, "room without a log")
	require.False(t, claim(running, &store.CreationGuard{CellRevision: firstRevision}).Claimed, "outdated map")
	require.False(t, claim(foreign, &store.CreationGuard{CellRevision: revision}).Claimed, "foreign room")
	require.True(t, claim(running, &store.CreationGuard{CellRevision: revision}).Claimed)

	listed, err := s.GetCellStore().ListStoredRooms(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{released, running}, listed)
	found, err := s.GetCellStore().FindRooms(ctx, []string{foreign, released, running})
	require.NoError(t, err)
	require.Equal(t, listed, found)
	cellsByRoom, err := s.GetCellStore().ListForeignRooms(ctx, "")
	require.NoError(t, err)
	require.Equal(t, map[string]string{foreign: "other"}, cellsByRoom)

	require.True(t, claim(released, &store.CreationGuard{}).Claimed)
	require.NoError(t, s.GetCellStore().WriteForeignRooms(ctx, revision, map[string]string{foreign: ""}))
	require.True(t, claim(foreign, &store.CreationGuard{CellRevision: revision}).Claimed)
	require.NoError(t, s.GetBacklog().Replace(ctx, nil, map[string][]byte{"waiting/ff": {1}}))
	entryCount, err := s.GetCellStore().CountBacklogEntries(ctx)
	require.NoError(t, err)
	require.Equal(t, 1, entryCount)
}

func TestForeignRecordsMayExceedOneTransaction(t *testing.T) {
	s, ctx, expected := startSingleMember(t), t.Context(), map[string]string{}
	for index := range 3*store.MaxRoomBatchSize + 1 {
		expected[fmt.Sprint("room-", index)] = "other"
	}
	require.ErrorIs(t, s.GetCellStore().WriteForeignRooms(ctx, 1, expected), store.ErrFenced)
	require.NoError(t, s.GetCellStore().WriteForeignRooms(ctx, 0, expected))
	listed := map[string]string{}
	for afterRoom := ""; len(listed) < len(expected); afterRoom = slices.Max(slices.Collect(maps.Keys(listed))) {
		page, err := s.GetCellStore().ListForeignRooms(ctx, afterRoom)
		require.NoError(t, err)
		require.NotEmpty(t, page)
		maps.Copy(listed, page)
	}
	require.Equal(t, expected, listed)
}
