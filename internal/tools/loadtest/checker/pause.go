package checker

import (
	"slices"
	"time"
)

// On a lossless link, only a lack of CPU time justifies a pause. A stream may be paused there for
// basePauseAllowance, in which a node recovers from shedding all video, plus maxPausedPercent of its time.
const (
	basePauseAllowance = 20 * time.Second
	maxPausedPercent   = 10
)

// findPauses returns the periods for which an owner had announced to c that it withholds the track.
func (c *client) findPauses(trackID string) (pauses intervalSet) {
	isPaused := false
	for _, record := range c.pauseRecords {
		paused := record.Received.Paused
		if isPaused == (paused != nil && slices.Contains(paused.TrackIDs, trackID)) {
			continue
		}
		if isPaused = !isPaused; isPaused {
			pauses = append(pauses, interval{record.Time, never})
		} else {
			pauses[len(pauses)-1].end = record.Time
		}
	}
	return mergeIntervals(pauses...)
}

// checkPauseDuration limits the pauses within reachable, which is when s was subscribed without an outage.
func (r *room) checkPauseDuration(s *stream, reachable intervalSet) {
	paused, total := reachable.intersect(s.pauses...).sumDurations(), reachable.sumDurations()
	if c := s.subscriber; !c.Lossy && paused > basePauseAllowance+total*maxPausedPercent/100 {
		r.reportViolation(checkPackets, c, evidence{s.getLastRun(), c.pauseRecords[len(c.pauseRecords)-1]},
			"track %s from %s was paused for %v of %v on a lossless link", s.track.id, s.track.publisher.Identity, paused, total)
	}
}

// isQuietPauseExcused reports whether a link that is still lossy left s no time to deliver in the quiet period.
func (r *room) isQuietPauseExcused(s *stream) bool {
	c := s.subscriber
	_, wasDue := r.quiet.subtract(s.pauses).findLasting(observationMargin + c.RTT + s.track.publisher.RTT)
	return c.Lossy && !c.LosslessWhenQuiet && s.pauses.overlaps(r.quiet) && !wasDue
}
