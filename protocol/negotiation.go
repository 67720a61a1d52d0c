package protocol

// Negotiation carries SDP for the connection's transport, in either direction. At least one field
// is set. The receiver processes Reply before Offer.
type Negotiation struct {
	Reply *OfferReply `json:"reply,omitzero"`
	Offer *Offer      `json:"offer,omitzero"`
	// NeedsRestart asks a node that controls ICE for an offer with new ICE credentials. See CapabilityNomination.
	NeedsRestart bool `json:"needs_restart,omitzero"`
	// Started comes from a node whose offer is outstanding. Its next offer names the same tracks, so a client may ignore it.
	Started []StartedStream `json:"started,omitempty"`
}

// StartedStream names the track of a spare stream: a section on which the node's offers have had an SSRC, but no track.
type StartedStream struct {
	Mid     string `json:"mid"`
	SSRC    uint32 `json:"ssrc"`
	TrackID string `json:"track_id"`
}

// Offer is an SDP offer.
type Offer struct {
	// ID counts the sender's offers on one transport, from 1.
	ID  uint64 `json:"id"`
	SDP string `json:"sdp"`
	// Tracks maps the mid of each section on which the offerer sends to its track id.
	Tracks map[string]string `json:"tracks,omitempty"`
}

// OfferOutcome tells how an offer ended.
type OfferOutcome string

// Offer outcomes.
const (
	OfferAnswered OfferOutcome = "answered"
	// OfferCollided ends a client offer that crossed a server offer. The client rolls it back and
	// carries its intent in a later offer.
	OfferCollided OfferOutcome = "collided"
	OfferRejected OfferOutcome = "rejected"
	// OfferSuperseded ends an offer whose transport was replaced. It is never sent: the Welcome
	// that names another transport implies it.
	OfferSuperseded OfferOutcome = "superseded"
)

// OfferReply is the outcome of one offer. A repeated offer id gets the same reply.
type OfferReply struct {
	OfferID uint64       `json:"offer_id"`
	Outcome OfferOutcome `json:"outcome"`
	// SDP is the answer, for OfferAnswered.
	SDP string `json:"sdp,omitempty"`
	// TrackIDs and Reason describe an OfferRejected: the offerer must stop offering these tracks.
	TrackIDs []string `json:"track_ids,omitempty"`
	Reason   string   `json:"reason,omitempty"`
}
