package etcdstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

// commitTogether queues commits in order while no slot is free, frees the slots and returns each result.
func commitTogether(t *testing.T, s *Store, commits ...store.Commit) []error {
	t.Helper()
	g := &s.committer
	waitUntil := func(condition func() bool) {
		require.Eventually(t, func() bool {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return condition()
		}, storetest.Timeout, time.Millisecond)
	}
	waitUntil(func() bool { return g.usedSlotCount == 0 })
	g.usedSlotCount = maxGroupsInFlight
	results := make([]error, len(commits))
	var calls sync.WaitGroup
	for i, commit := range commits {
		calls.Go(func() { results[i] = s.Commit(t.Context(), commit) })
		waitUntil(func() bool { return len(g.queue) == i+1 })
	}
	for range maxGroupsInFlight {
		g.releaseSlot()
	}
	calls.Wait()
	return results
}

// createRooms returns the first commit of each of roomCount new rooms.
func createRooms(t *testing.T, s *Store, roomCount int) []store.Commit {
	commits := make([]store.Commit, roomCount)
	for i := range commits {
		commits[i], _ = storetest.NewCommit(storetest.ClaimRoom(t, s, fmt.Sprint(t.Name(), i), 0))
	}
	return commits
}

// requireGroups checks that commits were saved, by transactions of expectedSizes in ascending order.
func requireGroups(t *testing.T, s *Store, commits []store.Commit, expectedSizes ...int) {
	t.Helper()
	sizesByRevision := make(map[int64]int)
	for _, commit := range commits {
		storetest.RequireLog(t, s, commit.Room, store.Log{Batches: []store.Batch{{Index: 1, Epoch: commit.Epoch, Data: commit.Data}}})
		entries, _, err := s.readPrefix(t.Context(), newRoomKeys(commit.Room).batchPrefix, bulkTimeout)
		require.NoError(t, err)
		sizesByRevision[entries[0].ModRevision]++
	}
	require.Equal(t, expectedSizes, slices.Sorted(maps.Values(sizesByRevision)))
}

func TestGroupCommit(t *testing.T) {
	s := startSingleMember(t)
	t.Run("fenced room", func(t *testing.T) {
		commits := createRooms(t, s, 3)
		storetest.ClaimRoom(t, s, commits[1].Room, commits[1].Epoch)
		// The second group is a retry, whose results come from the failure branches.
		for range 2 {
			require.Equal(t, []error{nil, store.ErrFenced, nil}, commitTogether(t, s, commits...))
			requireGroups(t, s, []store.Commit{commits[0], commits[2]}, 2)
			storetest.RequireLog(t, s, commits[1].Room, store.Log{})
		}
	})
	t.Run("room limit", func(t *testing.T) {
		commits := createRooms(t, s, 2*maxGroupRoomCount+1)
		require.NoError(t, errors.Join(commitTogether(t, s, commits...)...))
		requireGroups(t, s, commits, 1, maxGroupRoomCount, maxGroupRoomCount)
	})
	t.Run("size limit", func(t *testing.T) {
		commits := createRooms(t, s, 4)
		for i, size := range []int{maxGroupSize / 2, maxGroupSize + 1, maxGroupSize / 2, maxGroupSize / 4} {
			commits[i].Data = make([]byte, size)
		}
		require.NoError(t, errors.Join(commitTogether(t, s, commits...)...))
		requireGroups(t, s, commits, 1, 1, 2)
	})
	t.Run("retry queued with its original", func(t *testing.T) {
		commits := createRooms(t, s, 3)
		require.NoError(t, errors.Join(commitTogether(t, s, commits[0], commits[0], commits[1], commits[2])...))
		requireGroups(t, s, commits[1:], 2)
		requireGroups(t, s, commits[:1], 1)
	})
	t.Run("invalid group", func(t *testing.T) {
		commits := createRooms(t, s, 4)
		// The third room's transaction is replaced by one that etcd rejects for its empty key.
		execute := s.committer.execute
		s.committer.execute = func(operations []clientv3.Op) (outcome, error) {
			for i, operation := range operations {
				if _, writes, _ := operation.Txn(); bytes.Contains(writes[0].ValueBytes(), commits[2].Data) {
					operations[i] = clientv3.OpPut("", "")
				}
			}
			return execute(operations)
		}
		require.Equal(t, []error{nil, nil, fmt.Errorf("%w: %w", store.ErrInvalidCommit, rpctypes.ErrEmptyKey), nil}, commitTogether(t, s, commits...))
		requireGroups(t, s, slices.Delete(commits, 2, 3), 1, 2)
	})
}

// sentGroup is a call of groupCommitter.execute.
type sentGroup struct {
	delay time.Duration
	size  int
}

// recordGroups commits to each of rooms at once, on a store that returns err after latency.
func recordGroups(t *testing.T, latency time.Duration, err error, rooms ...string) (groups []sentGroup) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		startTime := time.Now()
		g := groupCommitter{execute: func(operations []clientv3.Op) (outcome, error) {
			mutex.Lock()
			groups = append(groups, sentGroup{time.Since(startTime), len(operations)})
			mutex.Unlock()
			time.Sleep(latency)
			return outcome{}, err
		}}
		var calls sync.WaitGroup
		for _, room := range rooms {
			calls.Go(func() {
				_, actual := g.commit(t.Context(), roomTransaction{room: room})
				assert.ErrorIs(t, actual, err)
			})
			synctest.Wait()
		}
		calls.Wait()
	})
	return groups
}

func TestGroupsFormOnlyWhileSlotsAreUsed(t *testing.T) {
	// ErrNoSpace must not split the third group, because etcd can return it for a write that it applied.
	groups := recordGroups(t, time.Millisecond, rpctypes.ErrNoSpace, "a", "b", "c", "d", "e")
	require.Equal(t, []sentGroup{{0, 1}, {0, 1}, {time.Millisecond, 3}}, groups)
}

func TestUnansweredGroupsDoNotBlockOthers(t *testing.T) {
	groups := recordGroups(t, requestTimeout, context.DeadlineExceeded, "a", "b", "c", "d", "e")
	require.Equal(t, []sentGroup{{0, 1}, {0, 1}, {slotTimeout, 3}}, groups)
}

func TestRoomAppearsOnceInGroup(t *testing.T) {
	groups := recordGroups(t, time.Millisecond, rpctypes.ErrNoSpace, "a", "b", "c", "c", "d")
	require.ElementsMatch(t, []sentGroup{{time.Millisecond, 2}, {time.Millisecond, 1}}, groups[2:])
}
