// Package storetest holds the contract tests of store.Store, and fixtures for other tests of a store.
package storetest

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

// RunContract checks that s obeys the contract of store.Store. Each subtest derives the names of its
// rooms and incarnations from its own.
func RunContract(t *testing.T, s store.Store) {
	for _, test := range []struct {
		name string
		run  func(*testing.T, store.Store)
	}{
		{"claim compares the epoch", testClaimComparesEpoch},
		{"claim compares the lease", testClaimComparesLease},
		{"one concurrent claim wins", testOneConcurrentClaimWins},
		{"fence refuses writes", testFenceRefusesWrites},
		{"repeated commit", testRepeatedCommit},
		{"snapshot and trimming", testSnapshotAndTrimming},
		{"invalid trimming", testInvalidTrimming},
		{"deletion and re-creation", testDeletionAndRecreation},
		{"release", testRelease},
		{"release with a snapshot", testReleaseWithSnapshot},
		{"forced deletion", testForcedDeletion},
		{"pending recordings", testPendingRecordings},
		{"segments", testSegments},
		{"segments are deleted with the room", testSegmentsAreDeletedWithTheRoom},
		{"receipts", testReceipts},
		{"receipt conditions", testReceiptConditions},
		{"commit size limit", testCommitSizeLimit},
		{"room names are independent", testRoomNamesAreIndependent},
		{"node removal", testNodeRemoval},
		{"node sweep", testNodeSweep},
		{"reports", testReports},
		{"report count limit", testReportCountLimit},
		{"watch", testWatch},
		{"watch cancellation", testWatchCancellation},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, s) })
	}
}

func sendClaim(t *testing.T, s store.Store, claim store.Claim) store.ClaimResult {
	t.Helper()
	result, err := s.Claim(t.Context(), claim)
	require.NoError(t, err)
	return result
}

func renewLease(t *testing.T, s store.Store, incarnation string) int64 {
	t.Helper()
	revision, err := s.RenewLease(t.Context(), incarnation)
	require.NoError(t, err)
	return revision
}

func testClaimComparesEpoch(t *testing.T, s store.Store) {
	claim := store.Claim{Room: t.Name(), PreviousEpoch: 1, Owner: NewNode("successor"), Reason: store.ClaimCrash, HomeRegion: "r"}
	missing := sendClaim(t, s, claim)
	require.False(t, missing.Claimed)
	require.Equal(t, t.Name(), missing.Ownership.Room)
	require.Zero(t, missing.Ownership.Epoch)

	fence := ClaimRoom(t, s, t.Name(), 0)
	batches := AppendBatches(t, s, &fence, 2)
	for _, claim.PreviousEpoch = range []int64{0, fence.Epoch - 1, fence.Epoch + 1} {
		refused := sendClaim(t, s, claim)
		require.False(t, refused.Claimed)
		require.Equal(t, fence.Epoch, refused.Ownership.Epoch)
		require.Equal(t, NewNode("owner"), refused.Ownership.Owner)
		require.Zero(t, refused.Log)
	}

	claim.PreviousEpoch = fence.Epoch
	accepted := sendClaim(t, s, claim)
	require.True(t, accepted.Claimed)
	require.Greater(t, accepted.Ownership.Epoch, fence.Epoch)
	requireEqualLogs(t, store.Log{Batches: batches}, accepted.Log)
	require.False(t, sendClaim(t, s, claim).Claimed)

	stored, err := s.GetOwnership(t.Context(), t.Name())
	require.NoError(t, err)
	require.GreaterOrEqual(t, stored.Revision, stored.Epoch)
	require.Equal(t, store.Ownership{
		Room: t.Name(), Epoch: accepted.Ownership.Epoch, Owner: claim.Owner, Reason: claim.Reason, HomeRegion: "r", Revision: stored.Revision,
	}, stored)
}

