// Package transport implements the protocols of one WebRTC transport for both the server and the
// client: ICE connectivity checks, the DTLS 1.2 handshake, and SRTP with AES-GCM. Callers own the
// sockets. Types are not safe for concurrent use unless they say so.
package transport

import (
	"encoding/binary"
	"errors"

	"github.com/wovenleaf/rsfu/internal/rtc/parity"
)

// The reasons for rejecting an incoming datagram.
var (
	ErrMalformed       = errors.New("malformed packet")
	ErrUnauthenticated = errors.New("packet failed authentication")
	ErrReplayed        = errors.New("packet index was already received")
	ErrOnlyPadding     = errors.New("packet has only padding")
	ErrRateLimited     = errors.New("feedback exceeds its rate limit")
)

// Protocol identifies what a datagram carries.
type Protocol int

// The protocols that share a transport's socket.
const (
	Unknown Protocol = iota
	STUN
	DTLS
	SRTP
	SRTCP
	Parity
)

const (
	rtpHeaderBytes  = 12
	authTagBytes    = 16
	srtcpIndexBytes = 4

	rtpSSRCOffset  = 8
	rtcpSSRCOffset = 4
)

// Classify identifies datagram by the byte ranges of RFC 7983 and RFC 5761. An SRTP or SRTCP datagram
// that is too short for its header and authentication tag is Unknown.
func Classify(datagram []byte) Protocol {
	switch {
	case len(datagram) == 0:
		return Unknown
	case datagram[0] <= 3:
		return STUN
	case parity.IsParity(datagram):
		return Parity
	case datagram[0] >= 20 && datagram[0] <= 63:
		return DTLS
	case datagram[0] < 128 || datagram[0] > 191 || len(datagram) < rtpHeaderBytes+hmacTagBytes:
		return Unknown
	case datagram[1] >= 192 && datagram[1] <= 223:
		return SRTCP
	default:
		return SRTP
	}
}

// ReadSSRC returns the sender's SSRC from a datagram that Classify reports as SRTP, SRTCP or Parity.
func ReadSSRC(datagram []byte) uint32 {
	if Classify(datagram) == SRTCP {
		return binary.BigEndian.Uint32(datagram[rtcpSSRCOffset:])
	}
	return binary.BigEndian.Uint32(datagram[rtpSSRCOffset:])
}
