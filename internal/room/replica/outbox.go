package replica

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/outbox"
)

// maxWebhookEventLag is the number of later events from which an undelivered webhook is archived, so that the log can be trimmed.
const maxWebhookEventLag = 10_000

// Delivery is a webhook of the room's instance RoomInstance.
type Delivery struct {
	// Epoch is for the DeliveryResult.
	Epoch        int64
	RoomInstance int64
	outbox.Attempt
}

// DeliveryResult is the Input that answers Effects.Delivery. It has the fields of an outbox.Result.
type DeliveryResult struct {
	Epoch             int64
	Err               error
	Refused           bool
	RetryAfter        time.Duration
	IsReceiverWorking bool
}

// Archive has webhooks of the room's instance RoomInstance that the cluster's backlog is to take over.
type Archive struct {
	// Epoch is for the ArchiveResult.
	Epoch        int64
	RoomInstance int64
	outbox.Undelivered
}

// ArchiveResult is the Input that answers Effects.Archive.
type ArchiveResult struct {
	Epoch int64
	Err   error
}

func (input ArchiveResult) applyTo(r *Replica) {
	if w := r.getWriter(input.Epoch); w != nil {
		if w.outbox.FinishArchival(w.replica.uptime, input.Err == nil); input.Err == nil {
			w.replica.addTransition(Transition{Kind: TransitionWebhooksArchived})
		}
	}
}

func (w *writer) handleDeliveryResult(input DeliveryResult) {
	result := outbox.Result{Err: input.Err, Refused: input.Refused, RetryAfter: input.RetryAfter, IsReceiverWorking: input.IsReceiverWorking}
	if w.outbox.HandleResult(outbox.Time{Now: w.replica.now, Uptime: w.replica.uptime}, result) {
		w.replica.addTransition(Transition{Kind: TransitionWebhookFailed, Detail: fmt.Sprint(input.Err)})
	}
}

func (w *writer) advanceOutbox() {
	oldest, hasUndelivered := w.outbox.FindOldest()
	isLogTooLong := hasUndelivered && (w.replica.state.Sequence-oldest.Sequence > maxWebhookEventLag || w.log.retainsExcess(oldest.Sequence-1))
	// 0.3.0 does not read the backlog, so until the finalization a room archives only what that release would drop.
	mayEnd := len(w.replica.sessions) == 0 && w.replica.isFinalized()
	if undelivered, isStarted := w.outbox.StartArchival(outbox.Time{Now: w.replica.now, Uptime: w.replica.uptime}, mayEnd, isLogTooLong); isStarted {
		w.replica.effects.Archive = &Archive{Epoch: w.replica.position.Epoch, RoomInstance: w.replica.state.Instance, Undelivered: undelivered}
	}
	if !w.replica.config.Webhooks {
		return
	}
	if attempt, isStarted := w.outbox.StartAttempt(w.replica.uptime); isStarted {
		w.replica.effects.Delivery = &Delivery{Epoch: w.replica.position.Epoch, RoomInstance: w.replica.state.Instance, Attempt: attempt}
	}
}

func (w *writer) appendWebhooks(batch *room.BatchBuilder) {
	if w.replica.config.Webhooks {
		batch.AppendWebhooks()
	}
}
