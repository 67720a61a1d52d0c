package transport

import (
	"encoding/binary"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// An activation is an application-defined RTCP packet (RFC 3550, section 6.7) with this name and subtype 0. Its
// data are the epoch and the number, in 64 bits each. A receiver that does not know the name ignores it.
const (
	activationName  = "RSFU"
	activationBytes = 16
	// applicationNameOffset follows the header and the SSRC.
	applicationNameOffset = rtcpClearBytes
)

// BuildActivation returns the packet from which the other end gets Feedback.Activation.
func (s *Session) BuildActivation(activation table.Activation) rtcp.Packet {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, activationBytes), uint64(activation.Epoch))
	return &rtcp.ApplicationDefined{SSRC: s.feedbackSSRC, Name: activationName, Data: binary.BigEndian.AppendUint64(data, activation.Number)}
}

// parseActivation reports whether message, which is one RTCP packet, is an activation.
func parseActivation(header rtcp.Header, message []byte) (activation table.Activation, found bool) {
	const dataOffset = applicationNameOffset + len(activationName)
	if header.Type != rtcp.TypeApplicationDefined || header.Count != 0 || len(message) < dataOffset+activationBytes ||
		string(message[applicationNameOffset:dataOffset]) != activationName {
		return table.Activation{}, false
	}
	data := message[dataOffset:]
	return table.Activation{Epoch: int64(binary.BigEndian.Uint64(data)), Number: binary.BigEndian.Uint64(data[8:])}, true
}
