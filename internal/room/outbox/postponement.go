package outbox

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
)

// minRefusalCount is the number of refusals of the oldest webhook after which later ones are tried. The backoff
// spreads them over 4 to 8 s. One is enough while another webhook is postponed.
const minRefusalCount = 5

// A webhook that fails for any reason is postponed once it is older than StrictOrderAge, and has failed
// minIsolatedFailureCount times while the receiver accepted others. The backoff spreads those over more than
// WorkingDuration, so the start of an outage postpones none. One is enough while another webhook is postponed.
const (
	StrictOrderAge          = time.Hour
	WorkingDuration         = 15 * time.Second
	minIsolatedFailureCount = 8
)

// minPostponement is the shortest delay of a postponed webhook. The delay is the webhook's age, up to MaxRetryAfter.
const minPostponement = 10 * time.Second

// refusalProbe distinguishes a receiver that refuses some webhooks from one that refuses all, as with a wrong
// secret. The status code cannot. A probe is a later webhook that is sent ahead of its turn. If the receiver
// accepts it, each earlier one that it refuses again is postponed, and the probe is sent again in its turn.
type refusalProbe struct {
	// refusalCount counts the refusals since the last webhook that was delivered or postponed.
	refusalCount int
	// number is the probe that is due or in flight, or 0.
	number uint64
	// highestNumber is the highest probe so far, and acceptedNumber the last one that the receiver accepted.
	highestNumber, acceptedNumber uint64
}

// postponedWebhook is a failing webhook for which later ones do not wait. It is still repeated, because the
// failure may have come from one faulty replica of the receiver.
type postponedWebhook struct {
	number  uint64
	retryAt time.Duration
}

func (b *Outbox) postponeWebhook(now Time, webhook room.Webhook) {
	b.finishWebhook(webhook.Number)
	delay := min(max(now.Now.Sub(webhook.Time), minPostponement), MaxRetryAfter)
	b.postponed = append(b.postponed, postponedWebhook{number: webhook.Number, retryAt: now.Uptime + delay})
}

func (b *Outbox) isPostponed(number uint64) bool {
	return slices.ContainsFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number == number })
}

// findDuePostponedNumber returns a postponed webhook whose delay has passed, or 0. A new webhook has priority
// while the receiver does not refuse it.
func (b *Outbox) findDuePostponedNumber(uptime time.Duration) uint64 {
	if b.HasWaiting() && b.probe.refusalCount == 0 {
		return 0
	}
	for _, postponed := range b.postponed {
		if uptime >= postponed.retryAt {
			return postponed.number
		}
	}
	return 0
}

// handleFailure handles a failure of the webhook whose turn it is.
func (b *Outbox) handleFailure(now Time, webhook room.Webhook, failure Result) {
	isIsolated := failure.IsReceiverWorking && failure.RetryAfter == 0
	if isIsolated {
		b.isolatedFailureCount++
	}
	if failure.Refused {
		b.probe.refusalCount++
	}
	isPersistent := isIsolated && (b.isolatedFailureCount >= minIsolatedFailureCount || len(b.postponed) > 0)
	switch number := webhook.Number; {
	case isPersistent && now.Now.Sub(webhook.Time) > StrictOrderAge || failure.Refused && number < b.probe.acceptedNumber:
		b.backoff = 0
		b.postponeWebhook(now, webhook)
	case !failure.Refused || b.probe.refusalCount < minRefusalCount && len(b.postponed) == 0 || number == b.lastNumber:
		b.delayAttempt(now, failure)
	case !b.startNewProbe():
		// The receiver may have been repaired since it refused every later webhook.
		b.probe.number = number + 1 + b.random.Uint64N(b.lastNumber-number)
	}
}

func (b *Outbox) handleProbeResult(now Time, result Result) {
	number := b.probe.number
	b.probe.number = 0
	if result.Err == nil {
		b.probe.acceptedNumber = number
	} else if !result.Refused || !b.startNewProbe() {
		b.delayAttempt(now, result)
	}
}

// startNewProbe selects the first webhook after the next one that has never been a probe.
func (b *Outbox) startNewProbe() (started bool) {
	number := max(b.probe.highestNumber, b.getNextNumber()) + 1
	if number > b.lastNumber {
		return false
	}
	b.probe.number, b.probe.highestNumber = number, number
	return true
}
