package owner

import (
	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// ConnectionID identifies a client's WebSocket on this node.
type ConnectionID uint64

// Input is a Moderate, a DeliveryResult or one of the types below.
type Input interface{ applyTo(*Owner) }

// Attach delivers a connection and its validated Hello.
type Attach struct {
	Connection ConnectionID
	Hello      protocol.Hello
	// Claims are those of a join's authentic token, which may have expired.
	Claims auth.Claims
}

// Receive delivers a validated message that followed the Hello.
type Receive struct {
	Connection ConnectionID
	Message    protocol.ClientMessage
}

// CanWaitForTick reports whether input is a ping for which no handover waits.
func (input Receive) CanWaitForTick() bool {
	ping := input.Message.Ping
	return ping != nil && *ping == protocol.Ping{Sequence: ping.Sequence}
}

// Detach reports that a connection closed.
type Detach struct{ Connection ConnectionID }

// WriteResult reports what the store returned for Effects.Commit, Effects.Release or Effects.Delete.
type WriteResult struct{ Err error }

// Status is the part of the node's state that clients are told.
type Status struct {
	// Degraded tells that the node's lease renewals are not committing.
	Degraded bool
	// FallbackURLs start with the room's standby.
	FallbackURLs []string
}

// Waiting reports that another node holds resumes of these sessions because they cannot reach this one.
type Waiting struct {
	Node store.Node
	// Draining tells that Node cannot take the room.
	Draining bool
	Sessions []room.SecretHash
}

// PrepareHandover asks to prepare a handover to Target, instead of any earlier target.
type PrepareHandover struct {
	Target store.Node
	// Optional makes the handover wait, without a timeout, until every client has connected to Target.
	Optional bool
}

// CancelHandover ends the preparation that a PrepareHandover started.
type CancelHandover struct{}

// Paused reports the video tracks that the forwarding engine withholds from a table.Transport.
type Paused struct {
	TransportID uint64
	TrackIDs    []string
}

// Stop reports that the node no longer owns the room. Message, a redirect or an error, is sent to
// every client.
type Stop struct{ Message protocol.ServerMessage }

// StopForwarding follows a Stop, and ends the forwarding that a handover would continue.
type StopForwarding struct{}

func (input Attach) applyTo(o *Owner)          { o.handleAttach(input) }
func (input Receive) applyTo(o *Owner)         { o.handleMessage(input.Connection, input.Message) }
func (input Detach) applyTo(o *Owner)          { o.handleDetach(input.Connection) }
func (input WriteResult) applyTo(o *Owner)     { o.handleWriteResult(input.Err) }
func (input Status) applyTo(o *Owner)          { o.handleStatus(input) }
func (input Waiting) applyTo(o *Owner)         { o.handleWaiting(input) }
func (input PrepareHandover) applyTo(o *Owner) { o.handlePrepareHandover(input) }
func (CancelHandover) applyTo(o *Owner)        { o.cancelHandover() }
func (input Paused) applyTo(o *Owner)          { o.handlePaused(input) }
func (input Stop) applyTo(o *Owner)            { o.stop(input.Message) }
func (StopForwarding) applyTo(o *Owner)        { o.outgoing.frozenUntil = 0 }

// Effects are what the driver must do after a Step.
type Effects struct {
	// Table, if set, must be installed before Sends go out: a client starts ICE as soon as it has
	// an answer, and relies on an acknowledged mute.
	Table *table.Table
	// Sends must go out in order. A redirect or an error closes its connection.
	Sends []Send
	// At most one of Commit, Release and Delete is set. Each needs exactly one WriteResult.
	Commit  *store.Commit
	Release *store.Release
	Delete  *store.Fence
	// Handover, if set, is a node that should be asked to claim the room now. It is repeated until the
	// room has moved.
	Handover *store.Node
	// ModerationReplies must go out after Table is installed.
	ModerationReplies []ModerationReply
	// Delivery, if set, is a webhook to send. It needs exactly one DeliveryResult.
	Delivery    *Delivery
	Transitions []Transition
	// ForwardingStopped tells, once, that the last Table is empty. Without the store, Stopped may come much later.
	ForwardingStopped bool
	// NeedsStep asks for another Step as soon as these effects are carried out.
	NeedsStep bool
	// Failure, if set, is the permanent error of a write, at which the owner has stopped.
	Failure error
	// Stopped tells that the owner has nothing left to do, except to refuse an Attach.
	Stopped bool
}

// Send is one message for one connection.
type Send struct {
	Connection ConnectionID
	Message    protocol.ServerMessage
}
