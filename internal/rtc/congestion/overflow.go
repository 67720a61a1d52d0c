package congestion

import "time"

const (
	// A run has overflowed a queue once it has lost minOverflowLossCount packets and minOverflowLoss of all.
	minOverflowLossCount = 16
	minOverflowLoss      = 0.4
	// Its rate counts if minRunPacketCount packets arrived over minRunDuration, and no gap between two of
	// them took half of that time, as a stall would.
	minRunPacketCount = 6
	minRunDuration    = 20 * time.Millisecond
)

// overflowDetector finds congestion in one burst, such as a large keyframe, which is over before a second window.
// It follows a run of packets that arrive at most two thirds as fast as they were sent.
type overflowDetector struct {
	lossCount
	firstSentAt, firstDelay wrappedTime
	// The rate is measured from the second packet on, because the path may have been idle before it.
	secondArrival, lastArrival time.Duration
	maxGap                     time.Duration
	byteCount                  int
}

func (d *overflowDetector) addArrival(sent sentPacket, arrivalTime time.Duration) {
	delay := wrapTime(arrivalTime) - sent.sentAt
	switch increase := delay.subtract(d.firstDelay); {
	case d.receivedCount == 0 || increase <= sent.sentAt.subtract(d.firstSentAt).Abs()/2:
		*d = overflowDetector{firstSentAt: sent.sentAt, firstDelay: delay}
	case d.receivedCount == 1:
		d.secondArrival = arrivalTime
	default:
		d.byteCount, d.maxGap = d.byteCount+sent.getByteCount(), max(d.maxGap, arrivalTime-d.lastArrival)
	}
	d.receivedCount, d.lastArrival = d.receivedCount+1, arrivalTime
}

// addLoss returns the rate of the run, in bits per second, if it has overflowed.
func (d *overflowDetector) addLoss() (capacity float64, isCongested bool) {
	d.lostCount++
	duration := d.lastArrival - d.secondArrival
	if d.lostCount < minOverflowLossCount || float64(d.lostCount) < minOverflowLoss*d.countPackets() ||
		d.receivedCount < minRunPacketCount || duration < minRunDuration || d.maxGap > duration/2 {
		return 0, false
	}
	return float64(8*d.byteCount) / duration.Seconds(), true
}
