package transport

import "github.com/pion/rtcp"

// A copy refusal is an application-defined RTCP packet with activationName and this subtype, and without data.
const copyRefusalSubtype = 2

// BuildCopyRefusal returns the packet from which the other end gets Feedback.RefusesCopies.
func (s *Session) BuildCopyRefusal() rtcp.Packet {
	return &rtcp.ApplicationDefined{SubType: copyRefusalSubtype, SSRC: s.feedbackSSRC, Name: activationName}
}

// isCopyRefusal takes one application-defined RTCP packet.
func isCopyRefusal(header rtcp.Header, message []byte) bool {
	const endOffset = applicationNameOffset + len(activationName)
	return header.Count == copyRefusalSubtype && len(message) >= endOffset && string(message[applicationNameOffset:endOffset]) == activationName
}
