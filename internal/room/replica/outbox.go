package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// An undelivered webhook keeps its batch, and every later one, in the store. These limits and those of the log
// bound what an unavailable receiver costs: beyond any of them the oldest webhooks are dropped.
const (
	maxWebhookEventLag = 10_000
	// lastAttemptAge is the age from which a failed attempt drops a webhook, and maxWebhookAge the one at which it
	// is dropped without an attempt.
	lastAttemptAge = time.Hour
	maxWebhookAge  = 2 * time.Hour
)

const (
	// The delay after a failed delivery doubles from minDeliveryBackoff to maxDeliveryBackoff.
	minDeliveryBackoff = 500 * time.Millisecond
	maxDeliveryBackoff = time.Minute
	// maxRetryAfter limits a delay that the receiver asks for, so that a webhook gets several attempts.
	maxRetryAfter = 10 * time.Minute
	// cursorSaveDelay is how long the delivery cursor waits for another change before it gets its own commit.
	cursorSaveDelay = time.Minute
	// maxFinishedCount bounds the FinishedWebhooks of one batch, which must fit beside the largest snapshot.
	maxFinishedCount = 4096
)

// An identity with maxIdentityBacklog waiting webhooks may cause one more per backloggedInterval, so that it
// cannot push the others' webhooks past a limit.
const (
	maxIdentityBacklog = 500
	backloggedInterval = 250 * time.Millisecond
)

// Delivery is a webhook of the room's instance RoomInstance.
type Delivery struct {
	// Epoch is for the DeliveryResult.
	Epoch        int64
	RoomInstance int64
	room.Webhook
}

// DeliveryResult is the Input that answers Effects.Delivery.
type DeliveryResult struct {
	Epoch int64
	Err   error
	// Refused tells that the receiver's answer may be about this webhook alone, as status 400 may.
	Refused bool
	// RetryAfter is the delay that the receiver asked for, or 0.
	RetryAfter time.Duration
}

// outbox sends the committed webhooks in order, one at a time.
type outbox struct {
	// pending has every webhook from the oldest undelivered one to the room's last committed one.
	pending []room.Webhook
	// passedNumber is the last webhook whose turn has passed. Up to it, only those in postponed are undelivered.
	passedNumber uint64
	postponed    []postponedWebhook
	// unsavedNumbers are the FinishedWebhooks of the next batches, in the order in which they finished.
	unsavedNumbers []uint64
	// inFlightNumber is the webhook that is being sent, or 0.
	inFlightNumber                  uint64
	backoff, retryAt, cursorSavedAt time.Duration
	probe                           refusalProbe
}

// newOutbox postpones each webhook that a finished one has passed.
func newOutbox(restored *room.Restored, uptime time.Duration) outbox {
	b, isFinished := outbox{pending: restored.Webhooks, cursorSavedAt: uptime}, map[uint64]bool{}
	for _, number := range restored.FinishedWebhooks {
		b.passedNumber, isFinished[number] = max(b.passedNumber, number), true
	}
	for _, webhook := range b.pending {
		if webhook.Number < b.passedNumber && !isFinished[webhook.Number] {
			b.postponed = append(b.postponed, postponedWebhook{number: webhook.Number})
		}
	}
	return b
}

func (w *writer) handleDeliveryResult(input DeliveryResult) {
	number := w.outbox.inFlightNumber
	w.outbox.inFlightNumber = 0
	switch {
	case w.outbox.probe.number != 0:
		w.handleProbeResult(input)
	case input.Err == nil:
		w.outbox.backoff = 0
		w.outbox.recordLastAttempt(number)
	case number <= w.getDeliveryCursor():
		// The webhook was dropped while it was in flight.
		w.delayDelivery(input)
	case w.getWebhookAge(number) > lastAttemptAge && input.RetryAfter == 0:
		w.addTransition(Transition{Kind: TransitionWebhooksDropped, Detail: fmt.Sprintf("number %d: %v", number, input.Err)})
		w.outbox.recordLastAttempt(number)
	case number <= w.outbox.passedNumber:
		w.postponeWebhook(number)
		if !input.Refused {
			w.delayDelivery(input)
		}
	case input.Refused:
		w.handleRefusal(number, input)
	default:
		w.delayDelivery(input)
	}
}

// finishWebhook ends the attempts for the webhook with number.
func (b *outbox) finishWebhook(number uint64) {
	b.postponed = slices.DeleteFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number == number })
	if number > b.passedNumber {
		b.passedNumber, b.probe.refusalCount = number, 0
	}
}

