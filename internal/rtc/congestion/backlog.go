package congestion

import "time"

// backlogPeriod is longer than a receiver takes to read what arrived during a stall, and shorter than
// minProbeTimeout.
const backlogPeriod = time.Second

// catchUpGain is the ratio of reported to sent packets from which a backlog ends soon enough without a lower limit.
const catchUpGain = 1.5

// backlogDetector finds a queue so long that all feedback covers packets that have left the sendHistory,
// and so never reaches the detector.
type backlogDetector struct {
	startedAt time.Time
	// startIndex is the nextIndex of the call at startedAt.
	startIndex    uint64
	receivedCount int
}

// addFeedback takes such a message, and sendHistory.nextIndex. Once per backlogPeriod of them it returns the path's packet rate.
func (d *backlogDetector) addFeedback(now time.Time, receivedCount int, nextIndex uint64) (packetsPerSecond float64, isCongested bool) {
	elapsed := now.Sub(d.startedAt)
	if d.receivedCount += receivedCount; elapsed < backlogPeriod {
		return 0, false
	}
	isCatchingUp := float64(d.receivedCount) >= catchUpGain*float64(nextIndex-d.startIndex)
	packetsPerSecond, *d = float64(d.receivedCount)/elapsed.Seconds(), backlogDetector{startedAt: now, startIndex: nextIndex}
	return packetsPerSecond, packetsPerSecond > 0 && elapsed < 2*backlogPeriod && !isCatchingUp
}
