package storetest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

// AppendSegments commits one batch with a segment for each of lastSequences, advances fence and returns the segments.
func AppendSegments(t *testing.T, s store.Store, fence *store.Fence, lastSequences ...uint64) (segments []store.Segment) {
	t.Helper()
	for _, lastSequence := range lastSequences {
		commit, _ := NewCommit(*fence)
		commit.Segment = store.Segment{LastSequence: lastSequence, Epoch: fence.Epoch, Data: fmt.Append(nil, fence.Room, lastSequence)}
		require.NoError(t, s.Commit(t.Context(), commit))
		segments = append(segments, commit.Segment)
		fence.NextIndex++
	}
	return segments
}

// ReadSegments returns the first 100 segments of room.
func ReadSegments(t *testing.T, s store.Store, room string) []store.Segment {
	t.Helper()
	segments, err := s.ReadSegments(t.Context(), store.SegmentRange{Room: room, Limit: 100})
	require.NoError(t, err)
	return segments
}

func testSegments(t *testing.T, s store.Store) {
	fence, neighbor := ClaimRoom(t, s, t.Name(), 0), ClaimRoom(t, s, t.Name()+"/0", 0)
	neighborSegments, segments := AppendSegments(t, s, &neighbor, 5), AppendSegments(t, s, &fence, 9, 16, 300, 301)
	for after, expected := range map[uint64][]store.Segment{0: segments[:2], 15: segments[1:3], 16: segments[2:], 301: nil, math.MaxUint64: nil} {
		actual, err := s.ReadSegments(t.Context(), store.SegmentRange{Room: t.Name(), After: after, Limit: 2})
		require.NoError(t, err)
		require.Equal(t, expected, actual, "after %d", after)
	}

	stale, _ := NewCommit(fence)
	claim := sendClaim(t, s, store.Claim{Room: t.Name(), PreviousEpoch: fence.Epoch, Owner: NewNode("next")})
	require.Len(t, claim.Log.Batches, len(segments), "a claim reads no segment")
	stale.Segment, stale.DeleteSegmentsThrough = store.Segment{LastSequence: 400, Data: []byte("stale")}, 399
	require.ErrorIs(t, s.Commit(t.Context(), stale), store.ErrFenced)
	require.Equal(t, segments, ReadSegments(t, s, t.Name()))

	commit, _ := NewCommit(GetNextFence(claim))
	commit.Segment, commit.DeleteSegmentsThrough = store.Segment{LastSequence: 400, Epoch: commit.Epoch, Data: []byte("new")}, 400
	require.ErrorIs(t, s.Commit(t.Context(), commit), store.ErrInvalidCommit)
	commit.DeleteSegmentsThrough = 300
	require.NoError(t, s.Commit(t.Context(), commit))
	require.Equal(t, []store.Segment{segments[3], commit.Segment}, ReadSegments(t, s, t.Name()))
	require.Equal(t, neighborSegments, ReadSegments(t, s, neighbor.Room))
}

func testSegmentsAreDeletedWithTheRoom(t *testing.T, s store.Store) {
	fence := ClaimRoom(t, s, t.Name(), 0)
	AppendSegments(t, s, &fence, 1)
	require.NoError(t, s.DeleteRoom(t.Context(), fence))
	require.Empty(t, ReadSegments(t, s, t.Name()))

	fence = ClaimRoom(t, s, t.Name(), 0)
	segments := AppendSegments(t, s, &fence, 2)
	require.NoError(t, s.ReleaseRoom(t.Context(), store.Release{Fence: fence, ExpiresAt: time.Now().Add(time.Hour)}))
	require.Equal(t, segments, ReadSegments(t, s, t.Name()))
	require.NoError(t, s.ForceDeleteRoom(t.Context(), t.Name(), store.Receipt{}))
	require.Empty(t, ReadSegments(t, s, t.Name()))
}
