package congestion

import "time"

const (
	// A burst ends at a gap of burstGap beyond its queue, or after maxBurstDuration. Jitter can compress it, so it counts as
	// at least minBurstDuration.
	burstGap                           = 10 * time.Millisecond
	minBurstDuration, maxBurstDuration = 20 * time.Millisecond, 100 * time.Millisecond
	// minBurstQueueDelay exceeds the jitter of most paths. One packet adds at most maxQueueStep, because a larger step is a stall.
	minBurstQueueDelay = 40 * time.Millisecond
	maxQueueStep       = 10 * time.Millisecond
	// The queue shrinks by 1/driftDivisor of the time, which exceeds the drift between two clocks.
	driftDivisor = 100
)

// BurstCapacity is what a path without a limit has shown when it carried bursts, such as each stream's first keyframe.
type BurstCapacity struct {
	// Bitrate is the highest at which a burst has arrived, in bits per second.
	Bitrate uint64
	// HasQueued tells that a burst has waited on the path, so that it carries no more than Bitrate. That is then the rate of the last such burst.
	HasQueued bool
}

// burstCapacityMeter measures a BurstCapacity.
type burstCapacityMeter struct {
	BurstCapacity
	lastSentAt, lastArrival wrappedTime
	queueDelay              time.Duration
	// The current burst has byteCount after its first packet.
	firstSentAt, firstArrival wrappedTime
	byteCount                 int
	hasQueue                  bool
}

// addArrival takes the received packets in the order of their numbers.
func (m *burstCapacityMeter) addArrival(sent sentPacket, arrival wrappedTime) {
	sendGap := sent.sentAt.subtract(m.lastSentAt)
	isContiguous := sendGap >= 0 && sendGap < m.queueDelay+burstGap
	if m.queueDelay = max(m.queueDelay+min(arrival.subtract(m.lastArrival)-sendGap, maxQueueStep)-sendGap/driftDivisor, 0); !isContiguous {
		m.queueDelay = 0
	}
	m.hasQueue = m.hasQueue || m.queueDelay >= minBurstQueueDelay
	if !isContiguous || sent.sentAt.subtract(m.firstSentAt) >= maxBurstDuration {
		m.endBurst()
		m.firstSentAt, m.firstArrival = sent.sentAt, arrival
	} else {
		m.byteCount += sent.getByteCount()
	}
	m.lastSentAt, m.lastArrival = sent.sentAt, arrival
}

// endBurst prefers a burst that has queued, because a stall of the receiver can make any other one arrive at once.
func (m *burstCapacityMeter) endBurst() {
	duration := m.lastArrival.subtract(m.firstArrival)
	bitrate := uint64(float64(8*m.byteCount) / max(duration, minBurstDuration).Seconds())
	switch {
	case m.hasQueue && duration >= minBurstQueueDelay:
		m.BurstCapacity = BurstCapacity{Bitrate: bitrate, HasQueued: true}
	case !m.HasQueued:
		m.Bitrate = max(m.Bitrate, bitrate)
	}
	m.byteCount, m.hasQueue = 0, false
}

// GetBurstCapacity returns what the path has shown since the last Reset.
func (e *Estimator) GetBurstCapacity() BurstCapacity { return e.bursts.BurstCapacity }

// RestoreBurstCapacity takes the GetBurstCapacity of a path with the same bottleneck.
func (e *Estimator) RestoreBurstCapacity(capacity BurstCapacity) { e.bursts.BurstCapacity = capacity }
