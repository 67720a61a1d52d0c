// Package outbox decides which of one room's saved webhooks to send next, when to repeat one, and when to move the
// undelivered ones from the room's log to the cluster's backlog. It never drops one.
//
// It is pure. The room's owner runs one Outbox for the log, and package backlog runs one for each stored entry.
package outbox

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

const (
	// The delay after a failed delivery doubles from minBackoff to maxBackoff.
	minBackoff = 500 * time.Millisecond
	maxBackoff = time.Minute
	// MaxRetryAfter limits a delay that the receiver asks for.
	MaxRetryAfter = 10 * time.Minute
	// cursorSaveDelay is how long the delivery cursor waits for another change before it gets its own commit.
	cursorSaveDelay = time.Minute
	// maxFinishedCount bounds the FinishedWebhooks of one batch, which must fit beside the largest snapshot.
	maxFinishedCount = 4096
)

// An identity with maxIdentityWaitingCount waiting webhooks may cause one more per throttledInterval, so that it
// cannot delay the others' webhooks without limit.
const (
	maxIdentityWaitingCount = 500
	throttledInterval       = 250 * time.Millisecond
)

// Time is the wall clock, which tells a webhook's age, and a monotonic clock for the delays.
type Time struct {
	Now    time.Time
	Uptime time.Duration
}

// Attempt asks to send a webhook. It needs exactly one call of HandleResult.
type Attempt struct {
	room.Webhook
	// FollowsBacklog tells that the backlog may have earlier webhooks of the room, which must be delivered first.
	FollowsBacklog bool
}

// Result is the outcome of an Attempt.
type Result struct {
	Err error
	// Refused tells that the receiver's answer may be about this webhook alone, as status 400 may.
	Refused bool
	// RetryAfter is the delay that the receiver asked for, or 0.
	RetryAfter time.Duration
	// IsReceiverWorking tells that the receiver has accepted some webhook within WorkingDuration.
	IsReceiverWorking bool
}

// Outbox sends webhooks in order, one at a time.
type Outbox struct {
	random *rand.Rand
	// pending has every webhook from the oldest undelivered one to lastNumber.
	pending    []room.Webhook
	lastNumber uint64
	// passedNumber is the last webhook whose turn has passed. Up to it, only those in postponed are undelivered.
	passedNumber uint64
	postponed    []postponedWebhook
	// unsavedNumbers are the FinishedWebhooks of the next batches, in the order in which they finished.
	unsavedNumbers []uint64
	// inFlight has the number 0 unless a webhook is being sent.
	inFlight                        Attempt
	backoff, retryAt, cursorSavedAt time.Duration
	probe                           refusalProbe
	// isolatedFailureCount counts the failures of the next webhook while the receiver accepted others.
	isolatedFailureCount int
	archival             archival
}

// New returns the outbox of a restored room. It postpones each webhook that a finished one has passed.
func New(restored *room.Restored, random *rand.Rand, uptime time.Duration) *Outbox {
	b := &Outbox{random: random, pending: restored.Webhooks, lastNumber: restored.State.LastWebhook, cursorSavedAt: uptime}
	// Even a new room may have an earlier instance in the backlog.
	b.archival = archival{occupiedAt: uptime, mayHaveBacklog: true}
	isFinished := map[uint64]bool{}
	for _, number := range restored.FinishedWebhooks {
		b.passedNumber, isFinished[number] = max(b.passedNumber, number), true
	}
	for _, webhook := range b.pending {
		if webhook.Number < b.passedNumber && !isFinished[webhook.Number] {
			b.postponed = append(b.postponed, postponedWebhook{number: webhook.Number})
		}
	}
	b.removeFinished()
	return b
}

// Append adds webhooks whose numbers follow those of the earlier ones without a gap.
func (b *Outbox) Append(webhooks []room.Webhook) {
	if len(webhooks) > 0 {
		b.pending, b.lastNumber = append(b.pending, webhooks...), webhooks[len(webhooks)-1].Number
	}
}

// FindOldest returns the oldest undelivered webhook.
func (b *Outbox) FindOldest() (oldest room.Webhook, found bool) {
	if len(b.pending) == 0 {
		return oldest, false
	}
	return b.pending[0], true
}

// HasWaiting reports whether the turn of a webhook has not passed. The other undelivered ones are postponed.
func (b *Outbox) HasWaiting() bool {
	return b.getNextNumber() <= b.lastNumber
}

// GetRetryTime returns the uptime before which StartAttempt starts none.
func (b *Outbox) GetRetryTime() time.Duration {
	return b.retryAt
}

