package congestion

import "time"

const (
	// verificationPeriod is shorter than minProbeTimeout, and averages out the retransmissions that were lost.
	verificationPeriod = time.Second
	// A limit is too high if the path loses minVerificationLoss of a rate of at least minVerificationLoad times the limit.
	minVerificationLoss = 0.03
	minVerificationLoad = 0.85
	// A limit is not too high if it has lowered the mean delay by minDrainedDelay. The loss is then random.
	minDrainedDelay = 10 * time.Millisecond
)

// limitVerifier tests a limit once, if the path has lost packets in every window so far and shows less than
// maxQueueDelay. Its queue may then have been full from the start. The detector cannot see such a queue, and would take
// its overflow for random loss.
type limitVerifier struct {
	isPending bool
	// congestedDelay is the least one-way delay of the last window before the limit.
	congestedDelay wrappedTime
	lossCount
	firstArrival time.Duration
	byteCount    int
	// drainedDelaySum adds up how far each packet's delay is below congestedDelay.
	drainedDelaySum time.Duration
}

// addReport returns the rate at which the path delivers, in bits per second, if report completes the evidence that
// limit is too high.
func (v *limitVerifier) addReport(sent sentPacket, report packetReport, limit float64) (capacity float64, isTooHigh bool) {
	switch {
	case !v.isPending:
		return 0, false
	case report.isLost:
		v.lostCount++
		return 0, false
	case v.receivedCount == 0:
		v.lossCount, v.firstArrival = lossCount{receivedCount: 1}, report.arrivalTime
		return 0, false
	}
	v.receivedCount, v.byteCount = v.receivedCount+1, v.byteCount+sent.getByteCount()
	v.drainedDelaySum += v.congestedDelay.subtract(wrapTime(report.arrivalTime) - sent.sentAt)
	duration := (report.arrivalTime - v.firstArrival).Abs()
	if v.isPending = duration < verificationPeriod; v.isPending || v.drainedDelaySum >= minDrainedDelay*time.Duration(v.receivedCount) {
		return 0, false
	}
	capacity, loss := float64(8*v.byteCount)/duration.Seconds(), float64(v.lostCount)/v.countPackets()
	return capacity, loss >= minVerificationLoss && capacity >= (1-loss)*minVerificationLoad*limit && capacityFraction*capacity < limit
}
