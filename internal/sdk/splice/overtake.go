package splice

import (
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// MayOvertake reports whether packet would make its transport the current source, although the current one
// appears not to have delivered everything that precedes packet.
func (s *Splicer) MayOvertake(now time.Time, transportID uint64, packet *rtp.Packet) bool {
	if len(s.sources) == 0 || s.getCurrentSource().transportID == transportID {
		return false
	}
	// A new source inherits the offsets of the current one.
	next := s.getCurrentSource()
	if index := s.findSourceIndex(transportID, packet.SSRC); index >= 0 {
		if next = s.sources[index]; next.isLate(now, &packet.Header) {
			return false
		}
	}
	step := float64(int32(packet.Timestamp + next.timestampOffset - s.timestamp))
	if step <= 0 || step > maxLateness.Seconds()*s.clockRate {
		return false
	}
	if s.IsInFrame() {
		return true
	}
	if descriptor, isFrameData := rtpstream.ParseVP8Descriptor(packet.Payload); isFrameData && s.frameSource != nil {
		pictureStep := (descriptor.AddShift(next.shift).PictureID - s.frameNumbers.PictureID) & pictureIDMask
		if pictureStep > 0 && pictureStep <= maxSkippedFrames {
			return pictureStep > 1
		}
	}
	return step > 1.5*float64(s.timestampStep)
}
