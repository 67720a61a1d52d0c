package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtpstream"
)

const (
	// maxCompoundBytes keeps an SRTCP datagram below the smallest usual path MTU.
	maxCompoundBytes = 1160
	// maxReportsPerPacket is the limit of the 5-bit count in an RTCP header.
	maxReportsPerPacket = 31
	// srtcpEncryptionFlag shares a word with the SRTCP index.
	srtcpEncryptionFlag = 1 << 31
)

// Feedback is the content of an SRTCP packet, without the message types that rsfu ignores.
type Feedback struct {
	// IsNewest is true if the sender SSRC has sent packets before, all with lower indexes.
	IsNewest bool
	// KeyframeSSRCs are the streams named by a picture loss indication or a full intra request.
	KeyframeSSRCs    []uint32
	SenderReports    []*rtcp.SenderReport
	ReceptionReports []rtcp.ReceptionReport
	nacks            []*rtcp.TransportLayerNack
}

// LostPackets is an iterator over the packets that NACKs request.
func (f Feedback) LostPackets(yield func(ssrc uint32, sequenceNumber uint16) bool) {
	for _, nack := range f.nacks {
		for _, pair := range nack.Nacks {
			for sequenceNumber := range pair.Range {
				if !yield(nack.MediaSSRC, sequenceNumber) {
					return
				}
			}
		}
	}
}

// ReceiveRTCP decrypts and parses an SRTCP datagram without modifying it.
func (s *Session) ReceiveRTCP(datagram []byte) (Feedback, error) {
	decrypted, err := s.keys.remote.DecryptRTCP(nil, datagram, nil)
	if err != nil {
		return Feedback{}, ErrUnauthenticated
	}
	ssrc := ReadSSRC(datagram)
	index := uint64(binary.BigEndian.Uint32(datagram[len(datagram)-srtcpIndexBytes:]) &^ srtcpEncryptionFlag)
	window := s.remoteRTCP.findWindow(ssrc)
	isKnownSender := window != nil
	if !isKnownSender {
		window = s.remoteRTCP.addWindow(ssrc, rtpstream.ReplayWindow{})
		// The peer chooses its RTCP sender SSRCs and never closes them, so each counts as stale at once.
		s.keys.remote.releaseSSRC()
	}
	if !window.Accept(index) {
		return Feedback{}, ErrReplayed
	}
	feedback, err := parseFeedback(decrypted)
	feedback.IsNewest = isKnownSender && index+1 == window.NextIndex()
	return feedback, err
}

func parseFeedback(compound []byte) (Feedback, error) {
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		return Feedback{}, ErrMalformed
	}
	var feedback Feedback
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			feedback.nacks = append(feedback.nacks, packet)
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			feedback.KeyframeSSRCs = append(feedback.KeyframeSSRCs, packet.DestinationSSRC()...)
		case *rtcp.SenderReport:
			feedback.SenderReports = append(feedback.SenderReports, packet)
			feedback.ReceptionReports = append(feedback.ReceptionReports, packet.Reports...)
		case *rtcp.ReceiverReport:
			feedback.ReceptionReports = append(feedback.ReceptionReports, packet.Reports...)
		}
	}
	return feedback, nil
}

// AppendFeedback appends the NACK and the keyframe request that are due for inbound, if any.
func (s *Session) AppendFeedback(packets []rtcp.Packet, now time.Time, inbound *Inbound) []rtcp.Packet {
	return inbound.AppendFeedback(packets, now, s.RoundTripTime, s.feedbackSSRC)
}

// AppendReceiverReports appends the RTCP packets that carry reports.
func (s *Session) AppendReceiverReports(packets []rtcp.Packet, reports []rtcp.ReceptionReport) []rtcp.Packet {
	for chunk := range slices.Chunk(reports, maxReportsPerPacket) {
		packets = append(packets, &rtcp.ReceiverReport{SSRC: s.feedbackSSRC, Reports: chunk})
	}
	return packets
}

// SendRTCP packs packets, in order, into SRTCP datagrams and calls send for each.
func (s *Session) SendRTCP(packets []rtcp.Packet, send func(datagram []byte)) error {
	for len(packets) > 0 {
		// A compound packet must start with a report. An empty one also gives all datagrams one SSRC.
		compound := []rtcp.Packet{&rtcp.ReceiverReport{SSRC: s.feedbackSSRC}, packets[0]}
		byteCount := compound[0].MarshalSize() + compound[1].MarshalSize()
		for packets = packets[1:]; len(packets) > 0 && byteCount+packets[0].MarshalSize() <= maxCompoundBytes; packets = packets[1:] {
			byteCount += packets[0].MarshalSize()
			compound = append(compound, packets[0])
		}
		datagram, err := s.encryptRTCP(compound)
		if err != nil {
			return err
		}
		send(datagram)
	}
	return nil
}

func (s *Session) encryptRTCP(compound []rtcp.Packet) ([]byte, error) {
	plaintext, err := rtcp.Marshal(compound)
	if err != nil {
		return nil, fmt.Errorf("marshal RTCP: %w", err)
	}
	s.keys.local.SetIndex(s.feedbackSSRC, s.rtcpIndex)
	datagram, err := s.keys.local.EncryptRTCP(nil, plaintext, nil)
	if err != nil {
		return nil, fmt.Errorf("encrypt RTCP after index %d: %w", s.rtcpIndex, err)
	}
	s.rtcpIndex++
	return datagram, nil
}
