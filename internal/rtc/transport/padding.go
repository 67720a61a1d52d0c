package transport

import (
	"time"

	"github.com/pion/stun/v4"
)

const (
	// PaddingPayloadBytes is the payload of an RTP packet that is as large as a padding datagram.
	PaddingPayloadBytes = 1000

	// paddingAttribute is not registered, and a receiver may ignore it.
	paddingAttribute stun.AttrType = 0xFEC1
	// stunOverheadBytes are the header, the attribute's header and the fingerprint.
	stunOverheadBytes = 20 + 4 + 8
)

// paddingDatagram is a STUN binding indication, which every ICE agent discards (RFC 8445, section 11). Unlike RTP
// padding it takes no sequence number from a stream, and needs no encryption.
var paddingDatagram = stun.MustBuild(
	stun.NewType(stun.MethodBinding, stun.ClassIndication), stun.TransactionID,
	stun.RawAttribute{Type: paddingAttribute, Value: make([]byte, PaddingPayloadBytes+rtpHeaderBytes+sequenceExtensionBytes+authTagBytes-stunOverheadBytes)},
	stun.Fingerprint,
).Raw

// AppendPadding appends a datagram that is sent at now only to load the path.
func (s *Session) AppendPadding(now time.Time, buffer []byte) []byte {
	s.Estimator.RecordUnnumberedSend(now, len(paddingDatagram))
	return append(buffer, paddingDatagram...)
}
