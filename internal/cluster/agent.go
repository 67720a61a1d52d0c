// Package cluster is the state machine that represents one node in the cluster. It renews the node's
// lease, routes each client's Hello to the room's owner, and decides when to claim a room, hand one
// over or give one up.
//
// Its timers decide only when a takeover may start. A wrong guess costs a move and never a saved
// change, because the store's fence refuses the previous owner's writes.
//
// It is pure. A driver calls Step with the time and the inputs that have arrived, at least every
// TickInterval, and carries out the returned effects in order.
package cluster

import (
	"net/netip"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/platform/runclock"
	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/store"
)

// TickInterval is the longest time between two calls of Step.
const TickInterval = 50 * time.Millisecond

// Config is fixed for the life of an Agent.
type Config struct {
	Node    store.Node
	Version string
	// Host and Zone are the failure domains of the node. Either may be empty.
	Host, Zone string
	// Region is as in store.NodeRecord.
	Region string
	// Capacity is the most load that the node takes. The link's limits are as in capacity.Limits.
	Capacity                    int64
	LinkPacketRate, LinkBitrate float64
	// ResumeWindow is that of the node's rooms.
	ResumeWindow time.Duration
	// MediaAddresses are those at which the node relays datagrams.
	MediaAddresses []netip.AddrPort
	// PeerSocket is held for the life of the Agent.
	PeerSocket socketid.ID
}

// Agent acts for one node incarnation. Its times are on its run clock.
type Agent struct {
	self   store.Node
	config Config
	clock  runclock.Clock
	now    time.Time
	uptime time.Duration
	stalls stallHistory

	leases lease.Tracker
	// isLatenessCommon tells that so many leases were late that the cause is probably in the store or the network.
	isLatenessCommon bool
	directory        directory
	// peers are the other nodes that can take rooms, sorted by incarnation.
	peers      []*nodeEntry
	peersByURL map[string]*nodeEntry
	// partners are the peers from which standbys and recovery nodes are drawn.
	partners            []*nodeEntry
	record              poll // writes of the node's own record
	writtenRecord       store.NodeRecord
	recordWrittenAt     time.Duration
	nextSweepAt         time.Duration
	nextClaimerSearchAt time.Duration

	running  map[string]*runningRoom
	routes   map[string]*route
	failures map[string]roomFailure
	suspects map[string]*suspect // by incarnation
	relays   relayState
	regions  regionState
	// canceledJoins are refused if they arrive late.
	canceledJoins canceledJoins
	// replicas are indexed by room. pendingReplicas are those that advanceReplicas must visit.
	replicas, pendingReplicas map[string]*localReplica
	startedReplicaCount       uint64
	feedTargets               map[string]*feedTarget // by incarnation
	links                     linkPacer
	// exchangeTargets are indexed by incarnation.
	exchangeTargets      map[string]*exchangeTarget
	permit               *permit.Permit
	nextVoterSelectionAt time.Duration
	heldConfirmations    []heldConfirmation
	former               formerCluster
	drainCommands        drainHistory
	unreported           unreportedSessions
	reports              reportState
	isolation            isolation
	// degraded, mayHaveUnseenClients and nodesChanged track what the running rooms have been told.
	degraded, mayHaveUnseenClients, nodesChanged bool
	// degradedChangedAt is when degraded last changed.
	degradedChangedAt time.Duration
	// storeOutageAt is the last uptime at which no renewal had committed for lease.OutageTimeout.
	storeOutageAt time.Duration

	// load and participantCount are sums over the running rooms.
	load             int64
	participantCount int
	// pendingLoad is that of the claims in flight.
	pendingLoad int64
	meter       *capacity.Meter
	joins       capacity.JoinPacer
	// sampledAt is the last UsageSample.Uptime.
	sampledAt time.Duration
	// standbyShares has, by URL, the load that each other node inherits if this one fails.
	standbyShares map[string]int64
	overloaded    bool

	planner   *planner.Planner
	moves     map[string]*move // by the name of a running room
	handovers handoverBatch
	// drain is nil unless isDraining. isExiting cannot be undone.
	drain                 *planner.Drain
	isDraining, isExiting bool

	effects []Effect
}

