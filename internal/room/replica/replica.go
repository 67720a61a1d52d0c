// Package replica is the state machine of one node's copy of a room. A Replica attaches connections to sessions,
// and derives their SDP and the forwarding table from the committed state. It outlives epochs. While its node
// owns the room it has a writer, which commits changes. Otherwise it follows the owner's commits, so that it
// can forward as soon as it is activated.
//
// It is pure. A driver calls Step with the time and the inputs that have arrived, at least every
// TickInterval, and carries out the returned Effects.
package replica

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/runclock"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/negotiation"
	"github.com/wovenleaf/rsfu/protocol"
)

// TickInterval is the longest time between two calls of Step.
const TickInterval = 100 * time.Millisecond

var (
	errNotOwner = protocol.Errorf(protocol.CodeRetry, "node does not own the room")
	errStopped  = protocol.Errorf(protocol.CodeRetry, "room has stopped on this node")
)

// Config is fixed for the life of a Replica.
type Config struct {
	Room string
	Node protocol.Node
	// ResumeWindow is how long a client may be away and still resume.
	ResumeWindow time.Duration
	// MaxSessionAge limits the time since a session's join, and ChangeRate the cost units that one identity
	// may spend a second. 0 disables either limit.
	MaxSessionAge time.Duration
	ChangeRate    int
	// Webhooks enables recording and delivering webhooks.
	Webhooks      bool
	WebhookFilter room.WebhookFilter
	Endpoint      MediaEndpoint
	// TryGrantRelay reports whether the node's budget allows the replacement of a silent or stuck transport, and charges it if so.
	// Nil allows all.
	TryGrantRelay func() bool
	// MovesTransports honors protocol.CapabilityMovingTransport.
	MovesTransports bool
	// Random generates ICE credentials, so outside a simulation it must be unpredictable.
	Random *rand.Rand
}

// Replica is one node's copy of a room, from its first Promote or Follow until Stop.
type Replica struct {
	config Config
	clock  runclock.Clock
	now    time.Time
	uptime time.Duration

	// state is the committed state at position.
	state    room.State
	position Position
	// storeStatus is the last one that the driver has sent.
	storeStatus StoreStatus
	// writer is nil unless the node owns the room.
	writer *writer
	// ownedEpoch is the epoch of the last writer.
	ownedEpoch int64
	// activation is zero while publishers send to another replica.
	activation protocol.Activation
	// ownerLimits are the last ones that an owner has sent. The next activation applies them.
	ownerLimits LinkLimits
	// speakers is immutable, because messages share it.
	speakers    []string
	longPackets LongPackets
	// announcedGroups are the groups by which speakers and quality were last filtered.
	announcedGroups protocol.Groups
	// mergesOffersAt is the uptime from which a replica that is not active may delay offers again.
	mergesOffersAt time.Duration
	// isStopped makes the replica refuse every input but MediaReceived. It may keep sessions until lingerDeadline.
	isStopped      bool
	lingerDeadline time.Duration

	sessions          []*session
	attached          map[ConnectionID]*session
	lastSessionNumber uint32
	// syncGroups is keyed by track id.
	syncGroups   map[string]uint32
	tableChanged bool
	// hasUrgentMessages defers offers to the next Step, so that what this one sends is not delayed.
	hasUrgentMessages bool
	quality           qualityBoard
	mover             mover
	qualityLog        qualityLog
	ranking           trackRanking
	// codecByTrackID is the buffer of listDownlinks, and trackBuffer that of refreshSubscriptions.
	codecByTrackID map[string]codec.Codec
	trackBuffer    []negotiation.Track

	// reported is the last Effects.Report.
	reported Report
	awaited  awaitedClient
	effects  Effects
}

// New returns a replica of an empty room.
func New(config Config) *Replica {
	return &Replica{
		config: config, attached: map[ConnectionID]*session{}, syncGroups: map[string]uint32{}, codecByTrackID: map[string]codec.Codec{},
	}
}

// Step handles inputs in order, and then whatever is due at the time now.
func (r *Replica) Step(now time.Time, inputs ...Input) Effects {
	var elapsed time.Duration
	r.now = now
	r.uptime, elapsed = r.clock.Advance(now)
	for _, input := range inputs {
		input.applyTo(r)
	}
	r.expireLingeringTransports()
	r.advanceLinks()
	if r.writer != nil {
		r.writer.advance(elapsed)
	}
	r.publishTable()
	r.publishReport()

	effects := r.effects
	effects.Stopped = r.isStopped && len(r.sessions) == 0
	r.effects, r.hasUrgentMessages = Effects{}, false
	return effects
}

// stop closes every connection and transport.
func (r *Replica) stop() {
	r.endOwnership(nil)
	for _, session := range r.sessions {
		r.closeConnection(session, errStopped)
	}
	r.sessions, r.mover.inheritances, r.isStopped, r.tableChanged = nil, nil, true, true
}

func (r *Replica) fail(err error) {
	r.effects.Failure = err
	r.stop()
}
