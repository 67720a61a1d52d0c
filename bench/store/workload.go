package main

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/protocol"
)

// workload is the simulated cluster.
type workload struct {
	options options
	meter   *meter
	nodes   []*simulatedNode
	rooms   []*simulatedRoom
	// background runs the watches and the compaction until cancelBackground is called.
	background       sync.WaitGroup
	cancelBackground context.CancelFunc
}

// startWorkload connects the nodes and creates their rooms.
func startWorkload(ctx context.Context, o options, config etcdstore.Config) (*workload, error) {
	ctx, cancel := context.WithCancel(ctx)
	w := &workload{options: o, meter: newMeter(), cancelBackground: cancel}
	payloads := buildPayloads()
	for range o.Nodes {
		node, err := w.addNode(ctx, config)
		if err != nil {
			w.close()
			return nil, err
		}
		w.addRooms(node, payloads)
	}
	if err := w.visitRooms(ctx, (*simulatedRoom).create); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *workload) addNode(ctx context.Context, config etcdstore.Config) (*simulatedNode, error) {
	openContext, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	connection, err := etcdstore.Open(openContext, config)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprint("node-", len(w.nodes))
	node := &simulatedNode{store: connection, meter: w.meter, self: store.Node{
		Node:    protocol.Node{Name: name, Incarnation: cryptorand.Text(), URL: "wss://" + name + ".rsfu.invalid:7880"},
		PeerURL: "https://" + name + ".rsfu.invalid:7881",
	}}
	w.nodes = append(w.nodes, node)
	// If the store is lost, every other request reports it too.
	w.background.Go(func() { _ = connection.Watch(ctx, node.handleUpdate) })
	w.background.Go(func() { connection.RunCompaction(ctx) })
	return node, nil
}

func (w *workload) addRooms(node *simulatedNode, payloads []*payload) {
	for i := range w.options.RoomsPerNode {
		node.rooms = append(node.rooms, &simulatedRoom{
			node: node, payload: payloads[i*len(payloads)/w.options.RoomsPerNode],
			snapshotOffset: rand.Uint64N(snapshotInterval), fence: store.Fence{Room: cryptorand.Text()},
		})
	}
	w.rooms = append(w.rooms, node.rooms...)
}

func (w *workload) close() {
	w.cancelBackground()
	w.background.Wait()
	for _, node := range w.nodes {
		node.store.Close()
	}
}

// visitRooms calls visit for every room, one at a time on each node, and stops at the first error.
func (w *workload) visitRooms(ctx context.Context, visit func(*simulatedRoom, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range w.nodes {
		group.Go(func() error {
			for _, r := range node.rooms {
				if err := visit(r, ctx); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// run offers the load for --duration, and returns when the last request has ended. A room's commit
// rate is proportional to its size.
func (w *workload) run(ctx context.Context) error {
	participantCount := 0
	for _, r := range w.rooms {
		participantCount += r.payload.participantCount
	}
	replacementRate := float64(w.options.RoomRate) / float64(len(w.rooms))
	endTime := time.Now().Add(w.options.Duration)
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range w.nodes {
		group.Go(func() error {
			node.runPeriodicRequests(ctx, w.options.LeasesPerNode, endTime)
			return ctx.Err()
		})
	}
	for _, r := range w.rooms {
		commitRate := float64(w.options.CommitRate) * float64(r.payload.participantCount) / float64(participantCount)
		group.Go(func() error { return r.run(ctx, commitRate, replacementRate, endTime) })
	}
	return group.Wait()
}

// verify checks every room's log, and waits until every watch has delivered every room's epoch.
func (w *workload) verify(ctx context.Context) error {
	for _, node := range w.nodes {
		if _, err := retryRequest(ctx, func() error { return node.checkWatch(w.rooms) }); err != nil {
			return err
		}
	}
	return w.visitRooms(ctx, (*simulatedRoom).verify)
}
