package replica

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// An undelivered webhook keeps its batch, and every later one, in the store. These limits bound
// what an unavailable receiver costs: beyond any of them the oldest webhooks are dropped.
const (
	maxPendingWebhooks = 2000
	maxWebhookEventLag = 10_000
	maxWebhookAge      = time.Hour
)

const (
	// The delay after a failed delivery doubles from minDeliveryBackoff to maxDeliveryBackoff.
	minDeliveryBackoff = 500 * time.Millisecond
	maxDeliveryBackoff = time.Minute
	// maxRetryAfter limits a delay that the receiver asks for, so that a webhook gets several attempts.
	maxRetryAfter = 10 * time.Minute
	// cursorSaveDelay is how long the delivery cursor waits for another change before it gets its own commit.
	cursorSaveDelay = time.Minute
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
	// pending ends with the room's last committed webhook.
	pending []room.Webhook
	// inFlightNumber is the webhook that is being sent, or 0.
	inFlightNumber                  uint64
	backoff, retryAt, cursorSavedAt time.Duration
	probe                           refusalProbe
}

func (w *writer) handleDeliveryResult(input DeliveryResult) {
	number := w.outbox.inFlightNumber
	w.outbox.inFlightNumber = 0
	switch {
	case w.outbox.probe.number != 0:
		w.handleProbeResult(input)
	case input.Err == nil:
		w.finishWebhook(number)
	case input.Refused && number > w.getDeliveryCursor():
		w.handleRefusal(number, input)
	default:
		w.delayDelivery(input)
	}
}

// finishWebhook removes the oldest webhook, which has number unless that was dropped while in flight.
func (w *writer) finishWebhook(number uint64) {
	w.outbox.backoff, w.outbox.probe.refusalCount = 0, 0
	if number > w.getDeliveryCursor() {
		w.outbox.pending = w.outbox.pending[1:]
	}
}

// getNextWebhook returns the probe, if there is one, or else the oldest webhook.
func (b *outbox) getNextWebhook() room.Webhook {
	firstNumber := b.pending[0].Number
	return b.pending[max(b.probe.number, firstNumber)-firstNumber]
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
	if w.config.Webhooks && len(w.outbox.pending) > 0 && w.outbox.inFlightNumber == 0 && w.uptime >= w.outbox.retryAt {
		w.effects.Delivery = &Delivery{Epoch: w.position.Epoch, RoomInstance: w.state.Instance, Webhook: w.outbox.getNextWebhook()}
		w.outbox.inFlightNumber = w.effects.Delivery.Number
	}
}

func (w *writer) dropOldWebhooks() {
	previousCursor := w.getDeliveryCursor()
	for _, oldest := range w.outbox.pending {
		if len(w.outbox.pending) <= maxPendingWebhooks && w.state.Sequence-oldest.Sequence <= maxWebhookEventLag &&
			w.now.Sub(oldest.Time) <= maxWebhookAge && !w.log.retainsExcess(oldest.Sequence-1) {
			break
		}
		w.outbox.pending = w.outbox.pending[1:]
	}
	if cursor := w.getDeliveryCursor(); cursor > previousCursor {
		w.addTransition(Transition{Kind: TransitionWebhooksDropped, Detail: fmt.Sprintf("numbers %d to %d", previousCursor+1, cursor)})
	}
}

// saveDeliveryCursor adds the cursor to every batch that commits anyway, so also to one that trims the log.
func (w *writer) saveDeliveryCursor(batch *room.BatchBuilder) {
	if len(batch.Batch.Records) > 0 || w.uptime-w.outbox.cursorSavedAt >= cursorSaveDelay {
		w.outbox.cursorSavedAt = w.uptime
		batch.AdvanceDeliveryCursor(w.getDeliveryCursor())
	}
}

func (w *writer) appendWebhooks(batch *room.BatchBuilder) {
	if w.config.Webhooks {
		batch.AppendWebhooks()
	}
}
