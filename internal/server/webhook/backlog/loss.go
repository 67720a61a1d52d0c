package backlog

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/outbox"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/store"
)

// The bounds of the backlog. docs/webhooks.md states what they hold, and journal/decisions/webhook-backlog.md how that was measured.
const (
	// Above maxQuotaUsage or maxEntryCount, the oldest entries are replaced with notices. Each compaction scans every key.
	maxQuotaUsage = 0.75
	maxEntryCount = 500_000
	// An archival above maxOrdinaryBytes is saved only up to maxLargeQuotaUsage. Participants can cause megabytes of
	// message.sent webhooks a second, which must neither fill the store nor evict the other rooms' entries.
	maxOrdinaryBytes   = 64 << 10
	maxLargeQuotaUsage = 0.5
	// minRetention applies even if other data has filled the store.
	minRetention = 2 * time.Hour
	// postponedRetention is how long a webhook is repeated that the receiver does not accept, although it works.
	postponedRetention = 72 * time.Hour
	// Above maxNoticeCount, the oldest notices are merged.
	maxNoticeCount = 10_000
)

const (
	// boundsInterval exceeds the time until a compaction has made a deletion visible in the quota's usage.
	boundsInterval = time.Minute
	// maxEvictedCount is the number of entries that one check evicts at most, which allows 60,000 rooms an hour.
	maxEvictedCount = 1000
	// maxLossCount is the number of rooms in one notice. etcd allows 128 operations in a transaction.
	maxLossCount = 100
	// maxRangeCount ends a notice early, so that its body stays below about 100 kB.
	maxRangeCount = 3000
)

func (b *Backlog) hasSpaceFor(ctx context.Context, values map[string][]byte) (bool, error) {
	byteCount := 0
	for _, data := range values {
		byteCount += len(data)
	}
	if byteCount <= maxOrdinaryBytes {
		return true, nil
	}
	usage, err := b.Store.ReadQuotaUsage(ctx)
	return usage <= maxLargeQuotaUsage, err
}

func (b *Backlog) enforceBounds(ctx context.Context) error {
	entryCount, err := b.countEntries(ctx)
	if err != nil || entryCount == 0 {
		return cmp.Or(err, b.mergeNotices(ctx))
	}
	usage, err := b.Store.ReadQuotaUsage(ctx)
	evictedCount := min(entryCount-maxEntryCount, maxEvictedCount)
	if usage > maxQuotaUsage {
		evictedCount = maxEvictedCount
	}
	if evictedCount > 0 {
		// The receiver has already failed on the postponed webhooks while it accepted others.
		keys := slices.Concat(
			b.listOldestKeys(ctx, postponedPrefix, len(formatShardPrefix(postponedPrefix, 0))),
			b.listOldestKeys(ctx, waitingPrefix, len(Room{}.formatWaitingPrefix())))
		err = errors.Join(err, b.evictEntries(ctx, keys, evictedCount))
	}
	return errors.Join(err, b.mergeNotices(ctx))
}

func (b *Backlog) countEntries(ctx context.Context) (entryCount int, err error) {
	for _, prefix := range []string{postponedPrefix, waitingPrefix} {
		for shard := range uint32(shardCount) {
			shardPrefix := formatShardPrefix(prefix, shard)
			_, keyCount, err := b.Store.ListKeys(ctx, shardPrefix, getPrefixEnd(shardPrefix), 1)
			if err != nil {
				return 0, err
			}
			entryCount += keyCount
		}
	}
	return entryCount, nil
}

// listOldestKeys reads all keys of prefix, and returns the first ones in the order of their bytes from ageOffset on.
func (b *Backlog) listOldestKeys(ctx context.Context, prefix string, ageOffset int) (keys []string) {
	for shard := range uint32(shardCount) {
		shardPrefix := formatShardPrefix(prefix, shard)
		keys = slices.AppendSeq(keys, b.listKeys(ctx, shardPrefix, getPrefixEnd(shardPrefix)))
		slices.SortFunc(keys, func(x, y string) int { return cmp.Compare(x[min(ageOffset, len(x)):], y[min(ageOffset, len(y)):]) })
		keys = keys[:min(len(keys), 2*maxEvictedCount)]
	}
	return keys
}

