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

// Agent acts for one node incarnation. It starts and stops the node's replicas and feeds their standbys, and passes
// everything else to its parts. Each part owns its fields, and names the other parts that it calls.
type Agent struct {
	*view
	clock runclock.Clock

	planner   *planner.Planner
	load      *loadTracker
	registrar *registrar
	standbys  *standbyChooser
	router    *router
	takeovers *takeovers
	mover     *mover
	sweeper   *sweeper
	reporter  *reporter
	voter     *voter
	confirmer *confirmer

	// mediaAddresses is the value of store.NodeRecord.MediaAddresses.
	mediaAddresses      string
	startedReplicaCount uint64
	feedTargets         map[string]*feedTarget // by incarnation
	links               linkPacer
	// mayHaveUnseenClients is what the running rooms have been told. nodesChanged tells that the rest of their status may be outdated.
	mayHaveUnseenClients, nodesChanged bool
}

// New returns the agent of a node that has just started.
func New(config Config) *Agent {
	shared := newView(config)
	a := &Agent{view: shared, planner: planner.New(), feedTargets: map[string]*feedTarget{}, links: newLinkPacer(), mediaAddresses: formatAddresses(config.MediaAddresses)}
	a.standbys = &standbyChooser{view: shared, host: a, shares: map[string]int64{}}
	a.load = newLoadTracker(shared, a.standbys)
	a.registrar = &registrar{view: shared, load: a.load, buildRecord: a.buildRecord}
	a.reporter = newReporter(shared)
	a.router = &router{
		view: shared, host: a, load: a.load, reporter: a.reporter, routes: map[string]*route{},
		changedRooms: map[string]bool{}, failures: map[string]roomFailure{},
	}
	a.takeovers = &takeovers{view: shared, host: a, planner: a.planner, load: a.load, reporter: a.reporter, router: a.router, suspects: map[string]*suspect{}}
	a.voter = &voter{
		view: shared, mergeOwnerships: a.mergeOwnerships, registrar: a.registrar, standbys: a.standbys, reporter: a.reporter, router: a.router,
		exchangeTargets: map[string]*exchangeTarget{},
	}
	a.router.takeovers, a.router.voter = a.takeovers, a.voter
	a.mover = &mover{
		view: shared, host: a, planner: a.planner, load: a.load, registrar: a.registrar, standbys: a.standbys, reporter: a.reporter, router: a.router,
		takeovers: a.takeovers, moves: map[string]*move{},
	}
	a.sweeper = &sweeper{view: shared, router: a.router, listActiveNodes: a.listActiveNodes}
	a.confirmer = &confirmer{view: shared, host: a, voter: a.voter}
	return a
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
	if a.leases.HasOutage(now) {
		a.planner.PostponeRebalancing(a.uptime + rebalanceDelay)
	}
	if a.directory.isLoaded() {
		a.advanceRegions()
		a.reporter.exchangeReports(a.takeovers.listSuspects)
		a.registrar.publishRecord()
		if a.sweeper.tryStartSweep() {
			a.planner.ResizeBudget(a.uptime, len(a.directory.nodes), a.directory.getLargestRoomCount())
			a.takeovers.evacuateStutteringOwners()
			a.expireStandbys()
			a.standbys.replaceOverloadedStandby()
			a.sweeper.sweepOrphans()
		}
		a.mover.searchForClaimer()
		a.advanceReplicas()
		if a.router.advanceRoutes() {
			a.takeovers.investigateSuspects()
		}
		a.takeovers.clearWaitingSessions()
		a.standbys.readLeasesOfSilentPartners()
		a.nodesChanged = a.voter.detectIsolation() || a.nodesChanged
		a.publishStatus()
		a.voter.extendPermit()
		a.confirmer.advanceFormerNodes()
		a.confirmer.answerConfirmations()
		a.voter.sendExchanges()
		a.paceLinks()
		a.sendFeeds()
		a.mover.drainRooms()
		a.mover.expireMoves()
		a.mover.planMoves()
		a.mover.sendHandovers()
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
		Rooms: int64(len(a.running) + a.countRetiringReplicas()), Participants: int64(a.load.getParticipantCount()), Load: a.load.getLoad(), Capacity: a.load.getCapacity(),
		DisplacedRooms: a.regions.displacedRoomCount,
	}
}