// recordLastAttempt finishes the webhook with number, and has that saved if the cursor cannot pass it.
func (b *outbox) recordLastAttempt(number uint64) {
	b.finishWebhook(number)
	if slices.ContainsFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number < number }) {
		b.unsavedNumbers = append(b.unsavedNumbers, number)
	}
}

// isBacklogged reports whether the next change of identity must wait at the time now. It never waits for a
// receiver that fails.
func (b *outbox) isBacklogged(identity string, now time.Time) bool {
	if identity == "" || b.backoff != 0 || b.inFlightNumber == 0 {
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
		waitingCount, delay = waitingCount+1, delay+backloggedInterval
	}
	// An earlier owner's clock may be ahead.
	return waitingCount >= maxIdentityBacklog && now.Sub(lastBatchTime).Abs() < delay
}

// getWebhook returns the element of pending that has number.
func (b *outbox) getWebhook(number uint64) room.Webhook {
	return b.pending[number-b.pending[0].Number]
}

func (w *writer) getWebhookAge(number uint64) time.Duration {
	return w.now.Sub(w.outbox.getWebhook(number).Time)
}

// getNextNumber returns the first webhook whose turn has not passed, which need not exist yet.
func (w *writer) getNextNumber() uint64 {
	return max(w.outbox.passedNumber, w.getDeliveryCursor()) + 1
}

// delayDelivery reports only the first of consecutive failures.
func (w *writer) delayDelivery(failure DeliveryResult) {
	if w.outbox.backoff == 0 {
		w.addTransition(Transition{Kind: TransitionWebhookFailed, Detail: failure.Err.Error()})
	}
	w.outbox.backoff = min(max(2*w.outbox.backoff, minDeliveryBackoff), maxDeliveryBackoff)
	jitter := time.Duration(w.config.Random.Int64N(int64(w.outbox.backoff / 2)))
	w.outbox.retryAt = w.uptime + max(w.outbox.backoff-jitter, min(failure.RetryAfter, maxRetryAfter))
}

// getDeliveryCursor returns the number up to which webhooks are delivered or dropped.
func (w *writer) getDeliveryCursor() uint64 {
	return w.state.LastWebhook - uint64(len(w.outbox.pending))
}

func (w *writer) advanceOutbox() {
	w.dropOldWebhooks()
	if !w.config.Webhooks || w.outbox.inFlightNumber != 0 || w.uptime < w.outbox.retryAt {
		return
	}
	if w.outbox.probe.number <= w.getNextNumber() {
		w.outbox.probe.number = 0
	}
	if number := cmp.Or(w.outbox.probe.number, w.findDuePostponedNumber(), w.getNextNumber()); number <= w.state.LastWebhook {
		w.effects.Delivery = &Delivery{Epoch: w.position.Epoch, RoomInstance: w.state.Instance, Webhook: w.outbox.getWebhook(number)}
		w.outbox.inFlightNumber = number
	}
}

// dropOldWebhooks removes the oldest elements of pending while they are finished or exceed a limit.
func (w *writer) dropOldWebhooks() {
	var firstDropped, lastDropped uint64
	for _, oldest := range w.outbox.pending {
		if oldest.Number > w.outbox.passedNumber || w.outbox.isPostponed(oldest.Number) {
			if w.state.Sequence-oldest.Sequence <= maxWebhookEventLag && w.now.Sub(oldest.Time) <= maxWebhookAge &&
				!w.log.retainsExcess(oldest.Sequence-1) {
				break
			}
			firstDropped, lastDropped = cmp.Or(firstDropped, oldest.Number), oldest.Number
			w.outbox.finishWebhook(oldest.Number)
		}
		w.outbox.pending = w.outbox.pending[1:]
	}
	if lastDropped != 0 {
		w.addTransition(Transition{Kind: TransitionWebhooksDropped, Detail: fmt.Sprintf("numbers %d to %d", firstDropped, lastDropped)})
	}
}

// saveDeliveryCursor adds the cursor to every batch that commits anyway, so also to one that trims the log.
func (w *writer) saveDeliveryCursor(batch *room.BatchBuilder) {
	if len(batch.Batch.Records) > 0 || w.uptime-w.outbox.cursorSavedAt >= cursorSaveDelay {
		w.outbox.cursorSavedAt = w.uptime
		batch.AdvanceDeliveryCursor(w.getDeliveryCursor())
		count := min(len(w.outbox.unsavedNumbers), maxFinishedCount)
		batch.Batch.FinishedWebhooks, w.outbox.unsavedNumbers = w.outbox.unsavedNumbers[:count], w.outbox.unsavedNumbers[count:]
	}
}

func (w *writer) appendWebhooks(batch *room.BatchBuilder) {
	if w.config.Webhooks {
		batch.AppendWebhooks()
	}
}
