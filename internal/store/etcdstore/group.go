package etcdstore

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
)

const (
	// maxGroupRoomCount fits etcd's default --max-txn-ops of 128, which limits the sum of the
	// lengths of a group and of its longest nested transaction.
	maxGroupRoomCount = 32
	// maxGroupSize is a third of etcd's default --max-request-bytes. A larger commit is sent alone.
	maxGroupSize = 512 << 10
	// maxGroupsInFlight makes groups grow with the store's latency. journal/decisions/group-commit.md
	// explains the value.
	maxGroupsInFlight = 2
	// slotTimeout is the age at which an unanswered group stops counting toward maxGroupsInFlight.
	slotTimeout = hedgeDelay
)

// groupCommitter sends the transactions of several rooms as the nested transactions of one. It never
// waits for a group to fill: transactions queue only while maxGroupsInFlight groups are unanswered.
// It is safe for concurrent use.
type groupCommitter struct {
	// execute runs operations in one etcd transaction, within a bounded time.
	execute func(operations []clientv3.Op) (outcome, error)

	mutex         sync.Mutex
	queue         []*queuedCommit
	usedSlotCount int
}

// roomTransaction reads and writes only the keys of room.
type roomTransaction struct {
	transaction
	room string
	// size is an upper bound of the encoded transaction, in bytes.
	size int
}

type queuedCommit struct {
	roomTransaction
	// done is closed after result and err have been set.
	done   chan struct{}
	result outcome
	err    error
}

// commit returns the outcome of t. If ctx ends first, t is still sent.
func (g *groupCommitter) commit(ctx context.Context, t roomTransaction) (outcome, error) {
	queued := &queuedCommit{roomTransaction: t, done: make(chan struct{})}
	g.mutex.Lock()
	g.queue = append(g.queue, queued)
	g.startGroup()
	g.mutex.Unlock()
	select {
	case <-queued.done:
		return queued.result, queued.err
	case <-ctx.Done():
		return outcome{}, ctx.Err()
	}
}

// startGroup sends one group if a slot is free. The caller holds the mutex.
func (g *groupCommitter) startGroup() {
	if len(g.queue) == 0 || g.usedSlotCount == maxGroupsInFlight {
		return
	}
	g.usedSlotCount++
	group := g.dequeueGroup()
	go func() {
		release := sync.OnceFunc(g.releaseSlot)
		timer := time.AfterFunc(slotTimeout, release)
		g.sendGroup(group)
		timer.Stop()
		release()
	}()
}

func (g *groupCommitter) releaseSlot() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.usedSlotCount--
	g.startGroup()
}

// dequeueGroup removes the oldest commit from the queue, and every later one that fits beside it.
//
// A room appears at most once, although a retry can be queued with its original. etcd rejects two
// puts of one key, and evaluates every nested condition before the first write.
func (g *groupCommitter) dequeueGroup() []*queuedCommit {
	group, size := []*queuedCommit{g.queue[0]}, g.queue[0].size
	var remaining []*queuedCommit
	for _, candidate := range g.queue[1:] {
		hasSameRoom := func(other *queuedCommit) bool { return other.room == candidate.room }
		if len(group) == maxGroupRoomCount || size+candidate.size > maxGroupSize || slices.ContainsFunc(group, hasSameRoom) {
			remaining = append(remaining, candidate)
		} else {
			group, size = append(group, candidate), size+candidate.size
		}
	}
	g.queue = remaining
	return group
}

// sendGroup completes every commit of group. It splits a group that etcd rejects as invalid, which
// happens if an external etcd has lower limits than the defaults.
func (g *groupCommitter) sendGroup(group []*queuedCommit) {
	operations := make([]clientv3.Op, len(group))
	for i, queued := range group {
		operations[i] = queued.toOperation()
	}
	result, err := g.execute(operations)
	if len(group) > 1 && getErrorCode(err) == codes.InvalidArgument {
		go g.sendGroup(group[:len(group)/2])
		g.sendGroup(group[len(group)/2:])
		return
	}
	for i, queued := range group {
		if queued.err = err; err == nil {
			queued.result = result.getNested(i)
		}
		close(queued.done)
	}
}
