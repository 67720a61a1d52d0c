package congestion

import "time"

const (
	// minBusyDuration exceeds the time over which jitter or a stall releases a burst.
	minBusyDuration = 50 * time.Millisecond
	// Datagrams without feedback can leave less than that. A measurement of minPartialDuration then counts, but only
	// up to maxPartialGain times the rate of the packets with feedback.
	minPartialDuration = 10 * time.Millisecond
	maxPartialGain     = 3
)

// busyMeter measures the rate of the packets that waited directly behind their predecessors. Unlike the rate of a window,
// that omits the time for which the path was idle between two frames, or carried datagrams that have no feedback.
type busyMeter struct {
	lastArrival wrappedTime
	// hasUnnumbered is true if such a datagram was sent after the packet that arrived at lastArrival.
	hasUnnumbered bool
	// hasQueue is true if a packet of the current window has waited.
	hasQueue bool
	// isPartial is true if the current measurement has omitted a packet because of hasUnnumbered.
	isPartial bool
	// byteCount arrived in duration. previousBitrate is the last complete measurement, or 0.
	byteCount       int
	duration        time.Duration
	previousBitrate float64
}

// addPacket takes every reported packet, received or lost.
func (m *busyMeter) addPacket(sent sentPacket) {
	m.hasUnnumbered = m.hasUnnumbered || sent.followsUnnumbered()
}

// addArrival takes every received packet of a window but the first, for which the caller uses startGap.
func (m *busyMeter) addArrival(sent sentPacket, arrival, baseDelay wrappedTime) {
	if m.lastArrival.subtract(sent.sentAt+baseDelay) >= shallowQueueDelay {
		if m.hasQueue, m.isPartial = true, m.isPartial || m.hasUnnumbered; !m.hasUnnumbered {
			m.byteCount, m.duration = m.byteCount+sent.getByteCount(), m.duration+arrival.subtract(m.lastArrival)
		}
	}
	m.startGap(arrival)
}

func (m *busyMeter) startGap(arrival wrappedTime) { m.lastArrival, m.hasUnnumbered = arrival, false }

// correctBitrate takes the rate at which packets with feedback have arrived, and returns the path's, in bits per second.
func (m *busyMeter) correctBitrate(arrivalBitrate float64) float64 {
	switch {
	case m.duration >= minBusyDuration:
		return max(arrivalBitrate, m.computeBitrate())
	case m.previousBitrate == 0 && m.isPartial && m.duration >= minPartialDuration:
		return min(max(arrivalBitrate, m.computeBitrate()), maxPartialGain*arrivalBitrate)
	default:
		return max(arrivalBitrate, m.previousBitrate)
	}
}

func (m *busyMeter) computeBitrate() float64 { return float64(8*m.byteCount) / m.duration.Seconds() }

// endWindow lets a measurement continue, and its result stay valid, until a window has no queue.
func (m *busyMeter) endWindow() {
	switch {
	case !m.hasQueue:
		*m = busyMeter{}
	case m.duration >= minBusyDuration:
		*m = busyMeter{previousBitrate: m.computeBitrate()}
	}
	m.hasQueue = false
}
