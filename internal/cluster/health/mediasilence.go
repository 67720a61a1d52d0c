package health

import "time"

const (
	// minMediaSilence is most of one Interval, so that one step without a datagram reaches it.
	minMediaSilence = Interval * 3 / 4
	// A port that has read minMediaRate datagrams a second, over the last mediaRateWindow or so, expects 15 in minMediaSilence.
	// The silence of a slower one may be chance.
	minMediaRate    = 1000
	mediaRateWindow = 200 * time.Millisecond
)

// MediaSilenceDetector notices that the busy media port of this node has stopped reading, as when the node is cut off
// from its clients. Its heartbeats continue in that case. The zero value is ready to use.
type MediaSilenceDetector struct {
	// count was first seen at readAt. recentCount is the number of datagrams before that time, which decays with mediaRateWindow.
	count       uint64
	readAt      time.Duration
	recentCount float64
}

// Step takes the number of datagrams that the port has read until now, and returns the value for Heartbeat.IsMediaSilent.
// A silence ends after monitorDuration, because the node may simply have lost its last room.
func (d *MediaSilenceDetector) Step(now time.Duration, count uint64) (isSilent bool) {
	elapsed := now - d.readAt
	if count == d.count {
		return elapsed >= minMediaSilence && elapsed < monitorDuration && d.recentCount >= minMediaRate*mediaRateWindow.Seconds()
	}
	d.recentCount = d.recentCount*max(1-elapsed.Seconds()/mediaRateWindow.Seconds(), 0) + float64(count-d.count)
	d.count, d.readAt = count, now
	return false
}
