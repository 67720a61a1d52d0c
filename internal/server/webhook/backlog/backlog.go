// Package backlog keeps the webhooks that rooms could not deliver, and delivers them later. A room's owner archives them
// here, so that the room can end. One elected node, the dispatcher, delivers them and keeps the backlog within its bounds.
//
// There are no locks. Every sender goes through a room's webhooks in order, so two at once only cause repetitions.
// Every write leaves each undelivered webhook in an entry or in a notice, also if it is repeated late.
package backlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/outbox"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A postponed webhook is repeated after a delay of its own age, within these limits.
const (
	minPostponement = 10 * time.Second
	maxPostponement = 12 * time.Hour
)

// maxFailureCount is the number of consecutive failures that ends a visit of an entry. It lets an outbox.Outbox try
// three later webhooks after a refusal.
const maxFailureCount = 8

// pageSize is the number of keys in one read.
const pageSize = 1000

// Store is implemented by etcdstore.Backlog, which describes the methods.
type Store interface {
	ListKeys(ctx context.Context, start, end string, limit int) (keys []string, totalCount int, err error)
	Get(ctx context.Context, key string) ([]byte, error)
	Replace(ctx context.Context, removedKeys []string, added map[string][]byte) error
	ReadQuotaUsage(ctx context.Context) (float64, error)
}

// Sender is implemented by webhook.Sender.
type Sender interface {
	Attempt(ctx context.Context, message webhook.Message) outbox.Result
	IsReceiverWorking() bool
}

// Backlog is one node's access to the cluster's backlog. It is safe for concurrent use.
type Backlog struct {
	Store  Store
	Sender Sender
	Logger *slog.Logger
	// CountLoss is called once for each room that loses webhooks.
	CountLoss func()
}

// Archive saves webhooks, or a notice of their loss if they do not fit. After an error, some of them may be saved.
func (b *Backlog) Archive(ctx context.Context, owner Room, webhooks outbox.Undelivered) error {
	values := encodeUndelivered(owner, webhooks)
	if hasSpace, err := b.hasSpaceFor(ctx, values); err != nil {
		return err
	} else if !hasSpace {
		return b.replaceWithNotice(ctx, nil, []webhook.Loss{entry{owner, slices.Concat(webhooks.Postponed, webhooks.Waiting)}.describeLoss()}, nil)
	}
	for key, data := range values {
		if err := b.Store.Replace(ctx, nil, map[string][]byte{key: data}); err != nil {
			return err
		}
	}
	return nil
}

func encodeUndelivered(owner Room, webhooks outbox.Undelivered) map[string][]byte {
	values := entry{owner, webhooks.Waiting}.encode(formatShardPrefix(waitingPrefix, owner.computeHash()%shardCount) + owner.formatPath())
	if postponed := (entry{owner, webhooks.Postponed}); len(postponed.webhooks) > 0 {
		retryTime := time.Now().Add(min(max(postponed.getAge(), minPostponement), maxPostponement))
		maps.Copy(values, postponed.encode(formatRetryPrefix(owner.computeHash()%shardCount, retryTime)+owner.formatPath()))
	}
	return values
}

// Deliver makes the attempt of a room's own outbox. If that follows the backlog, it first delivers the room's waiting entries.
func (b *Backlog) Deliver(ctx context.Context, owner Room, attempt outbox.Attempt) outbox.Result {
	message := webhook.NewMessage(owner.Name, owner.Instance, attempt.Webhook)
	if attempt.FollowsBacklog {
		if result := b.deliverRoom(ctx, owner.formatWaitingPrefix(), &message); result.Err != nil {
			// IsReceiverWorking describes another webhook, and must not postpone this one. Refused lets the outbox try a later one.
			return outbox.Result{Err: fmt.Errorf("earlier webhook: %w", result.Err), Refused: result.Refused, RetryAfter: result.RetryAfter}
		}
	}
	return b.Sender.Attempt(ctx, message)
}

// deliverRoom delivers or postpones the waiting entries under roomPrefix, or returns the failure at which it has stopped.
// following is the webhook that waits for them, or nil.
func (b *Backlog) deliverRoom(ctx context.Context, roomPrefix string, following *webhook.Message) outbox.Result {
	for {
		// Another sender may replace an entry with its remainder, so each is chosen from a new list.
		keys, _, err := b.Store.ListKeys(ctx, roomPrefix, getPrefixEnd(roomPrefix), 2)
		if err != nil || len(keys) == 0 {
			return outbox.Result{Err: err}
		}
		result := b.visitEntry(ctx, keys[0], func(ctx context.Context, stored entry) (visit, outbox.Result) {
			visited, result := b.sendWaiting(ctx, stored)
			if result.Refused {
				return b.probeAfterEntry(ctx, stored.room, visited, result, b.selectProbe(ctx, keys[1:], following))
			}
			return visited, result
		})
		if result.Err != nil {
			return result
		}
	}
}

