package congestion

import "time"

const (
	// lossHorizon follows a loss. It outlasts the receiver's retries.
	lossHorizon = 2500 * time.Millisecond
	// horizonDecay is the time in which the horizon shrinks by 1 ns. It is slow, so that the horizon holds between
	// two feedback messages, and a path that loses packets now and then keeps a long one.
	horizonDecay = 10
)

// repairHorizon is the recent peak of the time from sending a packet until feedback confirms it.
type repairHorizon struct {
	duration  time.Duration
	updatedAt time.Time
}

// UpdateRepairHorizon returns the age of the oldest packet for which the receiver may still ask. The caller must
// add the time until its next call.
func (e *Estimator) UpdateRepairHorizon(now time.Time) time.Duration {
	h := &e.horizon
	h.duration, h.updatedAt = max(h.duration-now.Sub(h.updatedAt)/horizonDecay, 0), now
	if e.history.hasLoss {
		h.duration, e.history.hasLoss = lossHorizon, false
	} else if oldest, found := e.history.findOldestPacket(); found {
		h.duration = max(h.duration, min(wrapTime(now.Sub(e.epoch)).subtract(oldest.sentAt).Abs(), lossHorizon))
	}
	return h.duration
}

// GetDelivery reports whether feedback has covered a recent packet, and if so whether that or a later one was lost.
func (e *Estimator) GetDelivery(sequenceNumber uint16) (isReported, mayBeLost bool) {
	h := &e.history
	index := h.nextIndex - 1 - uint64(uint16(h.nextIndex-1)-sequenceNumber)
	return index < h.firstIndex, index < h.confirmedIndex
}
