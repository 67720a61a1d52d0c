package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
)

// The intervals of a real node. It writes its record only if its load has changed.
const (
	renewInterval  = 100 * time.Millisecond
	sweepInterval  = time.Second
	recordInterval = time.Second
)

// simulatedNode makes the store requests of one node, on connections of its own.
type simulatedNode struct {
	self  store.Node
	store *etcdstore.Store
	meter *meter
	rooms []*simulatedRoom

	mutex sync.Mutex
	// watchedEpochs maps each room to its epoch, according to the watch.
	watchedEpochs map[string]int64
}

func (n *simulatedNode) handleUpdate(update store.Update) {
	n.meter.watchedRecordCount.Add(int64(len(update.Ownerships) + len(update.Nodes)))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if update.Reset {
		n.watchedEpochs = make(map[string]int64)
	}
	for _, ownership := range update.Ownerships {
		n.watchedEpochs[ownership.Room] = ownership.Epoch
	}
}

// checkWatch fails unless the watch has delivered the current epoch of each of rooms.
func (n *simulatedNode) checkWatch(rooms []*simulatedRoom) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, r := range rooms {
		if epoch := n.watchedEpochs[r.fence.Room]; epoch != r.fence.Epoch {
			return fmt.Errorf("the watch of %s has epoch %d for room %q, expected %d", n.self.Name, epoch, r.fence.Room, r.fence.Epoch)
		}
	}
	return nil
}

// runPeriodicRequests renews leaseCount leases, reads all leases and writes the node's record until endTime.
func (n *simulatedNode) runPeriodicRequests(ctx context.Context, leaseCount int, endTime time.Time) {
	var requests sync.WaitGroup
	// Like a real node, this neither waits for the previous response nor repeats a failed request.
	schedule := func(kind operation, interval time.Duration, request func() error) {
		requests.Go(func() {
			for dueTime := time.Now().Add(rand.N(interval)); dueTime.Before(endTime) && sleep.For(ctx, time.Until(dueTime)); dueTime = dueTime.Add(interval) {
				requests.Go(func() { n.meter.recordResult(kind, dueTime, request()) })
			}
		})
	}
	for i := range leaseCount {
		schedule(operationRenewal, renewInterval, func() error {
			_, err := n.store.RenewLease(ctx, fmt.Sprint(n.self.Incarnation, i))
			return err
		})
	}
	schedule(operationLeaseList, sweepInterval, func() error {
		_, err := n.store.ListLeases(ctx)
		return err
	})
	schedule(operationNodeRecord, recordInterval, func() error {
		return n.store.PutNode(ctx, store.NodeRecord{Node: n.self, Load: rand.Int64()})
	})
	requests.Wait()
}
