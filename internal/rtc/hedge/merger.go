package hedge

import (
	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// maxVisibleGap is the largest gap in the numbers that the output shows. A receiver takes a larger one for a restart
// (RFC 3550, appendix A.1).
const maxVisibleGap = 3000

// Merger turns the identified packets of one track, from any number of links, into one RTP stream. That stream has the
// publisher's order and timestamps, so a packet that arrives late through another node fills its gap. The zero value
// has seen no packet.
type Merger struct {
	// window has the indexes, which are the numbers extended beyond 30 bits.
	window rtpstream.ReplayWindow
	// sequenceOffset converts the indexes from firstIndex on to sequence numbers.
	firstIndex     uint64
	sequenceOffset uint16
	ssrc           uint32
}

// MergePacket rewrites the SSRC and the sequence number in the header of the packet id. It returns false for a packet that has
// arrived before, or is too old to tell. followsPause tells that a gap before the packet is no loss, and must not be shown.
func (m *Merger) MergePacket(id rtpstream.PacketID, header *rtp.Header, followsPause bool) (isNew bool) {
	nextIndex := m.window.NextIndex()
	index := m.extendNumber(id.GetNumber())
	if index < m.firstIndex || !m.window.Accept(index) {
		return false
	}
	switch {
	case nextIndex == 0:
		m.ssrc, m.sequenceOffset = header.SSRC, header.SequenceNumber-uint16(index)
		if followsPause {
			m.firstIndex = index
		}
	case index > nextIndex && (followsPause || index-nextIndex > maxVisibleGap):
		m.firstIndex, m.sequenceOffset = index, m.sequenceOffset-uint16(index-nextIndex)
	}
	header.SSRC, header.SequenceNumber = m.ssrc, uint16(index)+m.sequenceOffset
	return true
}

// ListNeedlessPackets returns a mask whose bit n is set if MergePacket would refuse the packet that precedes id by n.
func (m *Merger) ListNeedlessPackets(id rtpstream.PacketID) (mask uint64) {
	window, lastIndex := m.window, m.extendNumber(id.GetNumber())
	for distance := range uint64(64) {
		if index := lastIndex - distance; index < m.firstIndex || !window.Accept(index) {
			mask |= 1 << distance
		}
	}
	return mask
}

// extendNumber returns the index with this number that is nearest to the next one. No index is below half the modulus.
func (m *Merger) extendNumber(number uint32) uint64 {
	const modulus = rtpstream.PacketNumberCount
	nextIndex := m.window.NextIndex()
	if nextIndex == 0 {
		return modulus + uint64(number)
	}
	lowestIndex := nextIndex - modulus/2
	return lowestIndex + (uint64(number)-lowestIndex)%modulus
}
