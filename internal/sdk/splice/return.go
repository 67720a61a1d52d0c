package splice

import (
	"github.com/pion/rtp"
)

// ExpectReturn tells s that the node of ownerTransportID plans a move. If that node has not become the current source
// yet, the room can return to the current one before its first packet arrives.
func (s *Splicer) ExpectReturn(ownerTransportID uint64) {
	s.expectsReturn = s.expectsReturn || len(s.sources) > 0 && !s.isCurrentTransport(ownerTransportID)
}

// OpenGap reports whether packet appears to be the first one after that return: it continues the current source's
// sequence numbers, but skips frames. The caller must then hold it. It is true once after ExpectReturn.
func (s *Splicer) OpenGap(transportID uint64, packet *rtp.Packet) bool {
	if !s.expectsReturn || s.findSourceIndex(transportID, packet.SSRC) != len(s.sources)-1 {
		return false
	}
	current := s.getCurrentSource()
	step := int32(packet.Timestamp + current.timestampOffset - s.timestamp)
	if packet.SequenceNumber != uint16(current.highestIndex+1) || float64(step) <= maxStepRatio*float64(s.timestampStep) || !s.canStartSource(packet) {
		return false
	}
	s.expectsReturn, s.gapTicks = false, step
	return true
}

// FollowsHeldPackets reports whether the held packets, which end with lastHeld, must be rewritten before packet, which
// is from another transport. That is so if the room has left their node, or if packet does not lie in their open gap.
func (s *Splicer) FollowsHeldPackets(packet *rtp.Packet, lastHeld *rtp.Header) bool {
	if s.gapTicks > 0 {
		return !s.isInGap(packet.Timestamp)
	}
	step := float64(int32(packet.Timestamp - lastHeld.Timestamp))
	return step > 0 && step <= maxLateness.Seconds()*s.clockRate && s.canStartSource(packet)
}

func (s *Splicer) canStartSource(packet *rtp.Packet) bool {
	return s.frameSource == nil || s.codec.ParsePayload(packet.Payload).StartsKeyframe()
}

// isInGap takes the timestamp of an incoming packet. One of another RTP clock is almost never in the gap.
func (s *Splicer) isInGap(timestamp uint32) bool {
	step := int32(timestamp + s.getCurrentSource().timestampOffset - s.timestamp)
	return step > 0 && step < s.gapTicks
}

func (s *Splicer) isCurrentTransport(transportID uint64) bool {
	return s.getCurrentSource().transportID == transportID
}
