package rtpstream

import "time"

const (
	// TailProbeDelay plus the round trip follows a stream's last packet before that is repeated. It exceeds the
	// interval of transport-wide feedback.
	TailProbeDelay = 150 * time.Millisecond
	// maxTailProbeCount bounds the copies of one packet. Each doubles the delay.
	maxTailProbeCount = 6
	// TailRepairTime is how long after a video's last packet that may be repeated. It exceeds the outage after which
	// a node requests a keyframe.
	TailRepairTime = 15 * time.Second
)

// TailProbe times the repetitions of the last packet of a stream that has become silent. A receiver notices a loss
// only from a later packet. The zero value is ready to use.
type TailProbe struct {
	index  uint64
	sentAt time.Time
	count  int
}

// RecordSend takes the last packet's index, and when it was sent. An earlier time than before is ignored.
func (p *TailProbe) RecordSend(index uint64, sentAt time.Time) {
	if index != p.index {
		*p = TailProbe{index: index}
	}
	if sentAt.After(p.sentAt) {
		p.sentAt = sentAt
	}
}

// PollProbe reports whether the packet must be repeated now.
func (p *TailProbe) PollProbe(now time.Time, roundTripTime time.Duration) bool {
	if p.count == maxTailProbeCount || now.Sub(p.sentAt) < (roundTripTime+TailProbeDelay)<<p.count {
		return false
	}
	p.count, p.sentAt = p.count+1, now
	return true
}

// GetLastPacket returns the highest output index and when Rewrite produced it, if the segment has not ended.
func (s *Sender) GetLastPacket() (index uint64, rewrittenAt time.Time, found bool) {
	return max(s.nextIndex, 1) - 1, s.sentAt, s.hasSegment
}

// EndsWithKeyframe reports whether the newest packet belongs to a keyframe.
func (r *Receiver) EndsWithKeyframe() bool { return r.isInKeyframe }

// GetSilence returns the time since the newest packet arrived.
func (r *Receiver) GetSilence(now time.Time) time.Duration { return now.Sub(r.arrivedAt) }
