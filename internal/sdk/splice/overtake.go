package splice

import (
	"math"
	"time"

	"github.com/pion/rtp"
)

const (
	// silentFrameCount is the number of frame intervals without a frame after which a video source appears to have ended.
	silentFrameCount = 3
	// maxStepRatio is how many times the last timestamp step a packet may advance without appearing to skip another.
	maxStepRatio = 1.5
)

// MayOvertake reports whether packet would make its transport the current source, although the current one
// appears not to have delivered everything that precedes packet. For the current source, it reports whether a gap is open.
func (s *Splicer) MayOvertake(now time.Time, transportID uint64, packet *rtp.Packet) bool {
	if len(s.sources) == 0 || s.isCurrentTransport(transportID) {
		return s.gapTicks > 0
	}
	// A new source inherits the offsets of the current one.
	next := s.getCurrentSource()
	if index := s.findSourceIndex(transportID, packet.SSRC); index >= 0 {
		if next = s.sources[index]; next.isLate(now, &packet.Header) || s.isSuperseded(now, next, packet) {
			return false
		}
	}
	step := float64(int32(packet.Timestamp + next.timestampOffset - s.timestamp))
	isDistant := math.Abs(step) > maxLateness.Seconds()*s.clockRate
	if s.frameSource != nil && (isDistant || next.timestampOffset != s.getCurrentSource().timestampOffset) {
		// The sources have different RTP clocks, as a browser's links do, so step does not order their frames.
		return s.IsInFrame() || !s.isSilent(now)
	}
	if step <= 0 || isDistant {
		return false
	}
	if s.IsInFrame() {
		return true
	}
	skipsTime := step > maxStepRatio*float64(s.timestampStep)
	if frame := s.codec.ParsePayload(packet.Payload); frame.HasNumbers && s.frameSource != nil {
		pictureStep := (frame.AddShift(next.shift).PictureID - s.frameNumbers.PictureID) & pictureIDMask
		if pictureStep > 0 && pictureStep <= maxSkippedFrames && canSpanFrames(uint32(step), pictureStep) {
			// Two nodes can number frames differently, so consecutive ids do not outweigh a source that still delivers.
			return pictureStep > 1 || skipsTime && !s.isSilent(now)
		}
	}
	return skipsTime
}

// isSilent reports whether the current source has begun no frame for silentFrameCount intervals or maxDelayDifference.
func (s *Splicer) isSilent(now time.Time) bool {
	return now.Sub(s.arrivedAt).Seconds() >= min(silentFrameCount*float64(s.timestampStep)/s.clockRate, maxDelayDifference.Seconds())
}

// DropIfSuperseded reports whether packet continues a replaced source beyond its end, as while a publisher moves
// its layers one at a time. It then leaves no gap in the numbers.
func (s *Splicer) DropIfSuperseded(now time.Time, transportID uint64, packet *rtp.Packet) bool {
	index := s.findSourceIndex(transportID, packet.SSRC)
	if index < 0 || index == len(s.sources)-1 || !s.isSuperseded(now, s.sources[index], packet) {
		return false
	}
	s.sources[index].skipPacket(&packet.Header)
	return true
}

// isSuperseded relies on a video returning to a node with a keyframe. After a short gap, that can still be
// retransmitted. A long gap gets no numbers.
func (s *Splicer) isSuperseded(now time.Time, replaced *source, packet *rtp.Packet) bool {
	gap := replaced.extendSequenceNumber(packet.SequenceNumber) - replaced.highestIndex - 1
	return s.frameSource != nil && (gap == 0 || gap > maxInitialLoss) && !replaced.isLate(now, &packet.Header) && !s.codec.ParsePayload(packet.Payload).StartsKeyframe()
}
