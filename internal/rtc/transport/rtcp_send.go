package transport

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/pion/rtcp"
)

var errIndexExhausted = errors.New("the SRTCP index is exhausted")

// DatagramWriter takes outgoing datagrams.
type DatagramWriter interface {
	// Reserve returns an empty buffer with a capacity of udp.MaxDatagramBytes for the next datagram.
	Reserve() []byte
	// WriteDatagram does not retain datagram.
	WriteDatagram(datagram []byte)
}

// IsTransportFeedbackDue reports whether SendRTCP has something to send even without packets.
func (s *Session) IsTransportFeedbackDue() bool { return s.arrivals.IsFeedbackDue() }

// SendRTCP packs the transport-wide feedback that is due, and then packets in order, into SRTCP datagrams.
func (s *Session) SendRTCP(packets []rtcp.Packet, writer DatagramWriter) error {
	for len(packets) > 0 || s.IsTransportFeedbackDue() {
		if s.rtcpIndex+1 >= fenceIndex {
			return errIndexExhausted
		}
		// A compound packet must start with a report. An empty one also gives all datagrams one SSRC.
		compound := appendEmptyReport(writer.Reserve(), s.feedbackSSRC)
		if s.IsTransportFeedbackDue() {
			compound = s.arrivals.AppendFeedback(compound, s.feedbackSSRC, s.arrivalSSRC)
		}
		for len(packets) > 0 && (len(compound) == rtcpClearBytes || len(compound)+packets[0].MarshalSize() <= maxCompoundBytes) {
			data, err := packets[0].Marshal()
			if err != nil {
				return fmt.Errorf("marshal RTCP: %w", err)
			}
			compound, packets = append(compound, data...), packets[1:]
		}
		writer.WriteDatagram(s.encryptRTCP(compound))
	}
	return nil
}

func appendEmptyReport(buffer []byte, senderSSRC uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, versionBits, byte(rtcp.TypeReceiverReport), 0, 1), senderSSRC)
}

// encryptRTCP encrypts compound in place.
func (s *Session) encryptRTCP(compound []byte) []byte {
	s.rtcpIndex++
	return s.keys.localRTCP.sealRTCP(compound, s.feedbackSSRC, s.rtcpIndex)
}
