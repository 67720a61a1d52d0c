package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// RoomID identifies a room under one epoch.
type RoomID struct {
	Name  string `json:"name"`
	Epoch int64  `json:"epoch"`
}

// Probe asks a node for its incarnation, and reports the sessions that wait for it at the sender.
type Probe struct {
	Sender store.Node `json:"sender"`
	// Draining tells an owner of the previous release that Sender claims no room, because it drains or lacks the store.
	Draining bool          `json:"draining"`
	Waiting  []WaitingRoom `json:"waiting"`
}

// ListSessions returns the sessions of all rooms in input.
func (input Probe) ListSessions() (sessions []room.SecretHash) {
	for _, waiting := range input.Waiting {
		sessions = append(sessions, waiting.Sessions...)
	}
	return sessions
}

// WaitingRoom lists the sessions of one room whose Hellos a node holds.
type WaitingRoom struct {
	Room     string            `json:"room"`
	Sessions []room.SecretHash `json:"sessions"`
	// IsNotice is set only in a report to an owner, in an element without a Room. See notices.go.
	IsNotice bool `json:"notice,omitzero"`
	// Cancellations is set only in a node record, in an element without a Room.
	Cancellations Cancellations `json:"cancellations,omitempty"`
}

// Handover asks a node to claim rooms. It has no reply: the sender sees the claims in the store.
type Handover struct {
	Rooms  []RoomID          `json:"rooms"`
	Reason store.ClaimReason `json:"reason"`
	// RelocatedRooms names those of Rooms that an operator has sent to the receiver. Its region becomes their home region.
	RelocatedRooms []string `json:"relocated_rooms,omitempty"`
	// LinkLimits is keyed by room name.
	LinkLimits map[string]replica.LinkLimits `json:"link_limits,omitempty"`
	// Offers ask whether the node would take further rooms of Sender. It returns those for which it has reserved load as Accepted.
	Sender   string          `json:"sender,omitempty"`
	Offers   []planner.Offer `json:"offers,omitempty"`
	Accepted []planner.Offer `json:"accepted,omitempty"`
}

// Input is a Probe or Handover from a peer, one of the types below, or one that is declared beside its mechanism.
type Input interface{ applyTo(*Agent) }

// Route delivers a Hello.
type Route struct {
	Room   string
	Attach replica.Attach
}

// Disconnect reports that a connection closed before it was delivered to a room.
type Disconnect struct {
	Room       string
	Connection replica.ConnectionID
}

// RoomHandover carries a replica.Effects.Handover.
type RoomHandover struct {
	Room     RoomID
	Handover replica.Handover
}

// Drain makes the node hand over every room and take no others. With Exit it cannot be undone, and
// Agent.CanExit tells when the node may exit.
type Drain struct{ Exit bool }

// Undrain ends a Drain without Exit. The rooms that have not moved yet stay.
type Undrain struct{}

// MoveRoom asks to hand one of this node's rooms over. It gets exactly one MoveFinished.
type MoveRoom struct {
	RequestID uint64
	Room      string
	// TargetName is a node's name or incarnation, or empty for the least utilized other node.
	TargetName string
	// Revision is as in ModerateRoom.
	Revision int64
	// ReceiptID, if set, is shared by the requests with one idempotency key. After ErrNoTarget for one, all get that error.
	ReceiptID string
}

// OpenRoom asks that a room without an owner be claimed by the node that a join would get. It has no
// result: the sender reads the owner record, and repeats the request if necessary.
type OpenRoom struct{ Room string }

// MediaOverload reports whether the node's measured utilization is too high for more rooms.
type MediaOverload struct{ Overloaded bool }

// WatchResult delivers one update of the store's watch. DecodeWatchUpdate builds it.
type WatchResult struct {
	Update store.Update
	// published has the decoded store.NodeRecord.WaitingSessions of Update, by incarnation.
	published map[string][]WaitingRoom
}

// RenewLeaseResult reports a renewal that committed. One that failed is not reported.
type RenewLeaseResult struct {
	Revision    int64
	RequestedAt time.Time
}

// ListLeasesResult answers ListLeases.
type ListLeasesResult struct {
	Leases map[string]int64
	Err    error
}

// PutNodeResult answers PutNode, whatever its outcome.
type PutNodeResult struct{}

// GetOwnershipResult answers GetOwnership.
type GetOwnershipResult struct {
	Room      string
	Ownership store.Ownership
	Err       error
}

// ClaimResult answers Claim.
type ClaimResult struct {
	Room   string
	Result store.ClaimResult
	Err    error
}

// ProbeOutcome is what a call to a peer found out about it.
type ProbeOutcome int

// Probe outcomes.
const (
	// ProbeSilent is a timeout, or any other result that proves nothing.
	ProbeSilent ProbeOutcome = iota
	// ProbeAlive is a reply from the target incarnation.
	ProbeAlive
	// ProbeCrashed is a refused connection, or a reply from another incarnation.
	ProbeCrashed
)

// ProbeResult answers SendProbe.
type ProbeResult struct {
	Incarnation string
	Outcome     ProbeOutcome
	// Reply is nil without an answer, and from a node of the previous release, which accepts no tunnel.
	Reply *reachability.Reply
}

func (input Probe) applyTo(a *Agent)         { a.reporter.deliverWaitingRooms(input.Waiting, false) }
func (input Handover) applyTo(a *Agent)      { a.mover.handleHandover(input) }
func (input Route) applyTo(a *Agent)         { a.router.handleRoute(input) }
func (input Disconnect) applyTo(a *Agent)    { a.router.withdrawHello(input.Room, input.Connection) }
func (input RoomHandover) applyTo(a *Agent)  { a.mover.handleRoomHandover(input) }
func (input Drain) applyTo(a *Agent)         { a.mover.handleDrain(input) }
func (Undrain) applyTo(a *Agent)             { a.mover.handleUndrain() }
func (input MoveRoom) applyTo(a *Agent)      { a.mover.handleMoveRoom(input) }
func (input OpenRoom) applyTo(a *Agent)      { a.handleOpenRoom(input) }
func (input MediaOverload) applyTo(a *Agent) { a.overloaded = input.Overloaded }
func (input WatchResult) applyTo(a *Agent) {
	a.reporter.recordPublished(input)
	a.handleWatchResult(input.Update)
}
func (input RenewLeaseResult) applyTo(a *Agent) {
	a.leases.RecordRenewal(a.now, a.uptime, input.Revision, input.RequestedAt)
}
func (PutNodeResult) applyTo(a *Agent)            { a.registrar.finishWrite() }
func (input GetOwnershipResult) applyTo(a *Agent) { a.router.handleGetOwnershipResult(input) }
func (input ClaimResult) applyTo(a *Agent)        { a.router.handleClaimResult(input) }
func (input ProbeResult) applyTo(a *Agent)        { a.takeovers.handleProbeResult(input) }
