package splice

import (
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// maxSkippedFrames is how many picture ids a replaced source may still deliver.
	maxSkippedFrames = 32
	pictureIDMask    = 0x7fff
)

// RewritePacket is RewriteHeader, and also continues the picture id and TL0 index in a VP8 payload. Each node
// closes the gaps of its own pauses, so two sources can number one frame differently.
func (s *Splicer) RewritePacket(now time.Time, transportID uint64, packet *rtp.Packet) bool {
	ssrc := packet.SSRC
	if !s.RewriteHeader(now, transportID, &packet.Header) {
		return false
	}
	descriptor, isFrameData := rtpstream.ParseVP8Descriptor(packet.Payload)
	if s.clockRate != videoClockRate || !isFrameData {
		return true
	}
	source := s.sources[s.findSourceIndex(transportID, ssrc)]
	if source == s.getCurrentSource() && packet.SequenceNumber == uint16(s.highestIndex) {
		if previous := s.frameSource; previous != nil && previous != source {
			source.shift = descriptor.ComputeShiftAfter(s.frameNumbers)
			if (previous.shift.PictureID-source.shift.PictureID)&pictureIDMask <= maxSkippedFrames {
				source.shift = previous.shift
			}
		}
		s.frameSource, s.frameNumbers = source, descriptor.AddShift(source.shift)
	}
	source.shift.ApplyShift(packet.Payload)
	return true
}
