package storetest

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// Timeout and PollInterval suit waiting for a store on a heavily loaded machine.
const (
	Timeout      = time.Minute
	PollInterval = 10 * time.Millisecond
)

// NewNode returns a node with every field derived from incarnation.
func NewNode(incarnation string) store.Node {
	return store.Node{
		Node:    protocol.Node{Name: "name-" + incarnation, Incarnation: incarnation, URL: "url-" + incarnation},
		PeerURL: "peer-url-" + incarnation,
	}
}

// ClaimRoom claims room from previousEpoch and returns the fence of its next commit.
func ClaimRoom(t *testing.T, s store.Store, room string, previousEpoch int64) store.Fence {
	t.Helper()
	result, err := s.Claim(t.Context(), store.Claim{Room: room, PreviousEpoch: previousEpoch, Owner: NewNode("owner"), Reason: store.ClaimCreate})
	require.NoError(t, err)
	require.True(t, result.Claimed)
	return GetNextFence(result)
}

// GetNextFence returns the fence of the first commit after a successful claim.
func GetNextFence(result store.ClaimResult) store.Fence {
	fence := store.Fence{Room: result.Ownership.Room, Epoch: result.Ownership.Epoch, NextIndex: 1}
	if batches := result.Log.Batches; len(batches) > 0 {
		fence.NextIndex = batches[len(batches)-1].Index + 1
	}
	return fence
}

// NewCommit returns a commit whose data is derived from fence, and the batch that it would save.
func NewCommit(fence store.Fence) (store.Commit, store.Batch) {
	data := fmt.Appendf(nil, "%s %d %d", fence.Room, fence.Epoch, fence.NextIndex)
	return store.Commit{Fence: fence, Data: data}, store.Batch{Index: fence.NextIndex, Epoch: fence.Epoch, Data: data}
}

// AppendBatches commits count batches, advances fence and returns the batches.
func AppendBatches(t *testing.T, s store.Store, fence *store.Fence, count int) []store.Batch {
	t.Helper()
	var batches []store.Batch
	for range count {
		commit, batch := NewCommit(*fence)
		require.NoError(t, s.Commit(t.Context(), commit))
		batches = append(batches, batch)
		fence.NextIndex++
	}
	return batches
}

// RequireLog checks the stored log of room.
func RequireLog(t *testing.T, s store.Store, room string, expected store.Log) {
	t.Helper()
	log, err := s.ReadLog(t.Context(), room)
	require.NoError(t, err)
	requireEqualLogs(t, expected, log)
}

// requireEqualLogs ignores InstanceOffset, which belongs to the store and not to the room.
func requireEqualLogs(t *testing.T, expected, actual store.Log) {
	t.Helper()
	expected.InstanceOffset = actual.InstanceOffset
	require.Equal(t, expected, actual)
}

// Records is the state that a sequence of updates describes.
type Records struct {
	Ownerships map[string]store.Ownership
	Nodes      map[string]store.NodeRecord
	// Changes lists the ownerships delivered since the last Reset.
	Changes    []store.Ownership
	ResetCount int
	Revision   int64
	// WatchError is the result of Watch, once it has returned.
	WatchError error
}

// Observer runs Watch and checks the order of its updates.
type Observer struct {
	t       *testing.T
	mutex   sync.Mutex
	records Records
}

// StartObserver watches s until the test ends. It returns after the first Reset.
func StartObserver(t *testing.T, s store.Store) *Observer {
	t.Helper()
	o := &Observer{t: t, records: Records{Ownerships: map[string]store.Ownership{}, Nodes: map[string]store.NodeRecord{}}}
	ctx, cancel := context.WithCancel(t.Context())
	var watch sync.WaitGroup
	watch.Go(func() {
		err := s.Watch(ctx, o.applyUpdate)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.records.WatchError = err
	})
	t.Cleanup(func() {
		cancel()
		watch.Wait()
	})
	o.WaitUntil(func(r Records) bool { return r.ResetCount > 0 })
	return o
}

func (o *Observer) applyUpdate(update store.Update) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	r := &o.records
	if update.Reset {
		clear(r.Ownerships)
		clear(r.Nodes)
		r.Changes = nil
		r.ResetCount++
	} else {
		assert.Positive(o.t, r.ResetCount, "the first update must be a Reset")
		assert.Greater(o.t, update.Revision, r.Revision)
		r.Changes = append(r.Changes, update.Ownerships...)
	}
	r.Revision = update.Revision
	for _, ownership := range update.Ownerships {
		assert.LessOrEqual(o.t, ownership.Epoch, ownership.Revision)
		assert.LessOrEqual(o.t, ownership.Revision, update.Revision)
		r.Ownerships[ownership.Room] = ownership
		if ownership.Epoch == 0 {
			delete(r.Ownerships, ownership.Room)
		}
	}
	for _, record := range update.Nodes {
		assert.NotContains(o.t, update.RemovedNodes, record.Incarnation)
		r.Nodes[record.Incarnation] = record
	}
	for _, incarnation := range update.RemovedNodes {
		delete(r.Nodes, incarnation)
	}
}

// GetRecords returns a copy of the current state.
func (o *Observer) GetRecords() Records {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	records := o.records
	records.Ownerships, records.Nodes = maps.Clone(records.Ownerships), maps.Clone(records.Nodes)
	return records
}

// WaitUntil returns the state once it has satisfied condition.
func (o *Observer) WaitUntil(condition func(Records) bool) Records {
	o.t.Helper()
	require.Eventually(o.t, func() bool { return condition(o.GetRecords()) }, Timeout, PollInterval)
	return o.GetRecords()
}

// WaitForEpoch returns the state once it has shown the claim that fence belongs to.
func (o *Observer) WaitForEpoch(fence store.Fence) Records {
	o.t.Helper()
	return o.WaitUntil(func(r Records) bool { return r.Ownerships[fence.Room].Epoch == fence.Epoch })
}
