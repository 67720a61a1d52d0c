package congestion

import "time"

const (
	// A stall is a rise in delay of minStallDuration from one packet to the next, after which a further
	// packet arrives within maxBurstGap. A bottleneck that is slow enough for such a rise delivers no burst.
	minStallDuration = 15 * time.Millisecond
	maxBurstGap      = time.Millisecond
	// stallsPerPacket is one stall of the sender and one of the receiver.
	stallsPerPacket = 2
	// maxStallDelay bounds the queue that stalls can hide.
	maxStallDelay = maxHistoryAge
	// stallDecayDivisor halves the stall delay in five windows.
	stallDecayDivisor = 8
)

// stallMeter measures how much delay is explained by scheduling stalls, which hold packets back and then
// release them at once, without limiting the rate.
type stallMeter struct {
	stallDelay time.Duration

	// The other fields describe the last packet that arrived.
	hasPacket      bool
	arrival, delay wrappedTime
	delayIncrease  time.Duration
}

func (m *stallMeter) addPacket(arrival, delay wrappedTime) {
	if m.delayIncrease >= minStallDuration && arrival.subtract(m.arrival).Abs() <= maxBurstGap {
		m.addStall(m.delayIncrease)
	}
	if m.hasPacket {
		m.delayIncrease = delay.subtract(m.delay)
	}
	m.hasPacket, m.arrival, m.delay = true, arrival, delay
}

func (m *stallMeter) addStall(duration time.Duration) {
	m.stallDelay = max(m.stallDelay, min(stallsPerPacket*duration, maxStallDelay))
}

// RecordSendDelay tells that the last packets left up to delay after the time that RecordSend got.
func (e *Estimator) RecordSendDelay(delay time.Duration) { e.detector.stalls.addStall(delay) }

// endWindow returns the delay that recent stalls may have added to the window's packets.
func (m *stallMeter) endWindow() time.Duration {
	stallDelay := m.stallDelay
	m.stallDelay -= stallDelay / stallDecayDivisor
	return stallDelay
}
