// Package owner is the state machine that runs one room for one epoch: it attaches connections to
// sessions, commits their changes, and derives their SDP and the forwarding table from what has
// committed.
//
// It is pure. A driver calls Step with the time and the inputs that have arrived, at least every
// TickInterval, and carries out the returned Effects.
package owner

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/runclock"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

// TickInterval is the longest time between two calls of Step.
const TickInterval = 100 * time.Millisecond

var errStopped = protocol.Errorf(protocol.CodeRetry, "node no longer owns the room")

// Config is fixed for the life of an Owner.
type Config struct {
	Room  string
	Epoch int64
	Node  protocol.Node
	// ResumeWindow is how long a client may be away and still resume.
	ResumeWindow time.Duration
	// MaxSessionAge limits the time since a session's join, and ChangeRate the cost units that one identity
	// may spend a second. 0 disables either limit.
	MaxSessionAge time.Duration
	ChangeRate    int
	// Webhooks enables recording and delivering webhooks.
	Webhooks bool
	Endpoint MediaEndpoint
	// Standbys are the idle transports that the room's clients had at this node before the claim.
	Standbys []Standby
	// Planned tells that the previous owner handed the room over and is still forwarding.
	Planned bool
	// TicketKey signs standby tickets.
	TicketKey TicketKey
	// Random generates ICE credentials, so outside a simulation it must be unpredictable.
	Random *rand.Rand
}

// Owner runs one room from its claim until it is lost, released or deleted.
type Owner struct {
	config Config
	status Status
	clock  runclock.Clock
	now    time.Time
	uptime time.Duration
	// busyAt is the last uptime at which the room was not idle.
	busyAt time.Duration

	state   room.State // committed
	log     eventLog
	queue   []command // not yet decided
	write   *write    // the one store write in flight
	limiter changeLimiter
	outbox  outbox
	// refusalLimiter is separate from limiter, so that an expired token cannot delay its identity's session.
	refusalLimiter changeLimiter
	// size is that of the state at sizeSequence.
	size         Size
	sizeSequence uint64

	lastSessionNumber uint32
	// syncGroups is keyed by track id.
	syncGroups map[string]uint32

	sessions []*session
	attached map[ConnectionID]*session
	// standbys are those of the Config on which no resume has arrived.
	standbys     []Standby
	incoming     incomingHandover
	outgoing     outgoingHandover
	tableChanged bool
	// hasUrgentMessages defers offers to the next Step, so that what this one sends is not delayed.
	hasUrgentMessages bool
	// isVideoByTrackID is the buffer of listDownlinks, and trackBuffer that of refreshSubscriptions.
	isVideoByTrackID map[string]bool
	trackBuffer      []negotiation.Track
	// finalMessage is set once the room is lost, released or deleted, and answers every later Attach.
	finalMessage *protocol.ServerMessage
	// forwardingStopped tells that Effects.ForwardingStopped has been returned.
	forwardingStopped bool

	effects Effects
}

// New returns the owner of a room that was just claimed.
func New(config Config, restored *room.Restored) *Owner {
	owner := &Owner{
		config: config, state: restored.State, log: newEventLog(restored), attached: map[ConnectionID]*session{},
		limiter: newChangeLimiter(config.ChangeRate), refusalLimiter: newChangeLimiter(config.ChangeRate),
		outbox:     outbox{pending: restored.Webhooks},
		syncGroups: map[string]uint32{}, isVideoByTrackID: map[string]bool{},
	}
	owner.addNewSessions(0)
	owner.assignSyncGroups()
	owner.promoteStandbys()
	if config.Planned {
		owner.incoming = incomingHandover{phase: protocol.HandoverPrepare, holdsChanges: true}
	}
	return owner
}

// Step handles inputs in order, and then whatever is due at the time now.
func (o *Owner) Step(now time.Time, inputs ...Input) Effects {
	var elapsed time.Duration
	o.now = now
	o.uptime, elapsed = o.clock.Advance(now)
	for _, input := range inputs {
		input.applyTo(o)
	}
	if o.finalMessage == nil {
		o.advanceSessions(elapsed)
		o.sendJoinHeartbeats()
		o.expireStandbys()
		o.advanceIncomingHandover()
		o.advanceOutgoingHandover()
		o.advanceOutbox()
		o.startWrite()
	}
	if !o.isTableFrozen() {
		o.publishTable()
	}
	o.retryWrite()

	effects := o.effects
	o.effects, o.hasUrgentMessages = Effects{}, false
	if o.finalMessage != nil && !o.isTableFrozen() {
		effects.ForwardingStopped, effects.Stopped = !o.forwardingStopped, o.write == nil
		o.forwardingStopped = true
	}
	return effects
}

// stop ends every connection with message. A write in flight is still resolved, so that a refusal by
// the fence is reported, but nothing is acknowledged any more.
func (o *Owner) stop(message protocol.ServerMessage) {
	if o.finalMessage != nil {
		return
	}
	o.finalMessage = &message
	if message.Redirect != nil {
		o.addTransition(Transition{Kind: TransitionRoomMoved, Detail: "claimed by " + message.Redirect.Node.Name})
	}
	for _, session := range o.sessions {
		if session.connection != nil {
			o.sendFinalMessage(session.connection.id)
			o.addSessionTransition(session, TransitionSessionDetached, reasonRoomMoved, "")
		}
	}
	for _, join := range o.takeWaitingJoins() {
		o.sendFinalMessage(join.Connection)
	}
	for _, standby := range o.standbys {
		o.sendFinalMessage(standby.Connection)
	}
	o.abandonModerations(errStopped)
	o.freezeTableIfHandedOver()
	o.sessions, o.standbys, o.queue, o.attached = nil, nil, nil, nil
	o.tableChanged = true
}
