package table

// Move is a transport's part in moves between replicas. The zero value is that of a transport that stays on its replica.
type Move struct {
	// MayMove makes the engine encrypt under index grants, and mirror the transport to the standby.
	MayMove bool
	// FirstSSRC starts the block of SSRCs that belongs to this replica. It is random for a transport that is not inherited.
	FirstSSRC uint32
	// Signaling is the state that the standby's replica needs, or nil during a negotiation. It is opaque to the engine and
	// immutable. It has ICE passwords, and must never be logged or stored.
	Signaling []byte
	// Inherits is the Inheritable.ID of the transport that this entry continues, or 0.
	Inherits uint64
	// IsPassive tells that the other replica still has that transport. The entry has no streams, and the engine only
	// answers its checks.
	IsPassive bool
	// MoveCount is how many replicas have had the transport before this one.
	MoveCount uint32
	// ControlsICE makes the node the controlling ICE agent, which lets it move a browser's transport by a nomination.
	ControlsICE bool
	// RelayTicket is a ufrag that the replica which has the transport has signed. A passive entry with ControlsICE relays
	// there what the browser sends, because a browser may select the standby's pair by itself.
	RelayTicket string
	// Group separates the inherited transports from those that they replace. An uplink reaches only the downlinks of its
	// group, which never changes while the entry has streams.
	Group uint32
	// IsReplaced tells that the client has an inherited transport too. The entry has only audio, and gets no activation.
	IsReplaced bool
	// Vote is the last GrantRequest.Ballot that the client has accepted from this replica, or 0.
	Vote uint32
}

// Inheritable is a transport of the active replica that its standby can continue.
type Inheritable struct {
	// ID is not 0.
	ID uint64
	// Epoch is that of the grant.
	Epoch int64
	// FirstSSRC starts the standby's block.
	FirstSSRC uint32
	// Signaling is the active replica's last Move.Signaling.
	Signaling []byte
}

// GrantRequest tells the replica what the index grants of a transport need. The engine repeats it while that lasts.
type GrantRequest struct {
	TransportID uint64
	// SSRCs are those of the downlinks that need new ones.
	SSRCs []uint32
	// HasFailed tells that the engine could not inherit the transport.
	HasFailed bool
	// NeedsClaim tells that a standby has ended without releasing its grant.
	NeedsClaim bool
	// Ballot, unless it is 0, must be sent to the client, whose answer is Move.Vote. The client accepts a ballot if
	// that equals the last one that it has accepted for the transport, or if its half, rounded down, exceeds that one's.
	Ballot uint32
}
