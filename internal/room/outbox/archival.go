package outbox

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// An undelivered webhook keeps its batch and every later one in the room's log, and keeps an empty room running.
// These limits end that. They are long enough that most lessons take one entry of the backlog.
const (
	maxLoggedAge     = 2 * time.Hour
	maxEmptyDuration = time.Minute
)

// archivalRetryDelay follows an archival whose outcome is unknown.
const archivalRetryDelay = time.Second

// Undelivered are the webhooks of an Outbox that the receiver has not accepted, in the order of their numbers.
type Undelivered struct {
	// Postponed precede Waiting, whose numbers have no gap.
	Postponed, Waiting []room.Webhook
}

// archival is the state of moving webhooks to the backlog.
type archival struct {
	// lastNumber is the highest number that the archival in flight covers, or 0.
	lastNumber uint64
	retryAt    time.Duration
	// occupiedAt is the last uptime at which the room had a session.
	occupiedAt time.Duration
	// mayHaveBacklog is Attempt.FollowsBacklog of the next attempt.
	mayHaveBacklog bool
}

// ListUndelivered returns copies.
func (b *Outbox) ListUndelivered() (undelivered Undelivered) {
	for _, webhook := range b.pending {
		if webhook.Number > b.passedNumber {
			undelivered.Waiting = append(undelivered.Waiting, webhook)
		} else if b.isPostponed(webhook.Number) {
			undelivered.Postponed = append(undelivered.Postponed, webhook)
		}
	}
	return undelivered
}

// StartArchival returns the webhooks to write to the backlog, if that is due. It then needs exactly one call of
// FinishArchival. Attempts continue meanwhile. isLogTooLong tells that the oldest webhook keeps the log above a limit.
func (b *Outbox) StartArchival(now Time, isRoomEmpty, isLogTooLong bool) (undelivered Undelivered, isStarted bool) {
	if !isRoomEmpty {
		b.archival.occupiedAt = now.Uptime
	}
	if len(b.pending) == 0 || b.archival.lastNumber != 0 || now.Uptime < b.archival.retryAt {
		return undelivered, false
	}
	if !isLogTooLong && now.Now.Sub(b.pending[0].Time) <= maxLoggedAge && now.Uptime-b.archival.occupiedAt < maxEmptyDuration {
		return undelivered, false
	}
	b.archival.lastNumber = b.lastNumber
	return b.ListUndelivered(), true
}

// FinishArchival lets the cursor pass the webhooks of StartArchival if the backlog has them. Otherwise they are archived again.
func (b *Outbox) FinishArchival(uptime time.Duration, isSaved bool) {
	lastNumber := b.archival.lastNumber
	if b.archival.lastNumber = 0; !isSaved {
		b.archival.retryAt = uptime + archivalRetryDelay
		return
	}
	b.archival.mayHaveBacklog = true
	b.postponed = slices.DeleteFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number <= lastNumber })
	if lastNumber > b.passedNumber {
		b.finishWebhook(lastNumber)
	}
	b.removeFinished()
}
