package protocol

// Standby names the node at which the client keeps an idle connection and transport, so that a move of
// the room needs no handshake.
type Standby struct {
	URL string `json:"url"`
	// Ticket admits this session there, under the sender's epoch.
	Ticket string `json:"ticket"`
	// Urgent tells that the room is about to move. The client connects at once, even if it keeps no
	// standby otherwise, and reports success in Ping.StandbyURL.
	Urgent bool `json:"urgent,omitzero"`
}

// StandbyRequest opens a standby connection. The offer of its Hello only establishes ICE and DTLS. A
// resume on that connection starts SDP anew, with the same ICE credentials and the same generation.
type StandbyRequest struct {
	Room   string `json:"room"`
	Ticket string `json:"ticket"`
}

// HandoverPhase is the progress of a planned move to the node that reports it. Until HandoverNone, the
// previous owner still forwards and the client keeps receiving on its previous transport.
type HandoverPhase string

// Handover phases, in order.
const (
	// HandoverPrepare has the client negotiate its new transport while it sends on the previous one.
	HandoverPrepare HandoverPhase = "prepare"
	// HandoverSwitch has it send on the new transport: audio at once, video from a keyframe.
	HandoverSwitch HandoverPhase = "switch"
	HandoverNone   HandoverPhase = ""
)
