// Package sdp reads and writes the subset of SDP that a bundled transport needs.
// Streams are identified by SSRC, except for a browser's simulcast layers.
// The package is pure.
package sdp

import (
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// maxSections limits the sections of a parsed description. A section keeps its kind, so a full
// room can need one audio and one video section per track. The rest is for rejected sections.
const maxSections = 2*protocol.MaxRoomTracks + 400

// ProtocolSRTP is the transport protocol of an audio or video section in a JSEP offer.
const ProtocolSRTP = "UDP/TLS/RTP/SAVPF"

// Description is an offer or an answer.
type Description struct {
	// SessionID and Version are the fields of the origin line.
	SessionID, Version uint64
	// BundleTag is the mid of the section that carries the transport of all sections that are not
	// rejected. If there are none it is empty, and Parse leaves Endpoint and Setup zero.
	BundleTag string
	Endpoint  Endpoint
	Setup     Setup
	ICELite   bool
	Sections  []Section
}

// Section is one media description.
type Section struct {
	// Mid may be empty in a rejected section.
	Mid      string
	Kind     Kind
	Protocol string
	// SendsUnsupportedCodec is set by Parse on a section that it rejects although the author sends on it.
	SendsUnsupportedCodec bool
	// Rejected means port 0; the fields below are then unused. Parse also sets it on a section that
	// an answer must reject: one outside the BUNDLE group, or without a supported codec.
	Rejected bool
	// Sends and Receives are the direction, as seen by the author of the description.
	Sends, Receives bool
	// Codec has PayloadType. See ParseUpdate for the choice among several.
	Codec       codec.Codec
	PayloadType uint8
	// RTXPayloadType is that of retransmissions, or 0. Marshal does not write RTXSSRCs, because only browsers and
	// other stacks send RTX.
	RTXPayloadType uint8
	RTXSSRCs       RTXSSRCs
	Extensions     table.Extensions
	// SSRC is the author's primary stream, or 0 if it declares none.
	SSRC uint32
	// UpperSSRCs are the layers above SSRC in a SIM group, followed by zeros.
	UpperSSRCs UpperSSRCs
	// RIDs name the layers that the client sends instead, smallest first (RFC 8853). Parse reads those that the author
	// sends, and Marshal writes them as received.
	RIDs RIDList
	// SendsStereo is written as sprop-stereo (RFC 7587, section 6.1). Parse leaves it false.
	SendsStereo bool
	// SyncGroup is written as the msid's stream id and as the CNAME, and TrackID as the msid's track id.
	// Parse leaves both zero, because a browser cannot choose its msid.
	SyncGroup uint32
	TrackID   string
}

// Kind is the media type of a section. A rejected section may have a kind that is not listed here.
type Kind string

// Media types.
const (
	Audio       Kind = "audio"
	Video       Kind = "video"
	Application Kind = "application"
)

// Setup is the DTLS role that a description declares (RFC 8842).
type Setup string

// DTLS roles: the active side is the DTLS client, and actpass lets the answerer choose.
const (
	SetupActive  Setup = "active"
	SetupPassive Setup = "passive"
	SetupActpass Setup = "actpass"
)

// GetKind returns the media type of the sections that carry c.
func GetKind(c codec.Codec) Kind {
	if c.IsVideo() {
		return Video
	}
	return Audio
}

// Direction returns the name of the section's direction attribute.
func (s Section) Direction() string {
	switch {
	case s.Sends && s.Receives:
		return "sendrecv"
	case s.Sends:
		return "sendonly"
	case s.Receives:
		return "recvonly"
	default:
		return "inactive"
	}
}
