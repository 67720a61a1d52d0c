package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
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

// StartRoom starts an owner.Owner for a claimed room. It needs a RoomStopped when that has stopped.
type StartRoom struct {
	Room   RoomID
	Reason store.ClaimReason
	Log    store.Log
	// Standbys and Planned are for the owner.Config. The owner takes over the room's standby media, if open.
	Standbys []owner.Standby
	Planned  bool
}

// OpenStandbyMedia opens a room in the forwarding engine before it is claimed. It needs a StandbyMediaOpened.
type OpenStandbyMedia struct{ Room string }

// UpdateStandbyMedia installs the table of a room's standby transports.
type UpdateStandbyMedia struct {
	Room  string
	Table table.Table
}

// CloseStandbyMedia closes a room's standby media.
type CloseStandbyMedia struct{ Room string }

// SendToRoom passes an input to a started room. If that has stopped, the connection of an
// owner.Attach must be closed with a retry error.
type SendToRoom struct {
	Room  RoomID
	Input owner.Input
}

// SendToClient sends a message on a connection that has not been delivered to a room. A redirect or
// an error closes it.
type SendToClient owner.Send

// MoveFinished answers MoveRoom with the room's new owner record, or an error.
type MoveFinished struct {
	RequestID uint64
	Ownership store.Ownership
	Err       error
}

func (MoveFinished) isEffect()       {}
func (RenewLease) isEffect()         {}
func (ListLeases) isEffect()         {}
func (PutNode) isEffect()            {}
func (RemoveNode) isEffect()         {}
func (GetOwnership) isEffect()       {}
func (Claim) isEffect()              {}
func (SendProbe) isEffect()          {}
func (SendHandover) isEffect()       {}
func (StartRoom) isEffect()          {}
func (OpenStandbyMedia) isEffect()   {}
func (UpdateStandbyMedia) isEffect() {}
func (CloseStandbyMedia) isEffect()  {}
func (SendToRoom) isEffect()         {}
func (SendToClient) isEffect()       {}