// StartAttempt returns the webhook to send at uptime, if there is one.
func (b *Outbox) StartAttempt(uptime time.Duration) (attempt Attempt, isStarted bool) {
	if b.inFlight.Number != 0 || uptime < b.retryAt {
		return attempt, false
	}
	if b.probe.number <= b.getNextNumber() {
		b.probe.number = 0
	}
	number := cmp.Or(b.probe.number, b.findDuePostponedNumber(uptime), b.getNextNumber())
	if number > b.lastNumber {
		return attempt, false
	}
	b.inFlight = Attempt{Webhook: b.pending[number-b.pending[0].Number], FollowsBacklog: b.archival.mayHaveBacklog}
	b.archival.mayHaveBacklog = false
	return b.inFlight, true
}

// HandleResult ends the Attempt in flight. isFirstFailure tells that the previous attempt did not fail.
func (b *Outbox) HandleResult(now Time, result Result) (isFirstFailure bool) {
	attempt, wasFailing := b.inFlight, b.backoff != 0
	b.inFlight = Attempt{}
	b.archival.mayHaveBacklog = b.archival.mayHaveBacklog || attempt.FollowsBacklog && result.Err != nil
	switch number := attempt.Number; {
	case b.probe.number != 0:
		b.handleProbeResult(now, result)
	case result.Err == nil:
		b.backoff = 0
		b.recordDelivery(number)
	case number <= b.getCursor():
		// The webhook was archived while it was in flight.
		b.delayAttempt(now, result)
	case number <= b.passedNumber:
		b.postponeWebhook(now, attempt.Webhook)
		if !result.Refused && !result.IsReceiverWorking {
			b.delayAttempt(now, result)
		}
	default:
		b.handleFailure(now, attempt.Webhook, result)
	}
	b.removeFinished()
	return !wasFailing && b.backoff != 0
}

// finishWebhook ends the turn or the postponement of the webhook with number.
func (b *Outbox) finishWebhook(number uint64) {
	b.postponed = slices.DeleteFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number == number })
	if number > b.passedNumber {
		b.passedNumber, b.probe.refusalCount, b.isolatedFailureCount = number, 0, 0
	}
}

// recordDelivery finishes the webhook with number, and has that saved if the cursor cannot pass it.
func (b *Outbox) recordDelivery(number uint64) {
	b.finishWebhook(number)
	if slices.ContainsFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number < number }) {
		b.unsavedNumbers = append(b.unsavedNumbers, number)
	}
}

func (b *Outbox) removeFinished() {
	for len(b.pending) > 0 && b.pending[0].Number <= b.passedNumber && !b.isPostponed(b.pending[0].Number) {
		b.pending = b.pending[1:]
	}
}

// getCursor returns the number up to which webhooks are delivered or archived.
func (b *Outbox) getCursor() uint64 {
	return b.lastNumber - uint64(len(b.pending))
}

// getNextNumber returns the first webhook whose turn has not passed, which need not exist yet.
func (b *Outbox) getNextNumber() uint64 {
	return max(b.passedNumber, b.getCursor()) + 1
}

func (b *Outbox) delayAttempt(now Time, failure Result) {
	b.backoff = min(max(2*b.backoff, minBackoff), maxBackoff)
	jitter := time.Duration(b.random.Int64N(int64(b.backoff / 2)))
	b.retryAt = now.Uptime + max(b.backoff-jitter, min(failure.RetryAfter, MaxRetryAfter))
}

// IsThrottled reports whether the next change of identity must wait at the time now. It never waits for a
// receiver that fails.
func (b *Outbox) IsThrottled(identity string, now time.Time) bool {
	if identity == "" || b.backoff != 0 || b.inFlight.Number == 0 {
		return false
	}
	var lastBatchTime time.Time
	waitingCount, delay := 0, time.Duration(0)
	for _, webhook := range b.pending {
		if webhook.Number <= b.passedNumber || webhook.Identity != identity {
			continue
		}
		if !webhook.Time.Equal(lastBatchTime) {
			lastBatchTime, delay = webhook.Time, 0
		}
		waitingCount, delay = waitingCount+1, delay+throttledInterval
	}
	// An earlier owner's clock may be ahead.
	return waitingCount >= maxIdentityWaitingCount && now.Sub(lastBatchTime).Abs() < delay
}

// SaveCursor adds the cursor to every batch that commits anyway, so also to one that trims the log.
func (b *Outbox) SaveCursor(batch *room.BatchBuilder, uptime time.Duration) {
	if len(batch.Batch.Records) > 0 || uptime-b.cursorSavedAt >= cursorSaveDelay {
		b.cursorSavedAt = uptime
		batch.AdvanceDeliveryCursor(b.getCursor())
		count := min(len(b.unsavedNumbers), maxFinishedCount)
		batch.Batch.FinishedWebhooks, b.unsavedNumbers = b.unsavedNumbers[:count], b.unsavedNumbers[count:]
	}
}
