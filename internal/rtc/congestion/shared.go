package congestion

import "time"

const (
	// revocationPeriod is the time in which a sender can find out that the congestion was on its own link.
	revocationPeriod = 2 * time.Second
	// Consecutive losses that span minOutageDuration are an outage, and not a full queue.
	minOutageDuration = 150 * time.Millisecond
)

// Delivery sums up feedback.
type Delivery struct {
	ReceivedCount, LostCount int
	// MinQueueDelay is that of the fastest received packet.
	MinQueueDelay time.Duration
}

// deliveryMeter counts a run of lost packets when it has ended.
type deliveryMeter struct {
	Delivery
	runCount                int
	runStartedAt, runEndsAt wrappedTime
}

func (m *deliveryMeter) addLoss(sent sentPacket) {
	if m.runCount++; m.runCount == 1 {
		m.runStartedAt = sent.sentAt
	}
	m.runEndsAt = sent.sentAt
}

func (m *deliveryMeter) addArrival(queueDelay time.Duration) {
	if m.runEndsAt.subtract(m.runStartedAt) < minOutageDuration {
		m.LostCount += m.runCount
	}
	if m.runCount, m.ReceivedCount = 0, m.ReceivedCount+1; m.ReceivedCount == 1 || queueDelay < m.MinQueueDelay {
		m.MinQueueDelay = queueDelay
	}
}

// revocableLimit is the limit that preceded the reductions since loweredAt.
type revocableLimit struct {
	loweredAt       time.Time
	isLimited       bool
	limit, capacity float64
}

// TakeDelivery returns the feedback since the previous call. It is zero for a path with an established limit, whose loss
// tells nothing about the sender's link.
func (e *Estimator) TakeDelivery(now time.Time) (delivery Delivery) {
	if !e.isLimited || e.canRevoke(now) && !e.revocable.isLimited {
		delivery = e.delivery.Delivery
	}
	e.delivery.Delivery = Delivery{}
	return delivery
}

// RevokeLimit undoes the reductions that began after since, because the congestion was on the sender's own link.
func (e *Estimator) RevokeLimit(since time.Time) {
	if previous := e.revocable; previous.loweredAt.After(since) {
		e.isLimited, e.limit, e.capacity = previous.isLimited, previous.limit, previous.capacity
		e.revocable, e.verifier = revocableLimit{}, limitVerifier{}
	}
}

func (e *Estimator) canRevoke(now time.Time) bool {
	return now.Sub(e.revocable.loweredAt) < revocationPeriod
}

// handleCongestion lowers the limit to fraction of capacity, unless IgnoresCongestion is set.
func (e *Estimator) handleCongestion(now time.Time, capacity, fraction float64) (isLowered bool) {
	if e.IgnoresCongestion {
		e.detector.discardEvidence()
		return false
	}
	if !e.canRevoke(now) {
		e.revocable = revocableLimit{now, e.isLimited, e.limit, e.capacity}
	}
	e.lowerLimit(now, capacity, fraction)
	return true
}

func (e *Estimator) recordDelivery(sent sentPacket, report packetReport) {
	if report.isLost {
		e.delivery.addLoss(sent)
	} else {
		e.delivery.addArrival(e.detector.getQueueDelay(wrapTime(report.arrivalTime) - sent.sentAt))
	}
}
