package etcdstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

func TestSegmentsExpireBeforeTheirLogOrWithIt(t *testing.T) {
	s, past, future := startSingleMember(t), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for room, release := range map[string]store.Release{
		"unexpired":        {ExpiresAt: future.Add(time.Hour), SegmentsExpireAt: future},
		"expired segments": {ExpiresAt: future, SegmentsExpireAt: past},
		"expired log":      {ExpiresAt: past, SegmentsExpireAt: future},
		"claimed again":    {ExpiresAt: future, SegmentsExpireAt: past},
	} {
		release.Fence = storetest.ClaimRoom(t, s, room, 0)
		storetest.AppendSegments(t, s, &release.Fence, 1)
		require.NoError(t, s.ReleaseRoom(t.Context(), release))
	}
	fence := storetest.ClaimRoom(t, s, "claimed again", 0)

	require.NoError(t, s.deleteExpiredLogs(t.Context(), fence.Epoch))
	for room, expectedCount := range map[string]int{"unexpired": 1, "expired segments": 0, "expired log": 0, "claimed again": 1} {
		require.Len(t, storetest.ReadSegments(t, s, room), expectedCount, room)
	}
	log, err := s.ReadLog(t.Context(), "expired segments")
	require.NoError(t, err)
	require.Len(t, log.Batches, 1)
	expiries, _, err := s.readPrefix(t.Context(), segmentExpiryPrefix, bulkTimeout)
	require.NoError(t, err)
	require.Len(t, expiries, 1)
}
