package transport

import (
	"encoding/binary"
	"time"
)

const (
	// originalSequenceBytes precede the original payload in an RTX packet (RFC 4588, section 4).
	originalSequenceBytes = 2
	// maxRTXLead is how far an RTX packet may be ahead of its stream's newest packet. A sender also uses RTX as padding,
	// so one can replace a lost packet before any gap is visible. A larger lead is the misread number of an old packet.
	maxRTXLead = 128
	// maxContinuedRTXLead applies after a takeover, whose NACK is answered before any original packet arrives.
	maxContinuedRTXLead = 4096
)

// ReceiveRTX takes a packet that ReceiveUnboundRTP has accepted into plaintext, and whose SSRC retransmits inbound.
// It converts plaintext to the original packet, and then has the result of ReceiveRTP.
//
// The original's index must pass inbound's replay window. One index with two payloads would reuse a nonce on every
// downlink.
func (s *Session) ReceiveRTX(now time.Time, inbound *Inbound, plaintext *Plaintext) error {
	stream, packet := inbound.Stream(), &plaintext.RTP
	switch {
	case !removePadding(packet):
		return ErrMalformed
	case len(packet.Payload) == 0:
		return ErrOnlyPadding
	case packet.PayloadType != stream.RTXPayloadType || len(packet.Payload) < originalSequenceBytes:
		return ErrMalformed
	}
	packet.SSRC, packet.PayloadType = stream.SSRC, stream.PayloadType
	packet.SequenceNumber, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[originalSequenceBytes:]
	// Only an original packet authenticates its rollover counter, so none of a stream's first may be a retransmission.
	index := inbound.window.EstimateIndex(packet.SequenceNumber)
	maxLead := uint64(maxRTXLead)
	if inbound.isContinued {
		maxLead = maxContinuedRTXLead
	}
	if inbound.NextIndex() == 0 || inbound.IgnoresOutage() || index >= inbound.NextIndex()+maxLead || !inbound.window.Accept(index) {
		return ErrReplayed
	}
	if err := plaintext.readPacket(stream, index); err != nil {
		return err
	}
	plaintext.IsNewest = false
	inbound.Receive(now, plaintext.Packet)
	return nil
}

// isRetransmissionSafe reports whether the other end answers a NACK for inbound without reusing an AES-GCM nonce.
//
// Without RTX, a browser gives the repeated packet a new transport-wide number and encrypts it under the old index.
// Two headers under one nonce reveal the authentication key (RFC 7714, section 8.4).
func (s *Session) isRetransmissionSafe(inbound *Inbound) bool {
	stream := inbound.Stream()
	return stream.RTXPayloadType != 0 || stream.Extensions.TransportSequence == 0 || s.RepeatsDatagrams || s.HasKeys() && !s.keys.usesGCM
}
