package etcdstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/checksum"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

func TestCompactionDeletesOnlyTheExpiredLogsOfReleasedRooms(t *testing.T) {
	s, past, future := startSingleMember(t), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	commitAndRelease := func(room string, expiresAt time.Time) {
		fence := storetest.ClaimRoom(t, s, room, 0)
		storetest.AppendBatches(t, s, &fence, 1)
		require.NoError(t, s.ReleaseRoom(t.Context(), store.Release{Fence: fence, ExpiresAt: expiresAt}))
	}
	expectedBatchCounts := map[string]int{"unexpired": 1, "claimed again": 1, "released again": 2, "expired twice": 0}
	for index := range expiryPageSize + 1 {
		room := fmt.Sprint("expired/", index)
		commitAndRelease(room, past)
		expectedBatchCounts[room] = 0
	}
	commitAndRelease("unexpired", future)
	commitAndRelease("released again", past)
	commitAndRelease("released again", future)
	commitAndRelease("expired twice", past.Add(-2*time.Minute))
	commitAndRelease("expired twice", past.Add(-time.Minute))
	commitAndRelease("claimed again", past)
	fence := storetest.ClaimRoom(t, s, "claimed again", 0)

	require.NoError(t, s.deleteExpiredLogs(t.Context(), fence.Epoch))
	for room, expectedCount := range expectedBatchCounts {
		log, err := s.ReadLog(t.Context(), room)
		require.NoError(t, err)
		require.Len(t, log.Batches, expectedCount, room)
	}
	expiries, _, err := s.readPrefix(t.Context(), expiryPrefix, bulkTimeout)
	require.NoError(t, err)
	require.Len(t, expiries, 2)
}

func TestKeysWithoutDataHaveAChecksum(t *testing.T) {
	s := startSingleMember(t)
	storetest.ClaimRoom(t, s, "running", 0)
	fence := storetest.ClaimRoom(t, s, "released", 0)
	storetest.AppendBatches(t, s, &fence, 1)
	release := store.Release{Fence: fence, ExpiresAt: time.Now().Add(2 * time.Hour), SegmentsExpireAt: time.Now().Add(time.Hour)}
	require.NoError(t, s.ReleaseRoom(t.Context(), release))
	_, err := s.RenewLease(t.Context(), "incarnation")
	require.NoError(t, err)
	for _, prefix := range []string{expiryPrefix, segmentExpiryPrefix, versionPrefix, leasePrefix, renewalPrefix} {
		entries, _, err := s.readPrefix(t.Context(), prefix, bulkTimeout)
		require.NoError(t, err)
		require.NotEmpty(t, entries, prefix)
		for _, entry := range entries {
			require.False(t, checksum.IsDamaged(entry.Key, entry.Value), prefix)
			require.True(t, checksum.IsDamaged(append(entry.Key, 'x'), entry.Value), prefix)
		}
	}
}
