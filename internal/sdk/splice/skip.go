package splice

import (
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// OmitSkippedNumbers precedes RewritePacket. A node skips thousands of sequence numbers on a moving transport if another
// replica may have used them. A gap that is too long for any repair therefore gets no numbers in the output, and neither does
// a packet from before it. Video keeps a gap of one number unless packet starts a keyframe.
func (s *Splicer) OmitSkippedNumbers(transportID uint64, packet *rtp.Packet) {
	sourceIndex := s.findSourceIndex(transportID, packet.SSRC)
	if sourceIndex < 0 {
		return
	}
	found := s.sources[sourceIndex]
	index := found.extendSequenceNumber(packet.SequenceNumber)
	if index-found.highestIndex-1 <= rtpstream.MaxOutageCount {
		return
	}
	if s.codec.IsVideo() && !s.canStartSource(packet) {
		index--
	}
	found.firstIndex, found.highestIndex = index, index-1
}
