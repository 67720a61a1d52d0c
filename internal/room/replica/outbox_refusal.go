package replica

import "fmt"

// minRefusalCount is the number of refusals of the oldest webhook after which later ones are tried. The backoff
// spreads them over 4 to 8 s.
const minRefusalCount = 5

// refusalProbe distinguishes a receiver that refuses some webhooks from one that refuses all, as with a wrong
// secret. The status code cannot. A probe is a later webhook that is sent ahead of its turn. If the receiver
// accepts it, each earlier one gets a last attempt, and the probe is sent again in its turn.
type refusalProbe struct {
	// refusalCount counts the refusals since the last webhook that was delivered or skipped.
	refusalCount int
	// number is the probe that is due or in flight, or 0.
	number uint64
	// highestNumber is the highest probe so far, and acceptedNumber the last one that the receiver accepted.
	highestNumber, acceptedNumber uint64
}

// handleRefusal handles a refusal of the oldest webhook, which has number.
func (w *writer) handleRefusal(number uint64, refusal DeliveryResult) {
	probe := &w.outbox.probe
	probe.refusalCount++
	switch {
	case number < probe.acceptedNumber:
		w.addTransition(Transition{Kind: TransitionWebhooksDropped, Detail: fmt.Sprintf("number %d: %v", number, refusal.Err)})
		w.finishWebhook(number)
	case probe.refusalCount < minRefusalCount || number == w.state.LastWebhook:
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

// startNewProbe selects the first webhook after the oldest that has never been a probe.
func (w *writer) startNewProbe() (started bool) {
	number := max(w.outbox.probe.highestNumber, w.getDeliveryCursor()+1) + 1
	if number > w.state.LastWebhook {
		return false
	}
	w.outbox.probe.number, w.outbox.probe.highestNumber = number, number
	return true
}
