package etcdstore

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/internal/store/storetest"
)

type auditedStore interface {
	store.Store
	ListRooms(context.Context) ([]string, error)
}

// randomDriver runs seeded random operations on a store and describes their results. Stores need not
// agree on revision numbers, so it names an epoch by its index in epochs.
type randomDriver struct {
	t        *testing.T
	store    auditedStore
	observer *storetest.Observer
	random   *rand.Rand
	epochs   []int64
	// fences has every fence that has held, by room.
	fences map[string][]store.Fence
}

func newRandomDriver(t *testing.T, s auditedStore) *randomDriver {
	return &randomDriver{
		t: t, store: s, observer: storetest.StartObserver(t, s),
		random: rand.New(rand.NewPCG(1, 2)), epochs: []int64{0}, fences: map[string][]store.Fence{},
	}
}

func TestMemstoreMatchesEtcdstore(t *testing.T) {
	const stepCount = 1500
	expected, actual := newRandomDriver(t, startSingleMember(t)), newRandomDriver(t, memstore.New())
	resultCounts := make(map[string]int)
	for step := range stepCount {
		result := expected.runStep()
		require.Equal(t, result, actual.runStep(), "step %d", step)
		resultCounts[result]++
	}
	require.Equal(t, expected.describeWatch(), actual.describeWatch())
	for _, operation := range []string{"commit", "delete"} {
		for _, err := range []error{nil, store.ErrFenced} {
			require.Positive(t, resultCounts[fmt.Sprintln(operation, err)], "no %s returned %v", operation, err)
		}
	}
}

func (d *randomDriver) runStep() string {
	operations := []func(store.Fence) string{d.claimRoom, d.claimRoom, d.commitBatch, d.commitBatch, d.commitBatch, d.commitBatch,
		d.commitBatch, d.deleteRoom, d.readRoom, d.changeNode, d.changeNode}
	return operations[d.random.IntN(len(operations))](d.chooseFence())
}

// chooseFence returns the current fence of a random room, an earlier one, or one with a wrong index.
func (d *randomDriver) chooseFence() store.Fence {
	room := []string{"a", "a/", "a/batches"}[d.random.IntN(3)]
	fences := append([]store.Fence{{Room: room, NextIndex: 1}}, d.fences[room]...)
	fence := fences[len(fences)-1]
	switch d.random.IntN(8) {
	case 0, 1:
		fence = fences[max(0, len(fences)-1-d.random.IntN(6))]
	case 2:
		fence.NextIndex = d.random.Uint64N(fence.NextIndex + 3)
	}
	return fence
}

// chooseLapse compares with the extreme revisions only, because a hedged renewal may commit twice.
func (d *randomDriver) chooseLapse() store.Lapse {
	return store.Lapse{Incarnation: fmt.Sprint(d.random.IntN(3)), Revision: d.random.Int64N(2) * math.MaxInt64}
}

func (d *randomDriver) recordFence(fence store.Fence) {
	d.fences[fence.Room] = append(d.fences[fence.Room], fence)
}

func (d *randomDriver) claimRoom(fence store.Fence) string {
	lapse := d.chooseLapse()
	claim := store.Claim{Room: fence.Room, PreviousEpoch: fence.Epoch, Owner: storetest.NewNode(lapse.Incarnation), Reason: store.ClaimCrash}
	if d.random.IntN(2) == 0 {
		claim.Lapse, claim.Reason = &lapse, store.ClaimLapse
	}
	result, err := d.store.Claim(d.t.Context(), claim)
	require.NoError(d.t, err)
	if result.Claimed {
		d.epochs = append(d.epochs, result.Ownership.Epoch)
		d.recordFence(storetest.GetNextFence(result))
	}
	return fmt.Sprintln("claim", result.Claimed, d.describeOwnership(result.Ownership), d.describeLog(result.Log))
}

func (d *randomDriver) commitBatch(fence store.Fence) string {
	commit := store.Commit{Fence: fence, Data: fmt.Append(nil, d.random.Uint32())}
	if d.random.IntN(3) == 0 {
		commit.Snapshot, commit.TrimBelow = fmt.Append(nil, d.random.Uint32()), d.random.Uint64N(fence.NextIndex+2)
	}
	err := d.store.Commit(d.t.Context(), commit)
	if fence.NextIndex++; err == nil && !slices.Contains(d.fences[fence.Room], fence) {
		d.recordFence(fence)
	}
	return fmt.Sprintln("commit", err)
}

func (d *randomDriver) deleteRoom(fence store.Fence) string {
	err := d.store.DeleteRoom(d.t.Context(), fence)
	if err == nil {
		d.recordFence(store.Fence{Room: fence.Room, NextIndex: 1})
	}
	return fmt.Sprintln("delete", err)
}

func (d *randomDriver) readRoom(fence store.Fence) string {
	ownership, err := d.store.GetOwnership(d.t.Context(), fence.Room)
	require.NoError(d.t, err)
	log, err := d.store.ReadLog(d.t.Context(), fence.Room)
	require.NoError(d.t, err)
	rooms, err := d.store.ListRooms(d.t.Context())
	require.NoError(d.t, err)
	return fmt.Sprintln("read", d.describeOwnership(ownership), d.describeLog(log), rooms)
}

func (d *randomDriver) changeNode(store.Fence) string {
	var err error
	switch lapse := d.chooseLapse(); d.random.IntN(4) {
	case 0:
		_, err = d.store.RenewLease(d.t.Context(), lapse.Incarnation)
	case 1:
		err = d.store.PutNode(d.t.Context(), store.NodeRecord{Node: storetest.NewNode(lapse.Incarnation), Load: d.random.Int64()})
	case 2:
		err = d.store.SweepNode(d.t.Context(), lapse)
	default:
		err = d.store.RemoveNode(d.t.Context(), lapse)
	}
	require.NoError(d.t, err)
	leases, err := d.store.ListLeases(d.t.Context())
	require.NoError(d.t, err)
	return fmt.Sprintln("leases", slices.Sorted(maps.Keys(leases)))
}

// describeWatch describes everything that the watch has delivered.
func (d *randomDriver) describeWatch() []string {
	records := d.observer.WaitForEpoch(storetest.ClaimRoom(d.t, d.store, "last", 0))
	nodes := map[string]store.NodeRecord{}
	for incarnation, node := range records.Nodes {
		// The two stores number their revisions differently.
		node.SweepRevision = min(node.SweepRevision, 1)
		nodes[incarnation] = node
	}
	lines := []string{fmt.Sprint(nodes)}
	for _, ownership := range records.Changes {
		lines = append(lines, d.describeOwnership(ownership))
	}
	return lines
}

func (d *randomDriver) describeOwnership(ownership store.Ownership) string {
	return fmt.Sprintln(ownership.Room, slices.Index(d.epochs, ownership.Epoch), ownership.Owner, ownership.Reason)
}

func (d *randomDriver) describeLog(log store.Log) string {
	description := fmt.Appendf(nil, "snapshot %q at %d", log.Snapshot, log.SnapshotIndex)
	for _, batch := range log.Batches {
		description = fmt.Appendf(description, ", %q at %d in epoch %d", batch.Data, batch.Index, slices.Index(d.epochs, batch.Epoch))
	}
	return string(description)
}
