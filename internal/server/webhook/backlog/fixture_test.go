package backlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/outbox"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/protocol"
)

var (
	accepted    = outbox.Result{}
	unavailable = outbox.Result{Err: errors.New("status 503")}
	refused     = outbox.Result{Err: errors.New("status 400"), Refused: true}
)

// fixture is the store and the receiver of a Backlog. Its methods lock mutex.
type fixture struct {
	t       *testing.T
	backlog *Backlog
	mutex   sync.Mutex

	values map[string][]byte
	// quotaBytes limits the sum of the values' sizes.
	quotaBytes int
	// writeFailureRate is the fraction of writes that return an error. Half of those take effect.
	writeFailureRate float64

	answer       func(webhook.Message) outbox.Result
	acceptedAt   time.Time
	requestCount int
	// numbers has those that each room's receiver has accepted, in the order of their first arrival.
	numbers map[string][]uint64
	losses  []webhook.Loss
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, values: map[string][]byte{}, quotaBytes: 1 << 40, numbers: map[string][]uint64{}}
		f.backlog = &Backlog{Store: f, Sender: f, Logger: slog.New(slog.DiscardHandler), CountLoss: func() {}}
		f.answerAll(unavailable)
		test(t, f)
	})
}

func (f *fixture) answerAll(result outbox.Result) {
	f.answer = func(webhook.Message) outbox.Result { return result }
}

// runDispatchers runs count dispatchers at once for duration.
func (f *fixture) runDispatchers(count int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	var dispatchers sync.WaitGroup
	for range count {
		dispatchers.Go(func() { f.backlog.RunDispatcher(ctx) })
	}
	dispatchers.Wait()
}

func newRoom(index int) Room {
	return Room{Name: fmt.Sprint("élève/", index), Instance: int64(1000 + index)}
}

func buildWebhooks(first, last uint64) (webhooks []room.Webhook) {
	for number := first; number <= last; number++ {
		webhooks = append(webhooks, room.Webhook{Number: number, Sequence: number, Time: time.Now(), Type: room.TrackMuted})
	}
	return webhooks
}

func listNumbers(first, last uint64) (numbers []uint64) {
	for _, built := range buildWebhooks(first, last) {
		numbers = append(numbers, built.Number)
	}
	return numbers
}

func (f *fixture) archiveRoom(index int, first, last uint64) {
	require.NoError(f.t, f.backlog.Archive(f.t.Context(), newRoom(index), outbox.Undelivered{Waiting: buildWebhooks(first, last)}))
}

func (f *fixture) ListKeys(_ context.Context, start, end string, limit int) (keys []string, totalCount int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key := range f.values {
		if key >= start && key < end {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys[:min(limit, len(keys))], len(keys), nil
}

func (f *fixture) Get(_ context.Context, key string) ([]byte, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.values[key], nil
}

func (f *fixture) Replace(ctx context.Context, removedKeys []string, added map[string][]byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.LessOrEqual(f.t, len(removedKeys)+len(added), 128, "etcd's limit on the operations of a transaction")
	isFailing := rand.Float64() < f.writeFailureRate || ctx.Err() != nil
	if !isFailing || rand.IntN(2) == 0 {
		for _, key := range removedKeys {
			require.NotContains(f.t, added, key)
			delete(f.values, key)
		}
		maps.Copy(f.values, added)
	}
	if isFailing {
		return context.DeadlineExceeded
	}
	return nil
}

func (f *fixture) ReadQuotaUsage(context.Context) (float64, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byteCount := 0
	for _, value := range f.values {
		byteCount += len(value)
	}
	return float64(byteCount) / float64(f.quotaBytes), nil
}

// Attempt takes 100 ms.
func (f *fixture) Attempt(_ context.Context, message webhook.Message) outbox.Result {
	time.Sleep(100 * time.Millisecond)
	f.mutex.Lock()
	f.requestCount++
	result := f.answer(message)
	if data := message.Data; result.Err == nil && message.Type == webhook.WebhooksLost {
		f.losses = append(f.losses, data.Losses...)
	} else if result.Err == nil {
		if f.acceptedAt = time.Now(); !slices.Contains(f.numbers[data.Room], data.Number) {
			f.numbers[data.Room] = append(f.numbers[data.Room], data.Number)
		}
	}
	f.mutex.Unlock()
	result.IsReceiverWorking = f.IsReceiverWorking()
	return result
}

func (f *fixture) IsReceiverWorking() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Since(f.acceptedAt) < outbox.WorkingDuration
}

// buildLesson returns the webhooks of a lesson of 45 minutes. Each participant joins with two tracks, toggles its
// microphone 10 times and leaves. Identities and track ids are random UUIDs.
func buildLesson(participantCount int) (webhooks []room.Webhook) {
	drawUUID := func() string {
		digits := fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64())
		return digits[:8] + "-" + digits[8:12] + "-" + digits[12:16] + "-" + digits[16:20] + "-" + digits[20:]
	}
	startTime := time.UnixMilli(time.Now().UnixMilli())
	drawTime := func(firstMinute, minuteCount int) time.Time {
		return startTime.Add(time.Duration(firstMinute*60_000+rand.IntN(minuteCount*60_000)) * time.Millisecond)
	}
	for range participantCount {
		identity, sessionID := drawUUID(), fmt.Sprintf("%016x%04x", rand.Uint64(), rand.IntN(1<<16))
		microphone, camera := protocol.Track{ID: drawUUID(), Kind: protocol.KindAudio}, protocol.Track{ID: drawUUID(), Kind: protocol.KindVideo}
		joinTime, leaveTime := drawTime(0, 5), drawTime(43, 2)
		own := []room.Webhook{
			{Type: room.ParticipantJoined, Time: joinTime, Name: fmt.Sprintf("%x %x", rand.Uint32()>>8, rand.Uint32())},
			{Type: room.TrackPublished, Time: joinTime, Track: &microphone}, {Type: room.TrackPublished, Time: joinTime, Track: &camera},
			{Type: room.TrackUnpublished, Time: leaveTime, Track: &microphone}, {Type: room.TrackUnpublished, Time: leaveTime, Track: &camera},
			{Type: room.ParticipantLeft, Time: leaveTime, Reason: protocol.CodeSessionLeft},
		}
		for index := range 10 {
			toggled := protocol.Track{ID: microphone.ID, Kind: microphone.Kind, Muted: index%2 == 0}
			own = append(own, room.Webhook{Type: []room.WebhookType{room.TrackMuted, room.TrackUnmuted}[index%2], Time: drawTime(5, 38), Track: &toggled})
		}
		for _, built := range own {
			built.Identity, built.SessionID = identity, sessionID
			webhooks = append(webhooks, built)
		}
	}
	slices.SortStableFunc(webhooks, func(x, y room.Webhook) int { return x.Time.Compare(y.Time) })
	for index := range webhooks {
		webhooks[index].Number, webhooks[index].Sequence = uint64(index+1), uint64(index+index/8+1)
	}
	return webhooks
}
