package congestion

import "time"

// minBusyDuration exceeds the time over which jitter or a stall releases a burst.
const minBusyDuration = 50 * time.Millisecond

// busyMeter measures the rate of the packets that waited behind their predecessors. Unlike the rate of a window,
// that omits the time for which the path was idle between two frames.
type busyMeter struct {
	lastArrival wrappedTime
	// byteCount arrived in duration, in the current window. previousBitrate is the result of the one before, or 0.
	byteCount       int
	duration        time.Duration
	previousBitrate float64
}

// addArrival takes every packet of a window but the first.
func (m *busyMeter) addArrival(sent sentPacket, arrival, baseDelay wrappedTime) {
	if m.lastArrival.subtract(sent.sentAt+baseDelay) >= shallowQueueDelay {
		m.byteCount, m.duration = m.byteCount+int(sent.byteCount), m.duration+arrival.subtract(m.lastArrival)
	}
	m.lastArrival = arrival
}

// endWindow returns the rate in bits per second, or 0 if neither this window nor the previous one had minBusyDuration.
func (m *busyMeter) endWindow() (bitrate float64) {
	if m.duration < minBusyDuration {
		bitrate, *m = m.previousBitrate, busyMeter{}
		return bitrate
	}
	*m = busyMeter{previousBitrate: float64(8*m.byteCount) / m.duration.Seconds()}
	return m.previousBitrate
}