// New returns the agent of a node that has just started.
func New(config Config) *Agent {
	return &Agent{
		self: config.Node, config: config, directory: newDirectory(), feedTargets: map[string]*feedTarget{},
		replicas: map[string]*localReplica{}, pendingReplicas: map[string]*localReplica{},
		meter:   capacity.NewMeter(capacity.Limits{Capacity: config.Capacity, LinkPacketRate: config.LinkPacketRate, LinkBitrate: config.LinkBitrate}),
		planner: planner.New(), joins: capacity.NewJoinPacer(), links: newLinkPacer(), moves: map[string]*move{}, standbyShares: map[string]int64{}, exchangeTargets: map[string]*exchangeTarget{},
		running: map[string]*runningRoom{}, routes: map[string]*route{}, suspects: map[string]*suspect{},
		failures: map[string]roomFailure{}, relays: newRelayState(config.MediaAddresses), regions: regionState{Regions: placement.NewRegions(config.Region)},
		canceledJoins: canceledJoins{published: map[string]*publishedCancellation{}},
		permit:        permit.New(), unreported: unreportedSessions{}, reports: reportState{published: map[string][]WaitingRoom{}},
	}
}

// Step handles inputs in order, and then whatever is due at the time now.
func (a *Agent) Step(now time.Time, inputs ...Input) []Effect {
	a.now = now
	a.uptime, _ = a.clock.Advance(now)
	a.stalls.recordStep(now)
	for _, input := range inputs {
		input.applyTo(a)
	}
	if a.leases.TryStartRenewal(a.uptime) {
		a.emit(RenewLease{Incarnation: a.self.Incarnation, RequestedAt: now})
	}
	a.recordStoreOutage()
	if a.directory.isLoaded() {
		a.advanceRegions()
		a.exchangeReports()
		a.publishRecord()
		a.sweepOrphans()
		a.searchForClaimer()
		a.advanceReplicas()
		a.advanceRoutes()
		a.investigateSuspects()
		a.readLeasesOfSilentPartners()
		a.detectIsolation()
		a.publishStatus()
		a.extendPermit()
		a.advanceFormerNodes()
		a.answerConfirmations()
		a.sendExchanges()
		a.paceLinks()
		a.sendFeeds()
		a.drainRooms()
		a.expireMoves()
		a.planMoves()
		a.sendHandovers()
	}
	effects := a.effects
	a.effects = nil
	return effects
}

// IsReady reports whether the node can serve clients.
func (a *Agent) IsReady() bool {
	_, registered := a.directory.nodes[a.self.Incarnation]
	return registered && !a.isDraining && !a.degraded
}

// Status is a snapshot of an Agent, for operators.
type Status struct {
	Ready      bool `json:"ready"`
	Draining   bool `json:"draining"`
	Overloaded bool `json:"overloaded"`
	Stalling   bool `json:"stalling"`
	// Rooms includes those that have been handed over and still forward. A drain is complete at 0.
	Rooms        int64 `json:"rooms"`
	Participants int64 `json:"participants"`
	Load         int64 `json:"load"`
	Capacity     int64 `json:"capacity"`
	// DisplacedRooms is the number of rooms with another home region.
	DisplacedRooms int64 `json:"displaced_rooms"`
}

// Status returns the agent's current state.
func (a *Agent) Status() Status {
	return Status{
		Ready: a.IsReady(), Draining: a.isDraining, Overloaded: a.overloaded, Stalling: a.isStalling(),
		Rooms: int64(len(a.running) + a.countForwardingRetirees()), Participants: int64(a.participantCount), Load: a.load, Capacity: a.meter.GetCapacity(),
		DisplacedRooms: a.regions.displacedRoomCount,
	}
}

func (a *Agent) emit(effect Effect) {
	a.effects = append(a.effects, effect)
}
