package transport

import (
	"bytes"
	"slices"
	"time"

	"github.com/pion/rtcp"

	"github.com/wovenleaf/rsfu/internal/rtc/congestion"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// maxCompoundBytes keeps an SRTCP datagram below the smallest usual path MTU.
	maxCompoundBytes = 1160
	// maxReportsPerPacket is the limit of the 5-bit count in an RTCP header.
	maxReportsPerPacket = 31
	// rtcpClearBytes is the header and the sender SSRC, which are not encrypted.
	rtcpClearBytes = 8
	// srtcpEncryptionFlag shares a word with the SRTCP index.
	srtcpEncryptionFlag = 1 << 31
	// An entry of a NACK has nackEntryBytes and names up to packetsPerNACKEntry.
	nackEntryBytes, packetsPerNACKEntry = 4, 17
)

// Feedback is the content of an SRTCP packet, without the message types that rsfu ignores.
type Feedback struct {
	// IsNewest is true if the sender SSRC has sent packets before, all with lower indexes.
	IsNewest bool
	// KeyframeSSRCs are the streams named by a picture loss indication or a full intra request.
	KeyframeSSRCs    []uint32
	SenderReports    []*rtcp.SenderReport
	ReceptionReports []rtcp.ReceptionReport
	// MaxBitrate is that of a REMB message in bits per second, or 0.
	MaxBitrate float64
	// Activation is the one that the server announces, or zero.
	Activation table.Activation
	// Silence is how long the client has received no audio from the active replica, or 0.
	Silence time.Duration
	// RefusesCopies tells that the server has no capacity for copies of audio.
	RefusesCopies bool
	// TransportFeedback is the last transport-wide feedback message, or nil. It refers to the Plaintext's buffer.
	TransportFeedback []byte
	nacks             []*rtcp.TransportLayerNack
	// extendedReports refer to that buffer too. They are parsed only by ListEchoes.
	extendedReports [][]byte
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

// ReceiveRTCP decrypts an SRTCP datagram into the buffer of plaintext and parses it. It does not modify datagram.
func (s *Session) ReceiveRTCP(now time.Time, datagram []byte, plaintext *Plaintext) (Feedback, error) {
	if !s.HasKeys() {
		return Feedback{}, ErrUnauthenticated
	}
	ssrc := ReadSSRC(datagram)
	decrypted, index, err := s.keys.remoteRTCP.openRTCP(plaintext.buffer[:0], datagram, ssrc)
	if err != nil {
		return Feedback{}, ErrUnauthenticated
	}
	window := s.remoteRTCP.findWindow(ssrc)
	isKnownSender := window != nil
	if !isKnownSender {
		window = s.remoteRTCP.addWindow(ssrc, rtpstream.ReplayWindow{}, maxRTCPSenderCount)
	}
	if !window.Accept(index) {
		return Feedback{}, ErrReplayed
	}
	feedback, err := s.parseCompound(now, decrypted)
	feedback.IsNewest = isKnownSender && index+1 == window.NextIndex()
	return feedback, err
}

func (s *Session) parseCompound(now time.Time, compound []byte) (feedback Feedback, err error) {
	for len(compound) > 0 {
		var header rtcp.Header
		if header.Unmarshal(compound) != nil || 4*(int(header.Length)+1) > len(compound) {
			return Feedback{}, ErrMalformed
		}
		data := compound[:4*(int(header.Length)+1)]
		if err := s.parseMessage(now, header, data, &feedback); err != nil {
			return Feedback{}, err
		}
		compound = compound[len(data):]
	}
	return feedback, nil
}

// parseMessage passes transport-wide feedback to the Estimator itself, because pion/rtcp would allocate
// for every packet that it covers.
func (s *Session) parseMessage(now time.Time, header rtcp.Header, data []byte, feedback *Feedback) error {
	packet, packetCount := newEmptyPacket(header, data), 0
	if _, isNACK := packet.(*rtcp.TransportLayerNack); isNACK {
		packetCount = len(data) / nackEntryBytes * packetsPerNACKEntry
	} else if congestion.IsFeedback(data) {
		packetCount = congestion.CountStatuses(data)
	}
	switch activation, isActivation := parseActivation(header, data); {
	case !s.feedbackBudget.AllowMessage(now, len(data), packetCount):
		return ErrRateLimited
	case congestion.IsFeedback(data):
		s.Estimator.ReceiveFeedback(now, data)
		feedback.TransportFeedback = data
	case isActivation:
		feedback.Activation = activation
	case header.Type == rtcp.TypeApplicationDefined:
		feedback.Silence = max(feedback.Silence, parseSilenceReport(header, data))
		feedback.RefusesCopies = feedback.RefusesCopies || isCopyRefusal(header, data)
	case header.Type == rtcp.TypeExtendedReport:
		feedback.extendedReports = append(feedback.extendedReports, data)
	case packet != nil && packet.Unmarshal(data) != nil:
		return ErrMalformed
	default:
		feedback.addPacket(packet)
	}
	return nil
}

// newEmptyPacket returns nil for a message type that is not part of Feedback.
func newEmptyPacket(header rtcp.Header, data []byte) rtcp.Packet {
	switch {
	case header.Type == rtcp.TypeSenderReport:
		return &rtcp.SenderReport{}
	case header.Type == rtcp.TypeReceiverReport && header.Count > 0:
		return &rtcp.ReceiverReport{}
	case header.Type == rtcp.TypeTransportSpecificFeedback && header.Count == rtcp.FormatTLN:
		return &rtcp.TransportLayerNack{}
	case header.Type == rtcp.TypePayloadSpecificFeedback && header.Count == rtcp.FormatPLI:
		return &rtcp.PictureLossIndication{}
	case header.Type == rtcp.TypePayloadSpecificFeedback && header.Count == rtcp.FormatFIR:
		return &rtcp.FullIntraRequest{}
	case header.Type == rtcp.TypePayloadSpecificFeedback && header.Count == rtcp.FormatREMB && bytes.Contains(data, []byte("REMB")):
		return &rtcp.ReceiverEstimatedMaximumBitrate{}
	default:
		return nil
	}
}

func (f *Feedback) addPacket(packet rtcp.Packet) {
	switch packet := packet.(type) {
	case *rtcp.TransportLayerNack:
		f.nacks = append(f.nacks, packet)
	case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
		f.KeyframeSSRCs = append(f.KeyframeSSRCs, packet.DestinationSSRC()...)
	case *rtcp.ReceiverEstimatedMaximumBitrate:
		f.MaxBitrate = float64(packet.Bitrate)
	case *rtcp.SenderReport:
		f.SenderReports = append(f.SenderReports, packet)
		f.ReceptionReports = append(f.ReceptionReports, packet.Reports...)
	case *rtcp.ReceiverReport:
		f.ReceptionReports = append(f.ReceptionReports, packet.Reports...)
	}
}

// AppendFeedback appends the NACK and the keyframe request that are due for inbound, if any. It omits a NACK
// that could make the other end reuse a nonce.
func (s *Session) AppendFeedback(packets []rtcp.Packet, now time.Time, inbound *Inbound) []rtcp.Packet {
	inbound.OmitsNACKs = !s.isRetransmissionSafe(inbound)
	return inbound.AppendFeedback(packets, now, s.RoundTripTime, s.feedbackSSRC)
}

// AppendReceiverReports appends the RTCP packets that carry reports.
func (s *Session) AppendReceiverReports(packets []rtcp.Packet, reports []rtcp.ReceptionReport) []rtcp.Packet {
	for chunk := range slices.Chunk(reports, maxReportsPerPacket) {
		packets = append(packets, &rtcp.ReceiverReport{SSRC: s.feedbackSSRC, Reports: chunk})
	}
	return packets
}
