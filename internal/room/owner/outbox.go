package owner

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
	RoomInstance int64
	room.Webhook
}

// DeliveryResult is the Input that answers Effects.Delivery.
type DeliveryResult struct {
	Err error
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

func (input DeliveryResult) applyTo(o *Owner) {
	number := o.outbox.inFlightNumber
	o.outbox.inFlightNumber = 0
	switch {
	case o.outbox.probe.number != 0:
		o.handleProbeResult(input)
	case input.Err == nil:
		o.finishWebhook(number)
	case input.Refused && number > o.getDeliveryCursor():
		o.handleRefusal(number, input)
	default:
		o.delayDelivery(input)
	}
}

// finishWebhook removes the oldest webhook, which has number unless that was dropped while in flight.
func (o *Owner) finishWebhook(number uint64) {
	o.outbox.backoff, o.outbox.probe.refusalCount = 0, 0
	if number > o.getDeliveryCursor() {
		o.outbox.pending = o.outbox.pending[1:]
	}
}

// getNextWebhook returns the probe, if there is one, or else the oldest webhook.
func (b *outbox) getNextWebhook() room.Webhook {
	firstNumber := b.pending[0].Number
	return b.pending[max(b.probe.number, firstNumber)-firstNumber]
}

// delayDelivery reports only the first of consecutive failures.
func (o *Owner) delayDelivery(failure DeliveryResult) {
	if o.outbox.backoff == 0 {
		o.addTransition(Transition{Kind: TransitionWebhookFailed, Detail: failure.Err.Error()})
	}
	o.outbox.backoff = min(max(2*o.outbox.backoff, minDeliveryBackoff), maxDeliveryBackoff)
	jitter := time.Duration(o.config.Random.Int64N(int64(o.outbox.backoff / 2)))
	o.outbox.retryAt = o.uptime + max(o.outbox.backoff-jitter, min(failure.RetryAfter, maxRetryAfter))
}

// getDeliveryCursor returns the number up to which webhooks are delivered or dropped.
func (o *Owner) getDeliveryCursor() uint64 {
	return o.state.LastWebhook - uint64(len(o.outbox.pending))
}

func (o *Owner) advanceOutbox() {
	o.dropOldWebhooks()
	if o.config.Webhooks && len(o.outbox.pending) > 0 && o.outbox.inFlightNumber == 0 && o.uptime >= o.outbox.retryAt {
		o.effects.Delivery = &Delivery{RoomInstance: o.state.Instance, Webhook: o.outbox.getNextWebhook()}
		o.outbox.inFlightNumber = o.effects.Delivery.Number
	}
}

func (o *Owner) dropOldWebhooks() {
	previousCursor := o.getDeliveryCursor()
	for _, oldest := range o.outbox.pending {
		if len(o.outbox.pending) <= maxPendingWebhooks && o.state.Sequence-oldest.Sequence <= maxWebhookEventLag &&
			o.now.Sub(oldest.Time) <= maxWebhookAge && !o.log.retainsExcess(oldest.Sequence-1) {
			break
		}
		o.outbox.pending = o.outbox.pending[1:]
	}
	if cursor := o.getDeliveryCursor(); cursor > previousCursor {
		o.addTransition(Transition{Kind: TransitionWebhooksDropped, Detail: fmt.Sprintf("numbers %d to %d", previousCursor+1, cursor)})
	}
}

// saveDeliveryCursor adds the cursor to every batch that commits anyway, so also to one that trims the log.
func (o *Owner) saveDeliveryCursor(batch *room.BatchBuilder) {
	if len(batch.Batch.Records) > 0 || o.uptime-o.outbox.cursorSavedAt >= cursorSaveDelay {
		o.outbox.cursorSavedAt = o.uptime
		batch.AdvanceDeliveryCursor(o.getDeliveryCursor())
	}
}

func (o *Owner) appendWebhooks(batch *room.BatchBuilder) {
	if o.config.Webhooks {
		batch.AppendWebhooks()
	}
}
