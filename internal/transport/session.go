package transport

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/forward/table"
	"github.com/wovenleaf/rsfu/internal/rtpstream"
	"github.com/wovenleaf/rsfu/internal/udp"
)

const (
	// MaxPayloadBytes is the largest RTP payload that fits in a datagram.
	MaxPayloadBytes = udp.MaxDatagramBytes - rtpHeaderBytes - authTagBytes

	// maxRolloverSearch is how many rollovers an Inbound can miss and still resynchronize.
	maxRolloverSearch = 8
	// rememberedSSRCCount bounds a windowHistory.
	rememberedSSRCCount = 64
	// defaultRoundTripTime applies until the first measurement.
	defaultRoundTripTime = 80 * time.Millisecond
)

// Session is the SRTP and SRTCP state of one transport. Streams may be opened and closed at any time.
// Encryption and decryption require HasKeys.
type Session struct {
	// RoundTripTime paces repeated feedback. The caller updates it.
	RoundTripTime time.Duration
	// RetransmissionBudget is shared by the session's senders.
	RetransmissionBudget rtpstream.RetransmissionBudget

	keys          *Keys
	senders       rtpstream.SenderRegistry
	closedInbound windowHistory
	// header is the buffer of EncryptRTP. A local variable would escape to the heap.
	header rtp.Header

	// feedbackSSRC is the sender of all outgoing SRTCP packets, and rtcpIndex is the last one's index.
	feedbackSSRC, rtcpIndex uint32
	remoteRTCP              windowHistory
}

// Inbound is the state of one incoming stream.
type Inbound struct {
	rtpstream.Receiver
	window       rtpstream.ReplayWindow
	failureCount uint64
}

// Plaintext is a reusable buffer for one decrypted RTP packet.
type Plaintext struct {
	// RTP and Packet are two views of the packet.
	RTP    rtp.Packet
	Packet rtpstream.Packet
	// IsNewest is true if no packet of the stream with a higher index has arrived.
	IsNewest bool
	buffer   [udp.MaxDatagramBytes]byte
}

// NewSession returns a Session without keys.
func NewSession() *Session {
	return &Session{RoundTripTime: defaultRoundTripTime, feedbackSSRC: rand.Uint32()}
}

// SetKeys installs the result of the handshake.
func (s *Session) SetKeys(keys *Keys) { s.keys = keys }

// HasKeys reports whether SetKeys was called.
func (s *Session) HasKeys() bool { return s.keys != nil }

// OpenSender starts an outgoing stream, whose SSRC must not be open.
func (s *Session) OpenSender(stream table.Stream) *rtpstream.Sender {
	return s.senders.OpenSender(stream)
}

// CloseSender releases an outgoing stream.
func (s *Session) CloseSender(sender *rtpstream.Sender) {
	s.senders.CloseSender(sender)
	if s.HasKeys() {
		s.keys.local.releaseSSRC()
	}
}

// OpenInbound starts an incoming stream. If its SSRC was closed recently, it keeps its replay window.
func (s *Session) OpenInbound(stream table.Stream) *Inbound {
	inbound := &Inbound{Receiver: rtpstream.NewReceiver(stream)}
	if window := s.closedInbound.findWindow(stream.SSRC); window != nil {
		inbound.window = *window
	}
	return inbound
}

// CloseInbound releases an incoming stream and cancels its feedback.
func (s *Session) CloseInbound(inbound *Inbound) {
	inbound.CancelFeedback()
	if s.HasKeys() {
		s.closedInbound.addWindow(inbound.Stream().SSRC, inbound.window)
		s.keys.remote.releaseSSRC()
	}
}

// EncryptRTP builds an SRTP packet in buffer, which needs a capacity of udp.MaxDatagramBytes. packet
// must be the output of sender, and its payload must not exceed MaxPayloadBytes.
func (s *Session) EncryptRTP(buffer []byte, sender *rtpstream.Sender, packet rtpstream.Packet) ([]byte, error) {
	stream := sender.Stream()
	header := &s.header
	*header = rtp.Header{
		Version: 2, Marker: packet.Marker, PayloadType: stream.PayloadType,
		SequenceNumber: uint16(packet.Index), Timestamp: packet.Timestamp, SSRC: stream.SSRC,
	}
	buffer = buffer[:rtpHeaderBytes+len(packet.Payload)]
	if _, err := header.MarshalTo(buffer); err != nil {
		return nil, fmt.Errorf("marshal RTP header: %w", err)
	}
	copy(buffer[rtpHeaderBytes:], packet.Payload)
	s.keys.local.SetROC(stream.SSRC, uint32(packet.Index/rtpstream.SequenceNumberCount))
	return s.keys.local.EncryptRTP(buffer, buffer, header)
}

// ReceiveRTP decrypts an SRTP datagram that has inbound's SSRC into plaintext, and records it in
// inbound. It accepts each packet index at most once, and does not modify datagram.
func (s *Session) ReceiveRTP(now time.Time, datagram []byte, inbound *Inbound, plaintext *Plaintext) error {
	index := inbound.window.EstimateIndex(binary.BigEndian.Uint16(datagram[rtpSequenceNumberOffset:]))
	decrypted, err := s.decryptRTP(datagram, index, plaintext)
	if err != nil {
		// The estimate is too low after 32,768 missed packets. Each failure tries one higher rollover counter.
		index += (1 + inbound.failureCount%maxRolloverSearch) * rtpstream.SequenceNumberCount
		inbound.failureCount++
		if decrypted, err = s.decryptRTP(datagram, index, plaintext); err != nil {
			return ErrUnauthenticated
		}
	}
	if !inbound.window.Accept(index) {
		return ErrReplayed
	}
	inbound.failureCount = 0
	stream, packet := inbound.Stream(), &plaintext.RTP
	if packet.Unmarshal(decrypted) != nil || packet.PayloadType != stream.PayloadType {
		return ErrMalformed
	}
	plaintext.IsNewest = index+1 == inbound.window.NextIndex()
	plaintext.Packet = rtpstream.Packet{
		Index: index, Timestamp: packet.Timestamp, Marker: packet.Marker, Payload: packet.Payload,
		RandomAccess: !stream.Video || rtpstream.StartsVP8Keyframe(packet.Payload),
	}
	inbound.Receive(now, plaintext.Packet)
	return nil
}

func (s *Session) decryptRTP(datagram []byte, index uint64, plaintext *Plaintext) ([]byte, error) {
	s.keys.remote.SetROC(ReadSSRC(datagram), uint32(index/rtpstream.SequenceNumberCount))
	return s.keys.remote.DecryptRTP(plaintext.buffer[:0], datagram, &plaintext.RTP.Header)
}

// windowHistory holds the replay windows of the most recently added SSRCs.
type windowHistory []windowRecord

type windowRecord struct {
	ssrc   uint32
	window *rtpstream.ReplayWindow
}

// findWindow returns nil for an unknown ssrc.
func (h *windowHistory) findWindow(ssrc uint32) *rtpstream.ReplayWindow {
	for _, record := range slices.Backward(*h) {
		if record.ssrc == ssrc {
			return record.window
		}
	}
	return nil
}

// addWindow stores and returns a copy of window, which supersedes any earlier one of ssrc.
func (h *windowHistory) addWindow(ssrc uint32, window rtpstream.ReplayWindow) *rtpstream.ReplayWindow {
	*h = appendBounded(*h, windowRecord{ssrc, &window}, rememberedSSRCCount)
	return &window
}
