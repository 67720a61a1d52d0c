package backlog

import (
	"context"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/room/outbox"
)

const (
	// maxConcurrentVisits leaves half of the node's connections to its own rooms.
	maxConcurrentVisits = 128
	// While the receiver accepts nothing, entries are visited one at a time, with a delay that doubles between these.
	minVisitDelay = 500 * time.Millisecond
	maxVisitDelay = 30 * time.Second
	// A pass over the backlog starts passInterval after the previous one, or maxVisitDelay if that left an entry waiting.
	passInterval = 10 * time.Second
)

// RunDispatcher delivers the backlog and keeps it within its bounds, until ctx ends.
func (b *Backlog) RunDispatcher(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for sleep.For(ctx, boundsInterval) {
			if err := b.enforceBounds(ctx); err != nil && ctx.Err() == nil {
				b.Logger.Warn("bounds of the webhook backlog not checked", "error", err)
			}
		}
	})
	// Notices do not wait for a pass, which can take hours.
	tasks.Go(func() {
		for b.deliverNotices(ctx); sleep.For(ctx, maxVisitDelay); {
			b.deliverNotices(ctx)
		}
	})
	var visits pacer
	visits.group.SetLimit(maxConcurrentVisits)
	for {
		for shard := range uint32(shardCount) {
			for visit := range b.listVisits(ctx, shard) {
				visits.startVisit(ctx, b.Sender.IsReceiverWorking(), visit)
			}
		}
		delay := passInterval
		if visits.finishPass() {
			delay = maxVisitDelay
		}
		if !sleep.For(ctx, delay) {
			return
		}
	}
}

// deliverNotices sends the notices, oldest first, until maxFailureCount have failed or the receiver fails as a whole.
func (b *Backlog) deliverNotices(ctx context.Context) {
	failureCount := 0
	for key := range b.listKeys(ctx, noticePrefix, getPrefixEnd(noticePrefix)) {
		if result := b.deliverNotice(ctx, key); result.Err != nil {
			if failureCount++; failureCount == maxFailureCount || !result.IsReceiverWorking {
				return
			}
		}
	}
}

// listVisits returns the work of one pass in shard: each room's waiting entries, and the postponed ones that are due.
func (b *Backlog) listVisits(ctx context.Context, shard uint32) iter.Seq[func() outbox.Result] {
	return func(yield func(func() outbox.Result) bool) {
		shardPrefix, previousPrefix := formatShardPrefix(waitingPrefix, shard), ""
		for key := range b.listKeys(ctx, shardPrefix, getPrefixEnd(shardPrefix)) {
			roomPrefix := getRoomPrefix(key)
			if roomPrefix != previousPrefix && !yield(func() outbox.Result { return b.deliverRoom(ctx, roomPrefix, nil) }) {
				return
			}
			previousPrefix = roomPrefix
		}
		for key := range b.listKeys(ctx, formatShardPrefix(postponedPrefix, shard), formatRetryPrefix(shard, time.Now())) {
			if !yield(func() outbox.Result { return b.visitEntry(ctx, key, b.sendPostponed) }) {
				return
			}
		}
	}
}

// listKeys ends early if a read fails. The next pass starts again.
func (b *Backlog) listKeys(ctx context.Context, start, end string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for {
			keys, totalCount, _ := b.Store.ListKeys(ctx, start, end, pageSize)
			for _, key := range keys {
				if ctx.Err() != nil || !yield(key) {
					return
				}
			}
			if len(keys) == totalCount {
				return
			}
			start = keys[len(keys)-1] + "\x00"
		}
	}
}

// pacer runs the visits of the dispatcher, so that a failing receiver gets a few requests a minute however large the backlog is.
type pacer struct {
	group errgroup.Group
	delay time.Duration
	// hasFailed tells that a visit of this pass has failed.
	hasFailed bool
}

func (p *pacer) startVisit(ctx context.Context, isReceiverWorking bool, visit func() outbox.Result) {
	if isReceiverWorking {
		p.delay = 0
		p.group.Go(func() error { return visit().Err })
	} else if result := visit(); result.Err != nil {
		p.delay, p.hasFailed = min(max(2*p.delay, minVisitDelay), maxVisitDelay), true
		sleep.For(ctx, max(p.delay, min(result.RetryAfter, outbox.MaxRetryAfter)))
	}
}

// finishPass waits for the visits, and reports whether any has failed.
func (p *pacer) finishPass() (hasFailed bool) {
	hasFailed = p.group.Wait() != nil || p.hasFailed
	*p = pacer{delay: p.delay}
	p.group.SetLimit(maxConcurrentVisits)
	return hasFailed
}
