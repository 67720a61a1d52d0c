package transport

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	paddingBit = 0x20
	// advancePayloadType is not negotiated, and advancePadding exceeds the packet's size (RFC 3550, appendix A.1).
	advancePayloadType = 127
	advancePadding     = 255
)

// numbering separates the RTP numbers of an Inbound from its SRTP indexes.
type numbering struct {
	window rtpstream.ReplayWindow
	// rolloverOffset is the difference between the index and the number of the highest packet.
	rolloverOffset uint64
	// awaitsAdvance withholds the previous node's transport-wide numbers from the feedback to the next one.
	awaitsAdvance bool
}

// EncryptAdvance builds in buffer the packet that moves the receiver of ssrc to index, and that its RTP parser discards.
// The result depends only on the keys, ssrc and index.
func (s *Session) EncryptAdvance(buffer []byte, ssrc uint32, index uint64) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer[:0], versionBits|paddingBit, advancePayloadType), uint16(index))
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, 0), ssrc)
	return s.keys.localRTP.sealRTP(buffer, []byte{advancePadding}, ssrc, index)
}

// ExpectAdvances starts the transport-wide feedback again for another node, which continues inbounds.
func (s *Session) ExpectAdvances(inbounds iter.Seq[*Inbound]) {
	s.arrivals = congestion.Recorder{}
	for inbound := range inbounds {
		if inbound.numbering != nil {
			inbound.numbering.awaitsAdvance = true
		}
	}
}

// acceptNumber returns the number of the packet with index. isNew is false if any node has delivered that before.
func (i *Inbound) acceptNumber(index uint64) (number uint64, isNew bool) {
	if i.numbering == nil {
		i.numbering = &numbering{}
	}
	n := i.numbering
	number = n.window.EstimateIndex(uint16(index))
	n.awaitsAdvance = n.awaitsAdvance && index-number == n.rolloverOffset
	if isNew = n.window.Accept(number); isNew && number+1 == n.window.NextIndex() {
		n.rolloverOffset = index - number
	}
	return number, isNew
}

// AppendReport reports the SRTP index of the highest packet, which tells a node whether the receiver has followed its advance.
func (i *Inbound) AppendReport(reports []rtcp.ReceptionReport, now time.Time) []rtcp.ReceptionReport {
	count := len(reports)
	if reports = i.Receiver.AppendReport(reports, now); len(reports) > count && i.numbering != nil {
		reports[count].LastSequenceNumber += uint32(i.numbering.rolloverOffset)
	}
	return reports
}
