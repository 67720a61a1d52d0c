package transport

import (
	"encoding/binary"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	paddingBit = 0x20
	// advancePayloadType is not negotiated, and advancePadding exceeds the packet's size (RFC 3550, appendix A.1).
	advancePayloadType = 127
	advancePadding     = 255
	// maxAdvanceCount is the most by which a node advances a rollover counter at once: 1 at a takeover, and 2 after a lost standby.
	maxAdvanceCount = 2
	// fenceIndex is the highest SRTCP index.
	fenceIndex = srtcpEncryptionFlag - 1
)

// EncryptAdvance builds in buffer the packet that moves the receiver of ssrc to index, and that its RTP parser discards.
// The result depends only on the keys, ssrc and index.
func (s *Session) EncryptAdvance(buffer []byte, ssrc uint32, index uint64) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer[:0], versionBits|paddingBit, advancePayloadType), uint16(index))
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, 0), ssrc)
	return s.keys.localRTP.sealRTP(buffer, []byte{advancePadding}, ssrc, index)
}

// acceptNumber returns the RTP number of the packet with the SRTP index. isNew is false if any node has delivered that before.
func (i *Inbound) acceptNumber(index uint64) (number uint64, isNew bool) {
	if i.numbers == nil {
		i.numbers = &rtpstream.ReplayWindow{}
	}
	number = i.numbers.EstimateIndex(uint16(index))
	return number, i.numbers.Accept(number)
}

// EncryptFence builds in buffer an empty report from another node's feedbackSSRC with the highest SRTCP index, which no
// node uses otherwise. The receiver's replay window then rejects all of that node's SRTCP. The result depends only on the keys
// and feedbackSSRC.
func (s *Session) EncryptFence(buffer []byte, feedbackSSRC uint32) []byte {
	return s.keys.localRTCP.sealRTCP(appendEmptyReport(buffer[:0], feedbackSSRC), feedbackSSRC, fenceIndex)
}
