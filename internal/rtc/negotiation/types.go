// Package negotiation is the JSEP offer/answer state machine of one transport, for both the client
// and the server. It is pure: each call returns the message to send.
//
// The caller states its intent, the tracks that it wants to send, and descriptions are derived from
// that. Each side offers only changes to what it sends, and repeats the peer's sections. An offer
// is a separate value until it is answered, so a rollback discards it and keeps the intent.
//
// Messages must arrive in order. Those in flight may be lost when a connection ends; both sides
// then call Resend before anything else on the next connection.
package negotiation

import (
	"math/rand/v2"
	"net/netip"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/protocol"
)

// Role determines the side that yields in a collision, and the ICE and DTLS roles.
type Role int

const (
	// Polite is the client: a full ICE agent and the DTLS client. It rolls back in a collision.
	Polite Role = iota
	// Impolite is the server: ICE-lite and the DTLS server. It refuses a crossing offer.
	Impolite
)

// State is a JSEP signaling state.
type State string

// Signaling states. HaveRemoteOffer occurs only within a call to Receive.
const (
	Stable          State = "stable"
	HaveLocalOffer  State = "have-local-offer"
	HaveRemoteOffer State = "have-remote-offer"
)

// Operation is the cause of a Transition.
type Operation string

// Operations.
const (
	LocalOffer   Operation = "local-offer"
	RemoteOffer  Operation = "remote-offer"
	LocalAnswer  Operation = "local-answer"
	RemoteAnswer Operation = "remote-answer"
	Rollback     Operation = "rollback"
)

// Track is a track to send. ID must satisfy protocol.ValidateTrackID.
type Track struct {
	ID    string
	Codec codec.Codec
	// LayerCount is 0, or 2 to table.MaxLayers for simulcast video.
	LayerCount uint8
	// IsStereo tells the peer that the audio may have two channels.
	IsStereo bool
	// SyncGroup is equal for the tracks that the peer is to play in synchronization. A track whose group
	// changes gets a new SSRC, because Chromium reads the group only when it creates a receive stream.
	SyncGroup uint32
}

// Config describes the local side of a transport.
type Config struct {
	Role Role
	// Fingerprint and Candidates are as in sdp.Endpoint.
	Fingerprint string
	Candidates  []netip.AddrPort
	// SignUfrag, if set, transforms each local ICE ufrag.
	SignUfrag func(ufrag string) string
	// FirstSSRC, if set, makes the local SSRCs consecutive from that one.
	FirstSSRC *uint32
	// ControlsICE makes the server a full ICE agent instead of an ICE-lite one.
	ControlsICE bool
	// Random generates the ICE credentials, the SSRCs and the SDP session id. Outside tests its
	// source must be unpredictable, such as a securely seeded rand.ChaCha8.
	Random *rand.Rand
}

// Transition is one change of the signaling state.
type Transition struct {
	Operation Operation
	From, To  State
	// OfferID is the peer's offer for RemoteOffer and LocalAnswer, and otherwise the local offer.
	OfferID uint64
	// Cause is set for Rollback: protocol.OfferCollided or protocol.OfferRejected.
	Cause protocol.OfferOutcome
}

// Output holds the effects of one call.
type Output struct {
	// Message is to be sent to the peer, unless it is nil. It must not be modified.
	Message *protocol.Negotiation
	// Transitions are in order. A remote offer that is not answered causes none of its own.
	Transitions []Transition
	// RejectedTrackIDs are the tracks of the intent that the peer has just refused, in a reply or
	// in its SDP. They are not offered again while they remain in the intent.
	RejectedTrackIDs []string
	RejectionReason  string
	// StreamsChanged tells that Sending, Receiving, Local or Remote has a new result.
	StreamsChanged bool
}

func (o *Output) addTransition(operation Operation, from, to State, offerID uint64) {
	o.Transitions = append(o.Transitions, Transition{Operation: operation, From: from, To: to, OfferID: offerID})
}

// setMessage sets Message unless both reply and offer are nil.
func (o *Output) setMessage(reply *protocol.OfferReply, offer *protocol.Offer) {
	if reply != nil || offer != nil {
		o.Message = &protocol.Negotiation{Reply: reply, Offer: offer}
	}
}
