package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// Effect is one of the types below, or one that is declared beside its mechanism. Those named after a method of
// store.Store call it, and need the input of the same name with the suffix Result, where there is one.
type Effect interface{ isEffect() }

// RenewLease renews the node's lease.
type RenewLease struct {
	Incarnation string
	// RequestedAt is returned in the result.
	RequestedAt time.Time
}

// ListLeases reads every lease.
type ListLeases struct{}

// PutNode writes the node's record.
type PutNode struct{ Record store.NodeRecord }

// RemoveNode removes a node whose lease has lapsed.
type RemoveNode struct{ Lapse store.Lapse }

// GetOwnership reads a room's owner record.
type GetOwnership struct{ Room string }

// Claim claims a room.
type Claim struct{ Claim store.Claim }

// SendProbe calls a peer, and needs a ProbeResult within ProbeTimeout.
type SendProbe struct {
	Target store.Node
	Probe  Probe
}

// SendHandover calls a peer. It may be lost.
type SendHandover struct {
	Target   store.Node
	Handover Handover
}

// SendToRoom passes an input to the room's last started replica. If that has stopped, the connection of an
// replica.Attach must be closed with a retry error.
type SendToRoom struct {
	Room  string
	Input replica.Input
}

// SendToClient sends a message on a connection that has not been delivered to a room. A redirect or
// an error closes it.
type SendToClient replica.Send

// MoveFinished answers MoveRoom with the room's new owner record, or an error.
type MoveFinished struct {
	RequestID uint64
	Ownership store.Ownership
	Err       error
}

func (MoveFinished) isEffect() {}
func (RenewLease) isEffect()   {}
func (ListLeases) isEffect()   {}
func (PutNode) isEffect()      {}
func (RemoveNode) isEffect()   {}
func (GetOwnership) isEffect() {}
func (Claim) isEffect()        {}
func (SendProbe) isEffect()    {}
func (SendHandover) isEffect() {}
func (SendToRoom) isEffect()   {}
func (SendToClient) isEffect() {}
