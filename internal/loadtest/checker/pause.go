package checker

import "slices"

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
