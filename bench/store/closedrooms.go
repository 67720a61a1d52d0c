package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// closedSnapshotBytes is the snapshot of a closed lesson of 8 participants.
	closedSnapshotBytes = 750
	closedRoomRetention = 48 * time.Hour
	// closedRoomsInFlight is the number of closed rooms that each node writes or reads concurrently.
	closedRoomsInFlight = 8
)

// storeClosedRooms creates and releases --closed-rooms rooms, as their owners would.
func (w *workload) storeClosedRooms(ctx context.Context) error {
	return w.visitClosedRooms(ctx, func(ctx context.Context, r *simulatedRoom, snapshot []byte) error {
		if err := r.create(ctx); err != nil {
			return err
		}
		commit := store.Commit{Fence: r.fence, Data: r.appendChecksum(nil, 1), Snapshot: snapshot}
		if _, err := retryRequest(ctx, func() error { return r.node.store.Commit(ctx, commit) }); err != nil {
			return err
		}
		r.fence.NextIndex++
		release := store.Release{Fence: r.fence, ExpiresAt: time.Now().Add(closedRoomRetention)}
		// The repetition of a saved release is fenced.
		if _, err := retryRequest(ctx, func() error { return r.node.store.ReleaseRoom(ctx, release) }); !errors.Is(err, store.ErrFenced) {
			return err
		}
		return nil
	})
}

func (w *workload) verifyClosedRooms(ctx context.Context) error {
	return w.visitClosedRooms(ctx, func(ctx context.Context, r *simulatedRoom, snapshot []byte) error {
		var log store.Log
		_, err := retryRequest(ctx, func() (err error) {
			log, err = r.node.store.ReadLog(ctx, r.fence.Room)
			return err
		})
		if err == nil && !bytes.Equal(log.Snapshot, snapshot) {
			return fmt.Errorf("the snapshot of closed room %q differs from the acknowledged one", r.fence.Room)
		}
		return err
	})
}

// visitClosedRooms calls visit with every closed room and its snapshot, and stops at the first error.
func (w *workload) visitClosedRooms(ctx context.Context, visit func(context.Context, *simulatedRoom, []byte) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(closedRoomsInFlight * len(w.nodes))
	for index := uint(0); index < w.options.ClosedRooms && groupContext.Err() == nil; index++ {
		node := w.nodes[index%uint(len(w.nodes))]
		r := &simulatedRoom{node: node, fence: store.Fence{Room: fmt.Sprint(node.self.Incarnation, "-", index)}}
		group.Go(func() error { return visit(groupContext, r, r.appendChecksum(make([]byte, closedSnapshotBytes), 1)) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}
