package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A node whose lease does not change in leasePollCount reads, leasePollInterval apart, does not use this store.
const (
	leasePollCount    = 50
	leasePollInterval = 100 * time.Millisecond
)

// keyChecker has the contract of peer.Client.CheckKey.
type keyChecker func(context.Context, store.Node) error

// checkClusterKey fails if most nodes of roomStore are running and refuse this node's key, and none accepts it.
// The rooms of such a node could not be moderated or drained through the others.
func checkClusterKey(ctx context.Context, roomStore store.Store, checkKey keyChecker) error {
	nodes := readNodes(ctx, roomStore)
	// Crashed nodes count, so that a few with a wrong key that start first do not stop all others.
	minRefusalCount := max(len(nodes)/2+1, 2)
	refusingNodes := listRefusingNodes(ctx, nodes, checkKey)
	if len(refusingNodes) < minRefusalCount {
		return ctx.Err()
	}
	// The address in the record of a crashed node, or in a restored backup, may belong to another cluster.
	var firstLeases map[string]int64
	for range leasePollCount {
		leases, err := roomStore.ListLeases(ctx)
		if err != nil {
			// The cause is not wrapped, because Run continues after store.ErrStoreLost.
			return errors.Join(ctx.Err(), fmt.Errorf("node %q refuses the key of key-file, and its lease cannot be read: %s", refusingNodes[0].Name, err.Error()))
		}
		if firstLeases == nil {
			firstLeases = leases
		}
		var runningNames []string
		for _, node := range refusingNodes {
			if leases[node.Incarnation] > firstLeases[node.Incarnation] {
				runningNames = append(runningNames, node.Name)
			}
		}
		if len(runningNames) >= minRefusalCount {
			return fmt.Errorf("key-file has another key than the running nodes %q; give all the cluster's key, or replace it in the steps of docs/security.md", runningNames)
		}
		select {
		case <-time.After(leasePollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// readNodes returns the nodes that have a record, or none if ctx ends or the store is lost.
func readNodes(ctx context.Context, roomStore store.Store) (nodes []store.Node) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The incarnation's own watch reports a lost store.
	_ = roomStore.Watch(ctx, func(update store.Update) {
		if ctx.Err() == nil {
			for _, record := range update.Nodes {
				nodes = append(nodes, record.Node)
			}
		}
		cancel()
	})
	return nodes
}

// listRefusingNodes calls nodes concurrently, and returns none as soon as one accepts the key.
func listRefusingNodes(ctx context.Context, nodes []store.Node, checkKey keyChecker) (refusingNodes []store.Node) {
	type keyResult struct {
		node store.Node
		err  error
	}
	results := make(chan keyResult, len(nodes))
	for _, node := range nodes {
		// The remaining calls are not canceled, which would make their targets log failed TLS handshakes.
		go func() { results <- keyResult{node, checkKey(ctx, node)} }()
	}
	for range nodes {
		switch result := <-results; {
		case result.err == nil:
			return nil
		case errors.Is(result.err, peer.ErrKeyRefused):
			refusingNodes = append(refusingNodes, result.node)
		}
	}
	return refusingNodes
}
