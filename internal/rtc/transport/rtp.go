package transport

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	// MaxPayloadBytes is the largest RTP payload that fits in a datagram.
	MaxPayloadBytes = udp.MaxDatagramBytes - rtpHeaderBytes - sequenceExtensionBytes - authTagBytes

	versionBits  = 0x80
	extensionBit = 0x10
	markerBit    = 0x80
	// sequenceExtensionBytes is a one-byte-header extension block with a transport-wide sequence number.
	sequenceExtensionBytes = 8

	// maxRolloverSearch is how many rollovers an Inbound can miss and still resynchronize.
	maxRolloverSearch = 8
)

// Plaintext is a reusable buffer for one decrypted RTP packet.
type Plaintext struct {
	// RTP and Packet are two views of the packet. The header extensions refer to the datagram.
	RTP    rtp.Packet
	Packet rtpstream.Packet
	// IsNewest is true if no packet of the stream with a higher index has arrived.
	IsNewest bool
	// FollowsAdvance is true for a stream's first packet under a rollover counter that another node has advanced.
	FollowsAdvance bool
	buffer         [udp.MaxDatagramBytes]byte
}

// EncryptRTP builds an SRTP packet that is sent at now in buffer, which needs a capacity of
// udp.MaxDatagramBytes. packet must be the output of sender, and its payload must not exceed MaxPayloadBytes.
// One index always yields the same bytes, or nil once it is too old for that.
func (s *Session) EncryptRTP(now time.Time, buffer []byte, sender *rtpstream.Sender, packet rtpstream.Packet) []byte {
	if packet.Index < sender.Rollover.FirstIndex {
		return nil
	}
	stream := sender.Stream()
	buffer = append(buffer[:0], versionBits, stream.PayloadType)
	if packet.Marker {
		buffer[1] |= markerBit
	}
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(packet.Index))
	buffer = binary.BigEndian.AppendUint32(buffer, packet.Timestamp)
	buffer = binary.BigEndian.AppendUint32(buffer, stream.SSRC)
	// A copy has no transport-wide number, because an estimate from audio alone would limit the link after an activation.
	if id := stream.Extensions.TransportSequence; id != 0 && !packet.ID.IsCopy() {
		number, found := s.assignTransportNumber(now, &sender.TransportNumbers, packet)
		if !found {
			return nil
		}
		buffer = appendExtension(buffer, id, byte(number>>8), byte(number))
	} else {
		s.Estimator.RecordUnnumberedSend(now, rtpHeaderBytes+len(packet.Payload)+authTagBytes)
	}
	if packet.ID.IsValid() && s.UsesPacketIDs {
		buffer = appendPacketID(buffer, packet.ID)
	}
	buffer = finishExtensions(appendDisplay(buffer, packet.Display, stream.Extensions))
	if packet.Shift != (codec.FrameNumbers{}) {
		// Other subscribers share the payload, so its copy is rewritten and then encrypted in place.
		packet.Payload = append(buffer, packet.Payload...)[len(buffer):]
		stream.Codec.ShiftNumbers(packet.Payload, packet.Shift)
	}
	return s.keys.localRTP.sealRTP(buffer, packet.Payload, stream.SSRC, packet.Index+sender.Rollover.Offset)
}

func (s *Session) assignTransportNumber(now time.Time, history *rtpstream.NumberHistory, packet rtpstream.Packet) (number uint16, found bool) {
	index, datagramBytes := packet.Index, rtpHeaderBytes+sequenceExtensionBytes+len(packet.Payload)+authTagBytes
	if history.IsNew(index) {
		number = s.Estimator.RecordSend(now, datagramBytes)
		history.AddNumber(now, index, number)
		return number, true
	}
	number, isShared, found := history.FindNumber(index)
	if found {
		s.Estimator.RecordUnnumberedSend(now, datagramBytes)
	}
	if found && !isShared && !packet.IsSpeculative {
		s.Estimator.RecordRetransmission(number)
	}
	return number, found
}

// ReceiveRTP decrypts an SRTP datagram that has inbound's SSRC and arrived at now into plaintext, and
// records it in inbound. It accepts each packet index at most once, and does not modify datagram.
func (s *Session) ReceiveRTP(now time.Time, datagram []byte, inbound *Inbound, plaintext *Plaintext) error {
	stream, packet := inbound.Stream(), &plaintext.RTP
	headerBytes, err := packet.Header.Unmarshal(datagram)
	if err != nil {
		return ErrMalformed
	}
	index := inbound.window.EstimateIndex(packet.SequenceNumber)
	if plaintext.FollowsAdvance = false; !s.decryptPayload(datagram, headerBytes, index, plaintext) {
		if index, err = s.searchRollover(datagram, headerBytes, index, inbound, plaintext); err != nil {
			return err
		}
	}
	if !inbound.window.Accept(index) {
		// A needless retransmission may have a new transport-wide number, which the path has not lost.
		if number, found := readTransportNumber(&packet.Header, stream.Extensions.TransportSequence); found {
			s.arrivals.RecordRepeatedArrival(now, number)
		}
		return ErrReplayed
	}
	inbound.failureCount, plaintext.IsNewest = 0, index+1 == inbound.window.NextIndex()
	if inbound.isContinued && plaintext.IsNewest {
		inbound.finishContinuation()
	}
	isValid, isNew := removePadding(packet), true
	if s.FollowsAdvances && isValid {
		index, isNew = inbound.acceptNumber(index)
	}
	s.recordArrival(now, &packet.Header, stream.Extensions.TransportSequence)
	if !isValid {
		return ErrMalformed
	} else if !isNew {
		return ErrReplayed
	}
	if err := plaintext.readPacket(stream, index); err != nil {
		return err
	}
	if s.UsesPacketIDs && !stream.IsVideo() {
		plaintext.Packet.ID = ReadPacketID(packet)
	}
	if s.UsesParity && stream.IsVideo() {
		inbound.retainDatagram(now, plaintext.Packet, datagram)
	}
	inbound.Receive(now, plaintext.Packet)
	return nil
}

