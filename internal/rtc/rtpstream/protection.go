package rtpstream

import "time"

const (
	// maxProtectedCount and maxLateCount bound the packets of one frame that are sent with redundancy.
	maxProtectedCount = 255
	maxLateCount      = 4
)

// Protection is a packet's role in a video frame for which the receiver is waiting. Such a frame is sent
// with redundancy, because a NACK would add a round trip to that wait.
type Protection uint8

// A protected frame's packets are its first, the next ones in order, and the late ones that fill a gap of the source.
const (
	Unprotected Protection = iota
	ProtectedFirst
	ProtectedNext
	ProtectedLate
)

// protectedFrame is the last protected frame of a Sender.
type protectedFrame struct {
	timestamp uint32
	// The counts are how many more of its packets may be protected.
	nextCount, lateCount uint8
	// isRequested lasts from ProtectNextKeyframe until that keyframe.
	isRequested bool
}

// MinLongRoundTrip is the round-trip time from which a repair takes longer than a frame interval.
const MinLongRoundTrip = 50 * time.Millisecond

// ProtectOnLongPath makes p, which belongs to a takeover's outage, be sent twice if its repair would take long.
func (p *Packet) ProtectOnLongPath(roundTripTime time.Duration) {
	if roundTripTime >= MinLongRoundTrip && p.Protection == Unprotected {
		p.Protection = ProtectedLate
	}
}

// ProtectNextKeyframe protects the frame that starts at the next random access point. The first frame of a
// segment, and the first after minRestartSilence, are always protected.
func (s *Sender) ProtectNextKeyframe() { s.protected.isRequested = true }

// selectProtection must run before the position advances to packet.
func (s *Sender) selectProtection(now time.Time, packet Packet) Protection {
	f, isLate := &s.protected, packet.Index < s.nextIndex
	startsFrame := packet.Timestamp != s.timestamp
	protection := ProtectedNext
	if !isLate && (f.isRequested && packet.RandomAccess || startsFrame && now.Sub(s.sentAt) >= minRestartSilence) {
		*f, protection = protectedFrame{timestamp: packet.Timestamp, nextCount: maxProtectedCount, lateCount: maxLateCount}, ProtectedFirst
	}
	switch {
	case packet.Timestamp != f.timestamp:
	case isLate && f.lateCount > 0:
		f.lateCount--
		return ProtectedLate
	case !isLate && f.nextCount > 0:
		if f.nextCount--; packet.Marker {
			f.nextCount = 0 // Padding may follow with the same timestamp.
		}
		return protection
	}
	return Unprotected
}

// ClassifyPacket reports whether a video packet that Receive has not seen yet is the first to arrive of a new frame,
// and if so whether a Sender may have protected that frame. A gap may hide the start of a keyframe.
func (r *Receiver) ClassifyPacket(now time.Time, packet Packet) (startsFrame, mayBeProtected bool) {
	if packet.Index < r.nextIndex || r.nextIndex > 0 && packet.Timestamp == r.statistics.lastTimestamp {
		return false, false
	}
	return true, packet.RandomAccess || packet.Index > r.nextIndex || now.Sub(r.arrivedAt) >= minRestartSilence/2
}
