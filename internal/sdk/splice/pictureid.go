package splice

import (
	"time"

	"github.com/pion/rtp"
)

const (
	// maxSkippedFrames is how many picture ids a replaced source may still deliver.
	maxSkippedFrames = 32
	pictureIDMask    = 0x7fff
	// minFrameTicks is the frame interval at 125 frames a second. Every video codec has 90,000 ticks a second.
	minFrameTicks = 90_000 / 125
)

// RewritePacket is RewriteHeader, and also continues the picture id and TL0 index in a video payload. Each node
// closes the gaps of its own pauses, so two sources can number one frame differently.
func (s *Splicer) RewritePacket(now time.Time, transportID uint64, packet *rtp.Packet) bool {
	ssrc, previousTimestamp := packet.SSRC, s.timestamp
	frame := s.codec.ParsePayload(packet.Payload)
	isFrameData := s.codec.IsVideo() && frame.HasData()
	if isFrameData && packet.SequenceNumber > maxInitialLoss && s.findSourceIndex(transportID, ssrc) < 0 && !s.canStartSource(packet) {
		// A node starts video on a keyframe, so this source's start is lost. One unused number shows that.
		s.addSource(now, transportID, &packet.Header).highestIndex--
	}
	if !s.RewriteHeader(now, transportID, &packet.Header) {
		return false
	}
	if !isFrameData {
		return true
	}
	source := s.sources[s.findSourceIndex(transportID, ssrc)]
	if source == s.getCurrentSource() && packet.SequenceNumber == uint16(s.highestIndex) {
		if previous := s.frameSource; previous != nil && previous != source {
			source.shift = frame.ComputeShiftAfter(s.frameNumbers)
			skippedCount := (previous.shift.PictureID - source.shift.PictureID) & pictureIDMask
			// The next frame of the base layer has the next TL0 index, even if the sources agree only on the picture ids.
			isNextBaseFrame := skippedCount == 0 && frame.TemporalLayer == 0
			if !isNextBaseFrame && skippedCount <= maxSkippedFrames && canSpanFrames(packet.Timestamp-previousTimestamp, skippedCount) {
				source.shift = previous.shift
			}
		}
		s.frameSource, s.frameNumbers = source, frame.AddShift(source.shift)
	}
	s.codec.ShiftNumbers(packet.Payload, source.shift)
	return true
}

// canSpanFrames tells skipped frames from a difference in the nodes' numbering, which takes no time.
func canSpanFrames(ticks uint32, frameCount uint16) bool {
	return ticks >= minFrameTicks*uint32(frameCount)
}
