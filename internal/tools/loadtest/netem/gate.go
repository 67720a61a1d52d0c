// Package netem emulates slow, lossy and partitioned networks in user space. A Link wraps the
// sockets of one client in this process; a Proxy stands between two other processes.
package netem

import (
	"context"
	"sync/atomic"
	"time"
)

// Gate is a point at which traffic can be dropped silently. The zero value passes traffic.
type Gate struct {
	blockCount atomic.Int32
}

// Block drops traffic until the matching Unblock. Calls nest, so that faults can overlap.
func (g *Gate) Block() { g.blockCount.Add(1) }

// Unblock ends one Block.
func (g *Gate) Unblock() { g.blockCount.Add(-1) }

// path is the gates that a connection's traffic crosses.
type path []*Gate

func (p path) isOpen() bool {
	for _, gate := range p {
		if gate.blockCount.Load() > 0 {
			return false
		}
	}
	return true
}

// waitUntilOpen probes the path once per interval, as a TCP sender retransmits.
func (p path) waitUntilOpen(ctx context.Context, interval time.Duration) error {
	for !p.isOpen() {
		if err := sleepUntil(ctx, time.Now().Add(interval)); err != nil {
			return err
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	if delay := time.Until(deadline); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
