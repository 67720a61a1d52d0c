package replica

import (
	"slices"
	"time"
)

// minRefusalCount is the number of refusals of the oldest webhook after which later ones are tried. The backoff
// spreads them over 4 to 8 s. One is enough while another webhook is postponed.
const minRefusalCount = 5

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

// minPostponement is the shortest delay of a postponed webhook. The delay is the webhook's age, up to maxRetryAfter.
const minPostponement = 10 * time.Second

// postponedWebhook is a refused webhook for which later ones do not wait. It is still repeated, because the
// refusal may have come from one faulty replica of the receiver.
type postponedWebhook struct {
	number  uint64
	retryAt time.Duration
}

func (w *writer) postponeWebhook(number uint64) {
	w.outbox.finishWebhook(number)
	delay := min(max(w.getWebhookAge(number), minPostponement), maxRetryAfter)
	w.outbox.postponed = append(w.outbox.postponed, postponedWebhook{number: number, retryAt: w.uptime + delay})
}

func (b *outbox) isPostponed(number uint64) bool {
	return slices.ContainsFunc(b.postponed, func(postponed postponedWebhook) bool { return postponed.number == number })
}

// findDuePostponedNumber returns a postponed webhook whose delay has passed, or 0. A new webhook has priority
// while the receiver does not refuse it.
func (w *writer) findDuePostponedNumber() uint64 {
	if w.getNextNumber() <= w.state.LastWebhook && w.outbox.probe.refusalCount == 0 {
		return 0
	}
	for _, postponed := range w.outbox.postponed {
		if w.uptime >= postponed.retryAt {
			return postponed.number
		}
	}
	return 0
}

// handleRefusal handles a refusal of the webhook whose turn it is, which has number.
func (w *writer) handleRefusal(number uint64, refusal DeliveryResult) {
	probe := &w.outbox.probe
	probe.refusalCount++
	switch {
	case number < probe.acceptedNumber:
		w.outbox.backoff = 0
		w.postponeWebhook(number)
	case probe.refusalCount < minRefusalCount && len(w.outbox.postponed) == 0 || number == w.state.LastWebhook:
		w.delayDelivery(refusal)
	case !w.startNewProbe():
		// The receiver may have been repaired since it refused every later webhook.
		probe.number = number + 1 + w.config.Random.Uint64N(w.state.LastWebhook-number)
	}
}

func (w *writer) handleProbeResult(result DeliveryResult) {
	number := w.outbox.probe.number
	w.outbox.probe.number = 0
	if result.Err == nil {
		w.outbox.probe.acceptedNumber = number
	} else if !result.Refused || !w.startNewProbe() {
		w.delayDelivery(result)
	}
}

// startNewProbe selects the first webhook after the next one that has never been a probe.
func (w *writer) startNewProbe() (started bool) {
	number := max(w.outbox.probe.highestNumber, w.getNextNumber()) + 1
	if number > w.state.LastWebhook {
		return false
	}
	w.outbox.probe.number, w.outbox.probe.highestNumber = number, number
	return true
}
