package history

import "time"

const (
	// A stream is delayed once the packets of minDelayedDuration have each taken minExcessDelay longer than its
	// fastest one. Both are below what makes a node shed video or limit a link.
	minExcessDelay     = 20 * time.Millisecond
	minDelayedDuration = 100 * time.Millisecond
	// DelayRecordInterval is the least time between two records of KindDelayed of one client.
	DelayRecordInterval = time.Second
)

// delayDetector finds the periods in which a stream's packets wait in a queue.
type delayDetector struct {
	hasPacket bool
	minDelay  time.Duration
	// firstDelayedSent is the send time of the first of the consecutive delayed packets, or 0.
	firstDelayedSent Time
}

// addPacket reports whether the stream is delayed.
func (d *delayDetector) addPacket(sent, arrival Time) (isDelayed bool) {
	delay := arrival - sent
	if !d.hasPacket || delay < d.minDelay {
		d.hasPacket, d.minDelay = true, delay
	}
	if delay < d.minDelay+minExcessDelay {
		d.firstDelayedSent = 0
		return false
	}
	if d.firstDelayedSent == 0 {
		d.firstDelayedSent = sent
	}
	return sent-d.firstDelayedSent >= minDelayedDuration
}

// recordDelay requires s.mutex.
func (s *streamSet) recordDelay(client *Client, trackID string, stream *stream, sent, arrival Time) {
	if stream.delay.addPacket(sent, arrival) && arrival >= s.nextDelayRecordAt {
		s.nextDelayRecordAt = arrival + DelayRecordInterval
		client.record(Record{Kind: KindDelayed, TrackID: trackID})
	}
}
