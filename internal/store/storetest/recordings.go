package storetest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

func testPendingRecordings(t *testing.T, s store.Store) {
	listEntries := func(afterRoom string, limit int) []store.PendingRecording {
		entries, err := s.ListPendingRecordings(t.Context(), afterRoom, limit)
		require.NoError(t, err)
		return slices.DeleteFunc(entries, func(entry store.PendingRecording) bool { return !strings.HasPrefix(entry.Room, t.Name()) })
	}
	commitEntry := func(fence *store.Fence, data string) error {
		commit, _ := NewCommit(*fence)
		commit.PendingRecording, commit.DeletesPendingRecording = []byte(data), data == ""
		fence.NextIndex++
		return s.Commit(t.Context(), commit)
	}
	var fences []store.Fence
	var expected []store.PendingRecording
	for _, suffix := range []string{"/a", "/a/0", "/b", "/c"} {
		fence := ClaimRoom(t, s, t.Name()+suffix, 0)
		require.NoError(t, commitEntry(&fence, "first"))
		require.NoError(t, commitEntry(&fence, suffix))
		fences, expected = append(fences, fence), append(expected, store.PendingRecording{Room: fence.Room, Data: []byte(suffix)})
	}
	AppendSegments(t, s, &fences[0], 1)
	require.Equal(t, expected, listEntries("", 100), "a commit without either field keeps the entry")
	require.Equal(t, expected[1:3], listEntries(fences[0].Room, 2))

	ClaimRoom(t, s, fences[3].Room, fences[3].Epoch)
	require.ErrorIs(t, commitEntry(&fences[3], ""), store.ErrFenced)
	require.NoError(t, s.DeleteRoom(t.Context(), fences[0]))
	require.Equal(t, expected[1:], listEntries("", 100))
	require.NoError(t, commitEntry(&fences[1], ""))
	require.NoError(t, s.ForceDeleteRoom(t.Context(), fences[2].Room, store.Receipt{}))
	require.Equal(t, expected[3:], listEntries("", 100))
}
