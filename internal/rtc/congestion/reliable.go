package congestion

import "time"

// RecordReliablePath tells that the path is TCP, until the next Reset. Audio overtakes video in the sender's queue
// there, so feedback reports packets as lost that are only late. The caller detects that queue and calls RecordCapacity.
// A probe still fails on such a report, which shows that it has caused a queue.
func (e *Estimator) RecordReliablePath() { e.isReliable = true }

// RecordCapacity lowers the limit for a path that has been full, and has carried bitrate.
func (e *Estimator) RecordCapacity(now time.Time, bitrate float64) {
	if e.handleCongestion(now, bitrate, capacityFraction) {
		e.history.discardPackets()
	}
}
