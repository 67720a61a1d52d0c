// Package netem emulates slow, lossy and partitioned networks in user space. A Link wraps the
// sockets of one client in this process; a Proxy stands between two other processes.
package netem

import (
	"context"
	"sync/atomic"
	"time"
)

// Gate is a point in front of a host at which traffic can be dropped silently, as by a stateful firewall. Incoming
// applies to the datagrams that the host receives, and to both directions of the connections that it accepts. Outgoing
// applies to the datagrams that it sends and the connections that it opens. The zero value passes traffic.
type Gate struct {
	Incoming, Outgoing Filter
}

// Block drops all traffic until the matching Unblock.
func (g *Gate) Block() {
	g.Incoming.Block()
	g.Outgoing.Block()
}

// Unblock ends one Block.
func (g *Gate) Unblock() {
	g.Incoming.Unblock()
	g.Outgoing.Unblock()
}

// Filter is one direction of a Gate. It has no pointers, so processes can share it.
type Filter struct {
	blockCount atomic.Int32
	// blockedAt and unblockedAt are the Unix times in nanoseconds of the last changes of blockCount from and to 0.
	blockedAt, unblockedAt atomic.Int64
	// kbps is the rate limit or 0, and idleAt the Unix time in nanoseconds at which its queue is empty.
	kbps, idleAt atomic.Int64
}

// Block drops traffic until the matching Unblock. Calls nest, so that faults can overlap.
func (f *Filter) Block() {
	if f.blockCount.Add(1) == 1 {
		f.blockedAt.Store(time.Now().UnixNano())
	}
}

// Unblock ends one Block.
func (f *Filter) Unblock() {
	if f.blockCount.Add(-1) == 0 {
		f.unblockedAt.Store(time.Now().UnixNano())
	}
}

// wasOpenAt is exact unless f has changed more than twice since the Unix time, which is in nanoseconds.
func (f *Filter) wasOpenAt(time int64) bool {
	blockedAt, unblockedAt := f.blockedAt.Load(), f.unblockedAt.Load()
	if f.blockCount.Load() > 0 {
		return unblockedAt <= time && time < blockedAt
	}
	return time < blockedAt || unblockedAt <= time
}

// SetRateLimit limits the datagrams that all Links together receive through f. 0 removes the limit.
func (f *Filter) SetRateLimit(kbps int64) { f.kbps.Store(kbps) }

// queueDatagram returns how long a UDP payload of size bytes waits behind the rate limit.
func (f *Filter) queueDatagram(size int) (delay time.Duration, isDelivered bool) {
	kbps := f.kbps.Load()
	if kbps == 0 {
		return 0, true
	}
	transmission := int64(size+udpHeaderBytes) * 8 * int64(time.Millisecond) / kbps
	for {
		idleAt, now := f.idleAt.Load(), time.Now().UnixNano()
		if delay = time.Duration(max(idleAt-now, 0)); delay > maxQueueDelay {
			return 0, false
		}
		if f.idleAt.CompareAndSwap(idleAt, now+int64(delay)+transmission) {
			return delay, true
		}
	}
}

// path is the filters that a connection's traffic crosses.
type path []*Filter

func (p path) isOpen() bool {
	for _, filter := range p {
		if filter.blockCount.Load() > 0 {
			return false
		}
	}
	return true
}

func (p path) wasOpenAt(instant time.Time) bool {
	for _, filter := range p {
		if !filter.wasOpenAt(instant.UnixNano()) {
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
