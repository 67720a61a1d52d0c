package transport

import (
	"time"

	"github.com/pion/stun/v4"
)

const (
	// PaddingPayloadBytes is the payload of an RTP packet that is as large as a padding datagram.
	PaddingPayloadBytes = 1000
	// SmallPaddingPayloadBytes is the same for a padding datagram of the size of audio.
	SmallPaddingPayloadBytes = 80

	// paddingAttribute is not registered, and a receiver may ignore it.
	paddingAttribute stun.AttrType = 0xFEC1
	// stunOverheadBytes are the header, the attribute's header and the fingerprint.
	stunOverheadBytes = 20 + 4 + 8
)

var paddingDatagram, smallPaddingDatagram = buildPadding(PaddingPayloadBytes), buildPadding(SmallPaddingPayloadBytes)

// buildPadding returns a STUN binding indication, which every ICE agent discards (RFC 8445, section 11). Unlike RTP
// padding it takes no sequence number from a stream, and needs no encryption.
func buildPadding(payloadBytes int) []byte {
	return stun.MustBuild(
		stun.NewType(stun.MethodBinding, stun.ClassIndication), stun.TransactionID,
		stun.RawAttribute{Type: paddingAttribute, Value: make([]byte, payloadBytes+rtpHeaderBytes+sequenceExtensionBytes+authTagBytes-stunOverheadBytes)},
		stun.Fingerprint,
	).Raw
}

// AppendPadding appends a datagram that is sent at now only to load the path.
func (s *Session) AppendPadding(now time.Time, buffer []byte) []byte {
	s.Estimator.RecordUnnumberedSend(now, len(paddingDatagram))
	return append(buffer, paddingDatagram...)
}

// AppendSmallPadding is AppendPadding with SmallPaddingPayloadBytes.
func (s *Session) AppendSmallPadding(now time.Time, buffer []byte) []byte {
	s.Estimator.RecordUnnumberedSend(now, len(smallPaddingDatagram))
	return append(buffer, smallPaddingDatagram...)
}
