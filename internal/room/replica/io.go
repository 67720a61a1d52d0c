package replica

import (
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// ConnectionID identifies a client's WebSocket on this node.
type ConnectionID uint64

// Input is one of the types below, or one that is declared beside its mechanism.
type Input interface{ applyTo(*Replica) }

// Attach delivers a connection and its validated Hello.
type Attach struct {
	Connection ConnectionID
	Hello      protocol.Hello
	// Claims are those of a join's authentic token, which may have expired.
	Claims auth.Claims
	// AcceptedAt is when the node received the upgrade request of a join. Its client sent the Hello after that.
	AcceptedAt time.Time
	// Tunnel is the node through which the connection comes, or zero for a direct one.
	Tunnel Relay
	// Relays are all the other nodes that can relay media. It is immutable.
	Relays []Relay
}

// Receive delivers a validated message that followed the Hello.
type Receive struct {
	Connection ConnectionID
	Message    protocol.ClientMessage
}

// CanWaitForTick reports whether input is a ping for which no move waits.
func (input Receive) CanWaitForTick() bool {
	ping := input.Message.Ping
	return ping != nil && *ping == protocol.Ping{Sequence: ping.Sequence}
}

// Detach reports that a connection closed.
type Detach struct{ Connection ConnectionID }

// WriteResult reports what the store returned for Effects.Commit, Effects.Release or Effects.Delete.
type WriteResult struct {
	// Epoch is that of the write's fence.
	Epoch int64
	Err   error
}

// Status is the part of the node's state that clients are told.
type Status struct {
	// Degraded tells that the node's lease renewals are not committing.
	Degraded bool
	// IsIsolated adds that the node reaches too few nodes to forward media. SearchURL, if set, is a node that it cannot call
	// either, and that may have taken the room.
	IsIsolated bool
	SearchURL  string
	// FallbackURLs are the nodes at which clients without a second link resume.
	FallbackURLs []string
	// RecoveryURL is as in protocol.Welcome.
	RecoveryURL string
	// MayHaveUnseenClients tells that clients may wait in reports that the node has not read, or in late TLS handshakes.
	MayHaveUnseenClients bool
	// AwaitsReports tells that another node looks for a path for its reports. It defers an expiry, but absence still counts.
	AwaitsReports bool
	// StandbyURL is the node that follows the room, or empty.
	StandbyURL string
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

func (input Attach) applyTo(r *Replica)  { r.handleAttach(input) }
func (input Receive) applyTo(r *Replica) { r.handleMessage(input.Connection, input.Message) }
func (input Detach) applyTo(r *Replica)  { r.handleDetach(input.Connection) }
func (input Paused) applyTo(r *Replica)  { r.handlePaused(input) }

// The following inputs are for the writer, which may have ended since they were sent.

func (input WriteResult) applyTo(r *Replica) {
	if w := r.getWriter(input.Epoch); w != nil {
		w.handleWriteResult(input.Err)
	}
}

func (input DeliveryResult) applyTo(r *Replica) {
	if w := r.getWriter(input.Epoch); w != nil {
		w.handleDeliveryResult(input)
	}
}

func (input Moderate) applyTo(r *Replica) {
	if r.writer != nil {
		r.writer.queueModeration(&input)
	} else {
		r.effects.ModerationReplies = append(r.effects.ModerationReplies, ModerationReply{Result: room.ModerationResult{Error: errNotOwner}, Tag: input.Tag})
	}
}

func (input Status) applyTo(r *Replica) {
	if r.writer != nil {
		r.writer.handleStatus(input)
	}
}

func (input PrepareHandover) applyTo(r *Replica) {
	if r.writer != nil {
		r.writer.prepareHandover(input)
	}
}

func (CancelHandover) applyTo(r *Replica) {
	if r.writer != nil {
		r.writer.cancelHandover()
	}
}

// Committed is the owner's state after a commit or a claim, for the replicas that follow it.
type Committed struct {
	Position Position
	State    room.State
	// Batch is the encoded batch at Position, or nil after a claim.
	Batch []byte
}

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
	// The next five are for the node's agent, after Table is installed. Each may be unset.
	Committed *Committed
	Report    *Report
	Handover  *Handover
	// NeedsReclaim asks the node to claim the room again.
	NeedsReclaim bool
	// EndedEpoch, unless it is 0, is the epoch that this node's claim has ended. The engine needs it directly after Table.
	EndedEpoch int64
	// MediaOnlySessions send packets but no messages to this replica, which does not own the room.
	MediaOnlySessions []room.SecretHash
	// SilentSenders still send packets to this replica, although their messages have stopped.
	SilentSenders []room.SecretHash
	// ModerationReplies must go out after Table is installed.
	ModerationReplies []ModerationReply
	// Delivery, if set, is a webhook to send. It needs exactly one DeliveryResult.
	Delivery *Delivery
	// Archive, if set, has webhooks to save in the backlog. It needs exactly one ArchiveResult.
	Archive      *Archive
	HistoryReads []HistoryRead
	Transitions  []Transition
	// MessageResults are for the metrics.
	MessageResults []MessageResult
	// Quality, if set, replaces the last one for the admin API.
	Quality *MeasuredQuality
	// NeedsStep asks for another Step as soon as these effects are carried out.
	NeedsStep bool
	// NextStepDelay, unless it is 0, asks for another Step after at most that time.
	NextStepDelay time.Duration
	// Failure, if set, is the permanent error at which the replica has stopped.
	Failure error
	// Stopped tells that the replica has nothing left to do, except to refuse an Attach.
	Stopped bool
}

// Send is one message for one connection.
type Send struct {
	Connection ConnectionID
	Message    protocol.ServerMessage
}
