package protocol

// A standby can continue the transport that a client has to the owner, with its keys and its negotiation. The client's
// streams then survive a takeover.

// CapabilityMovingTransport in Hello.Capabilities tells that the client lets a standby continue its transport. In
// Welcome.Capabilities it tells that the node prepares such a client's transport for that.
const CapabilityMovingTransport = "moving_transport"

// CapabilityNomination accompanies CapabilityMovingTransport in the hello of a browser, which cannot choose a path itself.
// The node's descriptions then lack a=ice-lite, it nominates the pair to use, and it makes each transport's first offer
// and its ICE restarts, of which one follows every resume.
const CapabilityNomination = "nomination"

// Continuation is a standby's offer to continue the client's transport to the owner.
type Continuation struct {
	TransportID uint64 `json:"transport_id"`
	// Candidates are the standby's media addresses, as "ip:port". They answer checks with that transport's credentials.
	Candidates []string `json:"candidates"`
	// IsChecked tells a client with CapabilityNomination that it answers the standby's checks.
	IsChecked bool `json:"checked,omitzero"`
}

// TransportVersion identifies the state of a transport's negotiation.
type TransportVersion struct {
	TransportID uint64 `json:"transport_id"`
	// Version is the session version in the origin line of the node's last description, which the client has applied.
	Version uint64 `json:"version"`
}

// Ballot asks the client to choose the replica that gets the rest of a transport's SRTP indexes. The two replicas of a grant
// have numbers that differ only in the lowest bit. A client grants at most one of them, and none of an earlier grant.
// A client with CapabilityNomination gets no Ballot, because it votes by RTCP.
type Ballot struct {
	TransportID uint64 `json:"transport_id"`
	Number      uint32 `json:"number"`
}