// evictEntries replaces the first maxCount entries of keys that are older than minRetention with notices.
func (b *Backlog) evictEntries(ctx context.Context, keys []string, maxCount int) error {
	var evictedKeys []string
	var losses []webhook.Loss
	for index := 0; index < len(keys) && maxCount > 0; index++ {
		switch stored, err := b.readEntry(ctx, keys[index]); {
		case errors.Is(err, store.ErrUnreadableRecord):
			losses = append(losses, describeUnreadableLoss(keys[index]))
		case err != nil:
			return err
		case len(stored.webhooks) == 0 || stored.getAge() < minRetention:
			continue
		default:
			losses = append(losses, stored.describeLoss())
		}
		evictedKeys, maxCount = append(evictedKeys, keys[index]), maxCount-1
		if !hasCapacity(losses) {
			if err := b.replaceWithNotice(ctx, evictedKeys, losses, nil); err != nil {
				return err
			}
			evictedKeys, losses = nil, nil
		}
	}
	if len(losses) == 0 {
		return nil
	}
	return b.replaceWithNotice(ctx, evictedKeys, losses, nil)
}

// hasCapacity reports whether a notice with losses can take another.
func hasCapacity(losses []webhook.Loss) bool {
	rangeCount := 0
	for _, loss := range losses {
		rangeCount += len(loss.Numbers)
	}
	return len(losses) < maxLossCount && rangeCount < maxRangeCount
}

// replaceWithNotice replaces removedKeys with added and, if there are losses, with their notice.
func (b *Backlog) replaceWithNotice(ctx context.Context, removedKeys []string, losses []webhook.Loss, added map[string][]byte) error {
	values := encodeNotice(losses)
	maps.Copy(values, added)
	if err := b.Store.Replace(ctx, removedKeys, values); err != nil {
		return err
	}
	for _, loss := range losses {
		b.CountLoss()
		b.Logger.Warn("webhooks dropped", "room", loss.Room, "room_instance", loss.RoomInstance, "numbers", fmt.Sprint(loss.Numbers))
	}
	return nil
}

// encodeNotice returns the value of a new notice by its key, or nothing without losses.
func encodeNotice(losses []webhook.Loss) map[string][]byte {
	if len(losses) == 0 {
		return map[string][]byte{}
	}
	message := webhook.NewLossMessage(time.Now(), losses)
	body, _ := json.Marshal(message)
	return map[string][]byte{fmt.Sprintf("%s%016x/%s", noticePrefix, message.Data.RoomInstance, rand.Text()[:8]): compress(body)}
}

// readNotice returns no losses for a missing key. An unreadable notice is replaced with one about every instance up to now.
func (b *Backlog) readNotice(ctx context.Context, key string) (message webhook.Message, err error) {
	data, err := b.Store.Get(ctx, key)
	if err == nil && data != nil {
		if data, err = decompress(data); err == nil && json.Unmarshal(data, &message) != nil {
			err = store.ErrUnreadableRecord
		}
	}
	if errors.Is(err, store.ErrUnreadableRecord) {
		return webhook.NewLossMessage(time.Now(), []webhook.Loss{{LastRoomInstance: time.Now().UnixMicro()}}), nil
	}
	return message, err
}

func (b *Backlog) deliverNotice(ctx context.Context, key string) outbox.Result {
	message, err := b.readNotice(ctx, key)
	if err != nil || len(message.Data.Losses) == 0 {
		return outbox.Result{Err: err}
	}
	if result := b.Sender.Attempt(ctx, message); result.Err != nil {
		return result
	}
	return outbox.Result{Err: b.Store.Replace(ctx, []string{key}, nil)}
}

// mergeNotices replaces the oldest notices with one while there are too many. If their rooms do not fit one, it has
// only the range of their instances.
func (b *Backlog) mergeNotices(ctx context.Context) error {
	for {
		keys, totalCount, err := b.Store.ListKeys(ctx, noticePrefix, getPrefixEnd(noticePrefix), maxLossCount)
		if err != nil || totalCount <= maxNoticeCount {
			return err
		}
		var losses []webhook.Loss
		for _, key := range keys {
			message, err := b.readNotice(ctx, key)
			if err != nil {
				return err
			}
			losses = append(losses, message.Data.Losses...)
		}
		if len(losses) > 0 && !hasCapacity(losses[1:]) {
			losses = []webhook.Loss{summarizeLosses(losses)}
		}
		if err := b.Store.Replace(ctx, keys, encodeNotice(losses)); err != nil {
			return err
		}
	}
}

func summarizeLosses(losses []webhook.Loss) webhook.Loss {
	summary := webhook.Loss{RoomInstance: losses[0].RoomInstance}
	for _, loss := range losses {
		summary.RoomInstance = min(summary.RoomInstance, loss.RoomInstance)
		summary.LastRoomInstance = max(summary.LastRoomInstance, loss.RoomInstance, loss.LastRoomInstance)
	}
	return summary
}