// selectProbe returns a random webhook of the entry in nextKeys, if there is one, and otherwise following.
func (b *Backlog) selectProbe(ctx context.Context, nextKeys []string, following *webhook.Message) *webhook.Message {
	if len(nextKeys) == 0 {
		return following
	}
	next, err := b.readEntry(ctx, nextKeys[0])
	if err != nil || len(next.webhooks) == 0 {
		return following
	}
	return new(webhook.NewMessage(next.room.Name, next.room.Instance, next.webhooks[rand.IntN(len(next.webhooks))]))
}

// probeAfterEntry continues a visit that has ended with refusal, because the entry may have no later webhook that the
// receiver accepts. If it accepts probe, which may be nil, each webhook of the entry that it refuses again is postponed.
func (b *Backlog) probeAfterEntry(ctx context.Context, owner Room, visited visit, refusal outbox.Result, probe *webhook.Message) (visit, outbox.Result) {
	if probe == nil {
		return visited, refusal
	}
	if result := b.Sender.Attempt(ctx, *probe); result.Err != nil {
		return visited, result
	}
	for ; len(visited.Waiting) > 0; visited.Waiting = visited.Waiting[1:] {
		switch result := b.Sender.Attempt(ctx, webhook.NewMessage(owner.Name, owner.Instance, visited.Waiting[0])); {
		case result.Refused:
			visited.Postponed = append(visited.Postponed, visited.Waiting[0])
		case result.Err != nil:
			return visited, result
		}
	}
	return visited, outbox.Result{}
}

// visitEntry replaces the entry at key with the webhooks that send leaves undelivered.
func (b *Backlog) visitEntry(ctx context.Context, key string, send func(context.Context, entry) (visit, outbox.Result)) outbox.Result {
	stored, err := b.readEntry(ctx, key)
	if errors.Is(err, store.ErrUnreadableRecord) {
		return outbox.Result{Err: b.replaceWithNotice(ctx, []string{key}, []webhook.Loss{describeUnreadableLoss(key)}, nil)}
	}
	if err != nil || len(stored.webhooks) == 0 {
		return outbox.Result{Err: err}
	}
	visited, result := send(ctx, stored)
	remainder := encodeUndelivered(stored.room, visited.Undelivered)
	if _, isUnchanged := remainder[key]; isUnchanged {
		return result
	}
	var losses []webhook.Loss
	if len(visited.expired) > 0 {
		losses = append(losses, entry{stored.room, visited.expired}.describeLoss())
	}
	if err := b.replaceWithNotice(ctx, []string{key}, losses, remainder); err != nil {
		return outbox.Result{Err: err}
	}
	return result
}

// visit is what remains of an entry after the attempts to send it.
type visit struct {
	outbox.Undelivered
	expired []room.Webhook
}

// readEntry returns no webhooks for a missing key.
func (b *Backlog) readEntry(ctx context.Context, key string) (entry, error) {
	data, err := b.Store.Get(ctx, key)
	if err != nil || data == nil {
		return entry{}, err
	}
	return decodeEntry(data)
}

// sendWaiting applies the rules of a room's own outbox, for as long as further attempts can make progress soon.
func (b *Backlog) sendWaiting(ctx context.Context, stored entry) (visit, outbox.Result) {
	startTime, failureCount := time.Now(), 0
	box := outbox.New(&room.Restored{}, rand.New(rand.NewPCG(rand.Uint64(), 0)), 0)
	box.Append(stored.webhooks)
	for box.HasWaiting() && sleep.For(ctx, box.GetRetryTime()-time.Since(startTime)) {
		attempt, _ := box.StartAttempt(time.Since(startTime))
		result := b.Sender.Attempt(ctx, webhook.NewMessage(stored.room.Name, stored.room.Instance, attempt.Webhook))
		box.HandleResult(outbox.Time{Now: time.Now(), Uptime: time.Since(startTime)}, result)
		if failureCount++; result.Err == nil {
			failureCount = 0
		}
		willBePostponed := result.IsReceiverWorking && result.RetryAfter == 0 && time.Since(attempt.Time) > outbox.StrictOrderAge
		isOutage := result.Err != nil && !result.Refused && !result.IsReceiverWorking
		if box.HasWaiting() && (isOutage || failureCount >= maxFailureCount && !willBePostponed) {
			return visit{Undelivered: box.ListUndelivered()}, result
		}
	}
	return visit{Undelivered: box.ListUndelivered()}, outbox.Result{Err: ctx.Err()}
}

// sendPostponed makes one attempt for each webhook, until the receiver fails as a whole.
func (b *Backlog) sendPostponed(ctx context.Context, stored entry) (visited visit, _ outbox.Result) {
	for index, postponed := range stored.webhooks {
		switch result := b.Sender.Attempt(ctx, webhook.NewMessage(stored.room.Name, stored.room.Instance, postponed)); {
		case result.Err == nil:
		case result.RetryAfter > 0 || !result.Refused && !result.IsReceiverWorking:
			visited.Postponed = append(visited.Postponed, stored.webhooks[index:]...)
			return visited, result
		case time.Since(postponed.Time) > postponedRetention:
			visited.expired = append(visited.expired, postponed)
		default:
			visited.Postponed = append(visited.Postponed, postponed)
		}
	}
	return visited, outbox.Result{}
}