func testClaimComparesLease(t *testing.T, s store.Store) {
	lapse := &store.Lapse{Incarnation: t.Name()}
	claim := store.Claim{Room: t.Name(), Lapse: lapse}
	created := sendClaim(t, s, claim)
	require.True(t, created.Claimed, "a missing lease has lapsed")

	claim.PreviousEpoch = created.Ownership.Epoch
	lapse.Revision = renewLease(t, s, t.Name())
	require.False(t, sendClaim(t, s, claim).Claimed)
	lapse.Revision = math.MaxInt64
	require.True(t, sendClaim(t, s, claim).Claimed)
}

func testOneConcurrentClaimWins(t *testing.T, s store.Store) {
	var winnerCount atomic.Int32
	var claims sync.WaitGroup
	for range 16 {
		claims.Go(func() {
			result, err := s.Claim(t.Context(), store.Claim{Room: t.Name(), Owner: NewNode("owner")})
			if assert.NoError(t, err) && result.Claimed {
				winnerCount.Add(1)
			}
		})
	}
	claims.Wait()
	require.EqualValues(t, 1, winnerCount.Load())
}

func requireFenced(t *testing.T, s store.Store, fence store.Fence) {
	t.Helper()
	commit := store.Commit{Fence: fence, Data: []byte("refused"), Snapshot: []byte("refused"), TrimBelow: fence.NextIndex}
	require.ErrorIs(t, s.Commit(t.Context(), commit), store.ErrFenced, "%+v", fence)
	require.ErrorIs(t, s.DeleteRoom(t.Context(), fence), store.ErrFenced, "%+v", fence)
}

func testFenceRefusesWrites(t *testing.T, s store.Store) {
	room := t.Name()
	requireFenced(t, s, store.Fence{Room: room, Epoch: 0, NextIndex: 1})
	stale := ClaimRoom(t, s, room, 0)
	batches := AppendBatches(t, s, &stale, 2)
	current := ClaimRoom(t, s, room, stale.Epoch)
	requireFenced(t, s, stale)
	requireFenced(t, s, store.Fence{Room: room, Epoch: 0, NextIndex: 3})
	requireFenced(t, s, store.Fence{Room: room, Epoch: current.Epoch, NextIndex: 0})
	requireFenced(t, s, store.Fence{Room: room, Epoch: current.Epoch, NextIndex: 2})
	requireFenced(t, s, store.Fence{Room: room, Epoch: current.Epoch, NextIndex: 5})
	batches = append(batches, AppendBatches(t, s, &current, 1)...)
	requireFenced(t, s, stale)
	RequireLog(t, s, room, store.Log{Batches: batches})
}

func testRepeatedCommit(t *testing.T, s store.Store) {
	fence := ClaimRoom(t, s, t.Name(), 0)
	repetition := store.Commit{Fence: fence, Data: []byte("must not be written")}
	batches := AppendBatches(t, s, &fence, 2)
	require.NoError(t, s.Commit(t.Context(), repetition))
	require.ErrorIs(t, s.DeleteRoom(t.Context(), repetition.Fence), store.ErrFenced)
	ClaimRoom(t, s, t.Name(), fence.Epoch)
	require.NoError(t, s.Commit(t.Context(), repetition))
	RequireLog(t, s, t.Name(), store.Log{Batches: batches})
}

func testSnapshotAndTrimming(t *testing.T, s store.Store) {
	fence := ClaimRoom(t, s, t.Name(), 0)
	// The indexes cross 10 and 16, where an unpadded key would sort wrongly.
	batches := AppendBatches(t, s, &fence, 16)
	for _, trimBelow := range []uint64{0, 9, 19} {
		commit, batch := NewCommit(fence)
		commit.Snapshot, commit.TrimBelow = append([]byte{0, 0xff}, batch.Data...), trimBelow
		require.NoError(t, s.Commit(t.Context(), commit))
		require.NoError(t, s.Commit(t.Context(), commit))
		batches = append(batches, batch)
		RequireLog(t, s, t.Name(), store.Log{Snapshot: commit.Snapshot, SnapshotIndex: batch.Index, Batches: batches[max(trimBelow, 1)-1:]})
		fence.NextIndex++
	}
	for _, trimmedIndex := range []uint64{1, 2, 18} {
		requireFenced(t, s, store.Fence{Room: t.Name(), Epoch: fence.Epoch, NextIndex: trimmedIndex})
	}
	AppendBatches(t, s, &fence, 1)
	RequireLog(t, s, t.Name(), sendClaim(t, s, store.Claim{Room: t.Name(), PreviousEpoch: fence.Epoch}).Log)
}

