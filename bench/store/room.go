package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
)

// snapshotInterval is the number of batches between an owner's snapshots.
const snapshotInterval = 32

// simulatedRoom writes like an owner: one request at a time, repeated until its outcome is known.
type simulatedRoom struct {
	node    *simulatedNode
	payload *payload
	// snapshotOffset gives a short run its share of snapshots.
	snapshotOffset uint64
	fence          store.Fence
	snapshotIndex  uint64
}

// create claims the room, which must not exist.
func (r *simulatedRoom) create(ctx context.Context) error {
	return r.node.meter.resolveRequest(ctx, func() error {
		result, err := r.node.store.Claim(ctx, store.Claim{Room: r.fence.Room, Owner: r.node.self, Reason: store.ClaimCreate})
		// Only this room claims its name, so a refusal means that an earlier attempt succeeded.
		r.fence.Epoch, r.fence.NextIndex, r.snapshotIndex = result.Ownership.Epoch, 1, 0
		return err
	})
}

func (r *simulatedRoom) replace(ctx context.Context) error {
	err := r.node.meter.resolveRequest(ctx, func() error { return r.node.store.DeleteRoom(ctx, r.fence) })
	// The repetition of a saved deletion is fenced. If the room still exists, verify fails.
	if err != nil && !errors.Is(err, store.ErrFenced) {
		return err
	}
	return r.create(ctx)
}

// run offers commits and replacements as Poisson processes until endTime. Rates are per second. The
// schedule does not depend on the store's responses, so latency includes the wait for earlier requests.
func (r *simulatedRoom) run(ctx context.Context, commitRate, replacementRate float64, endTime time.Time) error {
	totalRate := commitRate + replacementRate
	if totalRate == 0 {
		return nil
	}
	dueTime := time.Now()
	for {
		dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / totalRate * float64(time.Second)))
		if dueTime.After(endTime) || time.Now().After(endTime) || !sleep.For(ctx, time.Until(dueTime)) {
			return ctx.Err()
		}
		kind, write := operationCommit, r.commit
		if rand.Float64()*totalRate < replacementRate {
			kind, write = operationReplacement, r.replace
		}
		if err := write(ctx); err != nil {
			return fmt.Errorf("%s in room %q: %w", kind, r.fence.Room, err)
		}
		r.node.meter.recordLatency(kind, dueTime)
	}
}

func (r *simulatedRoom) commit(ctx context.Context) error {
	index := r.fence.NextIndex
	commit := store.Commit{Fence: r.fence, Data: r.buildBatch(index)}
	if (index+r.snapshotOffset)%snapshotInterval == 0 {
		commit.Snapshot, commit.TrimBelow, r.snapshotIndex = r.appendChecksum(r.payload.snapshot, index), index, index
	}
	r.fence.NextIndex++
	defer r.node.meter.recordLatency(operationCommitCall, time.Now())
	return r.node.meter.resolveRequest(ctx, func() error { return r.node.store.Commit(ctx, commit) })
}

func (r *simulatedRoom) buildBatch(index uint64) []byte {
	return r.appendChecksum(r.payload.batches[index%uint64(len(r.payload.batches))], index)
}

// appendChecksum returns a copy of data that differs for each room and index.
func (r *simulatedRoom) appendChecksum(data []byte, index uint64) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(fmt.Appendln(nil, r.fence.Room, index)))
}

// verify compares the stored log with the one that the acknowledged commits must have left.
func (r *simulatedRoom) verify(ctx context.Context) error {
	var expected, actual store.Log
	if r.snapshotIndex > 0 {
		expected.Snapshot, expected.SnapshotIndex = r.appendChecksum(r.payload.snapshot, r.snapshotIndex), r.snapshotIndex
	}
	for index := max(r.snapshotIndex, 1); index < r.fence.NextIndex; index++ {
		expected.Batches = append(expected.Batches, store.Batch{Index: index, Epoch: r.fence.Epoch, Data: r.buildBatch(index)})
	}
	err := r.node.meter.resolveRequest(ctx, func() (err error) {
		actual, err = r.node.store.ReadLog(ctx, r.fence.Room)
		return err
	})
	expected.InstanceOffset = r.node.store.InstanceOffset()
	if err == nil && !reflect.DeepEqual(expected, actual) {
		return fmt.Errorf("the log of room %q (snapshot %d, %d batches) differs from the acknowledged one (snapshot %d, %d batches)",
			r.fence.Room, actual.SnapshotIndex, len(actual.Batches), expected.SnapshotIndex, len(expected.Batches))
	}
	return err
}
