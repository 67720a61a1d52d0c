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
	require.Equal(t, store.Log{Batches: batches}, result.Log)
	require.ErrorIs(t, s.ReleaseRoom(t.Context(), release), store.ErrFenced)
	AppendBatches(t, s, new(GetNextFence(result)), 1)
}