func testInvalidTrimming(t *testing.T, s store.Store) {
	fence := ClaimRoom(t, s, t.Name(), 0)
	require.ErrorContains(t, s.Commit(t.Context(), store.Commit{Fence: fence, TrimBelow: 1}), "no Snapshot")
	require.ErrorContains(t, s.Commit(t.Context(), store.Commit{Fence: fence, Snapshot: []byte{1}, TrimBelow: 2}), "above NextIndex")
	RequireLog(t, s, t.Name(), store.Log{})
}

func testDeletionAndRecreation(t *testing.T, s store.Store) {
	first := ClaimRoom(t, s, t.Name(), 0)
	require.NoError(t, s.Commit(t.Context(), store.Commit{Fence: first, Data: []byte{1}, Snapshot: []byte{1}}))
	deletion := store.Fence{Room: t.Name(), Epoch: first.Epoch, NextIndex: 2}
	require.NoError(t, s.DeleteRoom(t.Context(), deletion))
	requireFenced(t, s, first)
	requireFenced(t, s, deletion)
	RequireLog(t, s, t.Name(), store.Log{})

	recreated := ClaimRoom(t, s, t.Name(), 0)
	require.Greater(t, recreated.Epoch, first.Epoch)
	requireFenced(t, s, first)
	batches := AppendBatches(t, s, &recreated, 1)
	requireFenced(t, s, first)
	requireFenced(t, s, deletion)
	RequireLog(t, s, t.Name(), store.Log{Batches: batches})
}

func testRoomNamesAreIndependent(t *testing.T, s store.Store) {
	suffixes := []string{"", "a", "/", "%2F", "/batches", "/snapshot", "/batches/0000000000000001", "\x00", " ", "/..", "教室"}
	fences := make([]store.Fence, len(suffixes))
	logs := make([]store.Log, len(suffixes))
	for i, suffix := range suffixes {
		fences[i] = ClaimRoom(t, s, t.Name()+suffix, 0)
		logs[i].Batches = AppendBatches(t, s, &fences[i], 1)
	}
	for i, fence := range fences {
		RequireLog(t, s, fence.Room, logs[i])
		require.NoError(t, s.DeleteRoom(t.Context(), fence))
	}
}

func testNodeRemoval(t *testing.T, s store.Store) {
	record := store.NodeRecord{Node: NewNode(t.Name()), Version: "v1", Draining: true, Load: 7, Capacity: 9, Overloaded: true, LinkLimited: true, Stalling: true, Host: "h", Zone: "z", Region: "r"}
	require.NoError(t, s.PutNode(t.Context(), record))
	firstRevision := renewLease(t, s, t.Name())
	revision := renewLease(t, s, t.Name())
	require.Greater(t, revision, firstRevision)

	require.NoError(t, s.RemoveNode(t.Context(), store.Lapse{Incarnation: t.Name(), Revision: revision}))
	leases, err := s.ListLeases(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, leases[t.Name()], revision)
	observer := StartObserver(t, s)
	require.Equal(t, record, observer.GetRecords().Nodes[t.Name()])

	require.NoError(t, s.RemoveNode(t.Context(), store.Lapse{Incarnation: t.Name(), Revision: math.MaxInt64}))
	leases, err = s.ListLeases(t.Context())
	require.NoError(t, err)
	require.NotContains(t, leases, t.Name())
	observer.WaitUntil(func(r Records) bool { return r.Nodes[t.Name()] == store.NodeRecord{} })
}

