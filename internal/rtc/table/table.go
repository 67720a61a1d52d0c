// Package table defines the forwarding table: the complete, immutable description of one room's
// media that its owner hands to the forwarding engine. It is pure, so that the pure
// packages can build it.
package table

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

// ActivityInterval is the shortest time between two reports of the engine that a transport has received a packet.
const ActivityInterval = 500 * time.Millisecond

// Table lists the transports of one room. A transport that the next table omits is closed.
type Table struct {
	Transports []Transport
	// Activation is zero while the room's publishers send to another node. The engine announces each
	// other value on every transport. While it is zero, the engine still forwards and repairs what arrives, but
	// sends nothing for an idle stream.
	Activation Activation
	// NeedsLoudness asks the engine to report how loud each speaker is.
	NeedsLoudness bool
	// Sequence is the room's last event that the table reflects. ChangedAt is at least the last one that has changed a
	// track, a mute, a grant or a subscription.
	Sequence, ChangedAt uint64
}

// Activation orders the nodes that have asked a room's publishers to send to them: by Epoch, then by Number.
type Activation struct {
	Epoch  int64
	Number uint64
}

// Transport is one client's ICE, DTLS and SRTP association and its negotiated streams.
type Transport struct {
	// ID is unique within the room. The ICE credentials under one ID change on an ICE restart,
	// which keeps DTLS and SRTP.
	ID uint64
	// LocalUfrag is random, and therefore unique on the node.
	LocalUfrag    string
	LocalPassword string
	// PreviousCredentials are the local ones that ICE restarts have replaced. Checks may still use them.
	PreviousCredentials []Credentials
	// RemotePassword is used only with ControlsICE.
	RemoteUfrag, RemotePassword string
	// RemoteFingerprint has the form of the SDP attribute: "sha-256 AB:CD:...".
	RemoteFingerprint string
	// Resumed tells that the client had its first downlinks at the room's previous owner and has
	// received nothing here. They may therefore start from a keyframe that has already arrived.
	Resumed bool
	// UsesAudioCopies tells that the client cannot mark or merge copies of audio, as a browser cannot. Its audio is a
	// copy while the table has no Activation, and it receives copies only while the owner is late.
	UsesAudioCopies bool

	// Uplinks are the streams from the client. One whose track is not committed is muted.
	Uplinks []Uplink
	// Downlinks are the streams to the client whose subscriptions are committed. A downlink's track
	// may have no uplink yet, and its uplink may move to another transport and SSRC.
	Downlinks   []Stream
	Preferences Preferences
	// InheritedLimit replaces the limit on the downlinks whenever it changes.
	InheritedLimit InheritedLimit
	Move
}

// Credentials are one side's ICE ufrag and password.
type Credentials struct {
	Ufrag, Password string
}

// ListCredentials yields the local credentials that authenticate a check, the current ones first.
func (t *Transport) ListCredentials(yield func(Credentials) bool) {
	if !yield(Credentials{Ufrag: t.LocalUfrag, Password: t.LocalPassword}) {
		return
	}
	for _, credentials := range t.PreviousCredentials {
		if !yield(credentials) {
			return
		}
	}
}

// InheritedLimit is the limit on a client's link, in bits per second, that the owner of Epoch had at its handover.
// The zero value is none.
type InheritedLimit struct {
	Epoch   int64
	Bitrate float64
}

// Stream is the RTP stream of one track, or of one of its spatial layers, on one transport.
type Stream struct {
	TrackID string
	Codec   codec.Codec
	// Layer counts from the smallest of LayerCount spatial layers. Both are 0 unless the track is simulcast.
	Layer, LayerCount uint8
	// SSRC is 0 in an uplink that has a Label.
	SSRC uint32
	// RTXSSRC carries the retransmissions (RFC 4588), unless RTXPayloadType is 0. It is 0 in an uplink that has a Label.
	RTXSSRC                     uint32
	PayloadType, RTXPayloadType uint8
	Extensions                  Extensions
}

// IsVideo reports whether s has a video codec.
func (s Stream) IsVideo() bool { return s.Codec.IsVideo() }

// Extensions holds the ids of the negotiated RTP header extensions, from 1 to 14, or 0 for an absent one.
type Extensions struct {
	TransportSequence, AudioLevel uint8
	// Orientation and ColorSpace are used only by video.
	Orientation, ColorSpace uint8
	// MID, RID and RepairedRID are used only by uplinks with a Label.
	MID, RID, RepairedRID uint8
}

// Uplink is a stream from a publisher. Nothing is forwarded from a muted one.
type Uplink struct {
	Stream
	Label Label
	Muted bool
	// Screen gives a video stream priority over cameras on a congested downlink. Audio with it never counts as speech.
	Screen bool
}
