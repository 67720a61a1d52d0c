package overload

import "time"

const (
	// A step adds about a tenth to the output. One that starts from failedRateShare of an output that was too high stays below that.
	failedRateShare = 0.8
	// The time between two trials doubles with each failure.
	minTrialInterval, maxTrialInterval = 20 * time.Second, 160 * time.Second
)

// packetTrial decides when more rooms may return to short packets. Long ones cost only delay, and an output above the link's
// capacity loses up to half of all packets until the next reduction. So they end at once only while the output is within
// one that the node has carried, and otherwise in rare trials. All rates are packets per second.
type packetTrial struct {
	carriedRate float64
	interval    time.Duration
}

// start takes the provenRate before an overload that is not a recurrence.
func (t *packetTrial) start(provenRate float64) { *t = packetTrial{provenRate, minTrialInterval / 2} }

// recordFailure takes the output at which an overload has recurred.
func (t *packetTrial) recordFailure(sentRate float64) {
	t.carriedRate, t.interval = min(t.carriedRate, failedRateShare*sentRate), min(2*t.interval, maxTrialInterval)
}

// allowsStep takes the time since the last step or evidence.
func (t *packetTrial) allowsStep(sentRate float64, elapsed time.Duration) bool {
	return sentRate <= t.carriedRate || elapsed >= max(t.interval, minTrialInterval)
}
