package transport

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/stun/v4"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

const (
	// packetIDAttribute is empty and not registered. In a check, and in the response to such a check, it tells
	// that the sender understands the packet id extension.
	packetIDAttribute stun.AttrType = 0xFEC1

	// packetIDExtension is the id of the RTP header extension with a rtpstream.PacketID. It is not negotiated in SDP,
	// so a client that sends packetIDAttribute must leave it free.
	packetIDExtension = 14
	packetIDBytes     = 4
	// MaxIdentifiedPayloadBytes replaces MaxPayloadBytes for a packet that has a rtpstream.PacketID.
	MaxIdentifiedPayloadBytes = MaxPayloadBytes - packetIDBytes

	// A silence report is an application-defined RTCP packet with activationName and this subtype. Its data are
	// the duration of the silence, in milliseconds and 32 bits.
	silenceReportSubtype = 1
	silenceReportBytes   = 4
)

// ServerUsesPacketIDs reports whether the response that ReceiveResponse has just accepted allows Session.UsesPacketIDs.
func (c *Checker) ServerUsesPacketIDs() bool { return c.message.Contains(packetIDAttribute) }

// packetIDEcho adds packetIDAttribute to the response if it is true.
type packetIDEcho bool

func (e packetIDEcho) AddTo(response *stun.Message) error {
	if e {
		response.Add(packetIDAttribute, nil)
	}
	return nil
}

// appendPacketID is appendExtension for id.
func appendPacketID(header []byte, id rtpstream.PacketID) []byte {
	var value [packetIDBytes]byte
	binary.BigEndian.PutUint32(value[:], uint32(id))
	return appendExtension(header, packetIDExtension, value[:]...)
}

// ReadPacketID returns the identity of an audio packet of a Session that UsesPacketIDs, or 0 if it has no valid one.
func ReadPacketID(packet *rtp.Packet) rtpstream.PacketID {
	if data := packet.GetExtension(packetIDExtension); len(data) == packetIDBytes && len(packet.Payload) <= MaxIdentifiedPayloadBytes {
		if id := rtpstream.PacketID(binary.BigEndian.Uint32(data)); id.IsValid() {
			return id
		}
	}
	return 0
}

// BuildSilenceReport returns the packet from which the other end gets Feedback.Silence.
func (s *Session) BuildSilenceReport(silence time.Duration) rtcp.Packet {
	data := binary.BigEndian.AppendUint32(make([]byte, 0, silenceReportBytes), uint32(silence.Milliseconds()))
	return &rtcp.ApplicationDefined{SubType: silenceReportSubtype, SSRC: s.feedbackSSRC, Name: activationName, Data: data}
}

// parseSilenceReport returns 0 unless message, which is one RTCP packet, is a silence report.
func parseSilenceReport(header rtcp.Header, message []byte) time.Duration {
	const dataOffset = applicationNameOffset + len(activationName)
	if header.Type != rtcp.TypeApplicationDefined || header.Count != silenceReportSubtype || len(message) < dataOffset+silenceReportBytes ||
		string(message[applicationNameOffset:dataOffset]) != activationName {
		return 0
	}
	return time.Duration(binary.BigEndian.Uint32(message[dataOffset:])) * time.Millisecond
}