func testNodeSweep(t *testing.T, s store.Store) {
	lapse := store.Lapse{Incarnation: t.Name(), Revision: math.MaxInt64}
	require.NoError(t, s.SweepNode(t.Context(), lapse))
	require.NotContains(t, StartObserver(t, s).GetRecords().Nodes, t.Name())

	record := store.NodeRecord{Node: NewNode(t.Name()), Quorum: 2, WaitingSessions: "[]", Capacity: 5, KnownSweepRevision: 3, DrainingRoomCount: 4, HasFormerNodes: true}
	record.ReadsReports, record.MediaAddresses, record.ConfiguredCapacity = true, "192.0.2.1:7900", 24_000
	record.PeerSocket.Machine, record.PeerSocket.Boot, record.PeerSocket.Address, record.PeerSocket.Lock = "machine", "boot", "address", "lock"
	require.NoError(t, s.PutNode(t.Context(), record))
	revision := renewLease(t, s, t.Name())
	require.NoError(t, s.SweepNode(t.Context(), store.Lapse{Incarnation: t.Name(), Revision: revision}))
	observer := StartObserver(t, s)
	require.Equal(t, record, observer.GetRecords().Nodes[t.Name()])

	require.NoError(t, s.SweepNode(t.Context(), lapse))
	observer.WaitUntil(func(r Records) bool { return r.Nodes[t.Name()].Swept })
	swept, expected := observer.GetRecords().Nodes[t.Name()], record
	require.Greater(t, swept.SweepRevision, revision)
	expected.Swept, expected.Draining, expected.WaitingSessions, expected.SweepRevision = true, true, "", swept.SweepRevision
	expected.Capacity = 0
	require.Equal(t, expected, swept)
	leases, err := s.ListLeases(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, leases[t.Name()], revision)

	require.NoError(t, s.PutNode(t.Context(), record))
	observer.WaitUntil(func(r Records) bool { return r.Nodes[t.Name()] == record })
}

func testWatch(t *testing.T, s store.Store) {
	first := ClaimRoom(t, s, t.Name(), 0)
	observer := StartObserver(t, s)
	require.Equal(t, first.Epoch, observer.GetRecords().Ownerships[t.Name()].Epoch)

	second := ClaimRoom(t, s, t.Name(), first.Epoch)
	AppendBatches(t, s, &second, 1)
	record := store.NodeRecord{Node: NewNode(t.Name())}
	require.NoError(t, s.PutNode(t.Context(), record))
	record.Load++
	require.NoError(t, s.PutNode(t.Context(), record))
	require.NoError(t, s.DeleteRoom(t.Context(), second))
	third := ClaimRoom(t, s, t.Name(), 0)

	records := observer.WaitForEpoch(third)
	var epochs []int64
	for _, ownership := range records.Changes {
		require.Equal(t, t.Name(), ownership.Room)
		epochs = append(epochs, ownership.Epoch)
	}
	require.Equal(t, []int64{second.Epoch, 0, third.Epoch}, epochs)
	require.Equal(t, NewNode("owner"), records.Ownerships[t.Name()].Owner)
	require.Equal(t, record, records.Nodes[t.Name()])
}

func testWatchCancellation(t *testing.T, s store.Store) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorIs(t, s.Watch(ctx, func(store.Update) { cancel() }), context.Canceled)
}

func testCommitSizeLimit(t *testing.T, s store.Store) {
	commit := store.Commit{Fence: ClaimRoom(t, s, t.Name(), 0), Data: []byte{1}, Snapshot: make([]byte, store.MaxCommitBytes)}
	require.True(t, store.IsPermanent(s.Commit(t.Context(), commit)))
	commit.Snapshot = commit.Snapshot[1:]
	require.NoError(t, s.Commit(t.Context(), commit))
}