// searchRollover decrypts a datagram whose estimated index is too low, and returns its index.
func (s *Session) searchRollover(datagram []byte, headerBytes int, estimate uint64, inbound *Inbound, plaintext *Plaintext) (index uint64, err error) {
	for count := uint64(1); s.FollowsAdvances && count <= maxAdvanceCount; count++ {
		if index = estimate + count*rtpstream.SequenceNumberCount; s.decryptPayload(datagram, headerBytes, index, plaintext) {
			plaintext.FollowsAdvance = true
			inbound.ExpectOutage()
			return index, nil
		}
	}
	// The estimate is also too low after 32,768 missed packets. Each failure tries one higher rollover counter.
	index = estimate + (1+inbound.failureCount%maxRolloverSearch)*rtpstream.SequenceNumberCount
	if inbound.failureCount++; !s.decryptPayload(datagram, headerBytes, index, plaintext) {
		return 0, ErrUnauthenticated
	}
	return index, nil
}

// readPacket derives Packet from RTP, which has no padding.
func (p *Plaintext) readPacket(stream table.Stream, index uint64) error {
	if p.RTP.PayloadType != stream.PayloadType || len(p.RTP.Payload) > MaxPayloadBytes {
		return ErrMalformed
	}
	p.Packet = rtpstream.ParsePacket(stream.Codec, index, &p.RTP)
	if stream.IsVideo() {
		p.Packet.Display = readDisplay(&p.RTP, stream.Extensions)
	}
	return nil
}

// ReceiveUnboundRTP takes an SRTP datagram whose SSRC is not that of an open stream, such as RTX or a track that is
// negotiated but not yet saved. If it is authentic and no replay, plaintext.RTP has it, and transport-wide feedback
// reports its arrival, because the path did not lose it.
func (s *Session) ReceiveUnboundRTP(now time.Time, datagram []byte, plaintext *Plaintext) (isAccepted bool) {
	header := &plaintext.RTP.Header
	headerBytes, err := header.Unmarshal(datagram)
	if err != nil {
		return false
	}
	var newWindow rtpstream.ReplayWindow
	window := cmp.Or(s.closedInbound.findWindow(header.SSRC), s.unopenedInbound.findWindow(header.SSRC), &newWindow)
	index := window.EstimateIndex(header.SequenceNumber)
	if !s.decryptPayload(datagram, headerBytes, index, plaintext) || !window.Accept(index) {
		return false
	}
	if window == &newWindow {
		s.unopenedInbound.addWindow(header.SSRC, newWindow, maxClosedInboundCount)
	}
	s.recordArrival(now, header, s.arrivalExtensionID)
	return true
}

func (s *Session) recordArrival(now time.Time, header *rtp.Header, extensionID uint8) {
	if number, found := readTransportNumber(header, extensionID); found {
		s.arrivals.RecordArrival(now, number)
		s.arrivalSSRC = header.SSRC
	}
}

func readTransportNumber(header *rtp.Header, extensionID uint8) (number uint16, found bool) {
	if value := header.GetExtension(extensionID); len(value) == 2 {
		return binary.BigEndian.Uint16(value), true
	}
	return 0, false
}

// AuthenticateHeader reports whether datagram is an authentic SRTP packet from before its stream's second rollover.
// If so, plaintext.RTP has its header. No stream records the packet.
func (s *Session) AuthenticateHeader(datagram []byte, plaintext *Plaintext) bool {
	headerBytes, err := plaintext.RTP.Header.Unmarshal(datagram)
	index := uint64(plaintext.RTP.SequenceNumber)
	return err == nil && (s.decryptPayload(datagram, headerBytes, index, plaintext) ||
		s.decryptPayload(datagram, headerBytes, index+rtpstream.SequenceNumberCount, plaintext))
}

func (s *Session) decryptPayload(datagram []byte, headerBytes int, index uint64, plaintext *Plaintext) (isAuthentic bool) {
	if !s.HasKeys() {
		return false
	}
	payload, err := s.keys.remoteRTP.openRTP(plaintext.buffer[:0], datagram, headerBytes, plaintext.RTP.SSRC, index)
	plaintext.RTP.Payload = payload
	return err == nil
}

func removePadding(packet *rtp.Packet) (isValid bool) {
	if !packet.Padding {
		return true
	}
	length := len(packet.Payload)
	if length == 0 || int(packet.Payload[length-1]) > length {
		return false
	}
	packet.Padding, packet.Payload = false, packet.Payload[:length-int(packet.Payload[length-1])]
	return true
}
