package congestion

import "time"

// backlogPeriod is longer than a receiver takes to read what arrived during a stall, and shorter than
// minProbeTimeout.
const backlogPeriod = time.Second

// backlogDetector finds a queue so long that all feedback covers packets that have left the sendHistory,
// and so never reaches the detector.
type backlogDetector struct {
	startedAt     time.Time
	receivedCount int
}

// addFeedback takes such a message. Once per backlogPeriod of them it returns the path's packet rate.
func (d *backlogDetector) addFeedback(now time.Time, receivedCount int) (packetsPerSecond float64, isCongested bool) {
	elapsed := now.Sub(d.startedAt)
	if d.receivedCount += receivedCount; elapsed < backlogPeriod {
		return 0, false
	}
	packetsPerSecond, *d = float64(d.receivedCount)/elapsed.Seconds(), backlogDetector{startedAt: now}
	return packetsPerSecond, packetsPerSecond > 0 && elapsed < 2*backlogPeriod
}
