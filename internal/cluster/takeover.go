package cluster

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// ProbeTimeout is how long a driver waits for the reply to a Probe.
	ProbeTimeout  = time.Second
	probeInterval = 100 * time.Millisecond
	// unreachableTimeout is how long a client waits for an owner that renews its lease but does not
	// answer probes. It exceeds ProbeTimeout, so one lost probe moves nothing.
	unreachableTimeout = 1500 * time.Millisecond
	// standbyHeadStart lets the standby, which carries the media, claim first when the store returns.
	standbyHeadStart = 1200 * time.Millisecond
	// crashHeadStart is the same after a crash, for a node at which no client waited before. A standby that is later
	// would be suspected itself.
	crashHeadStart = 300 * time.Millisecond
	// unreachableMoveInterval keeps clients with opposite views from moving a room back and forth. A move restarts
	// the resume window, whose default must also cover a repeated Hello, unreachableTimeout and a lagging watch.
	unreachableMoveInterval = 20 * time.Second
	// From the unreachableMoveBurst-th such move in a row, the room stays until its absent sessions have expired.
	unreachableMoveBurst = 3
	// expiryAllowance, plus the resume window, is the time after a claim by which an absent session has expired.
	expiryAllowance = 8 * time.Second
)

// takeovers decides when this node takes a room from an owner that has not asked for that. It probes the owners for which clients wait.
type takeovers struct {
	*view
	host     takeoverHost
	planner  *planner.Planner
	load     *loadTracker
	reporter *reporter
	router   *router

	suspects map[string]*suspect // by incarnation
	// storeOutageAt is the last uptime at which no renewal had committed for lease.OutageTimeout.
	storeOutageAt time.Duration
}

type takeoverHost interface {
	activateStandby(local *localReplica, reason store.ClaimReason)
	activateStandbys(incarnation string, reason store.ClaimReason, silence time.Duration)
	activateIfWitnessed(entry ownerEntry)
	maySplitRoom(local *localReplica) bool
	recordLateness(lateness NodeLate)
}

// suspect is an owner for which this node holds Hellos.
type suspect struct {
	node    store.Node
	probe   poll
	crashed bool
	// isAnswering tells that the last probe was answered, at aliveAt.
	isAnswering bool
	aliveAt     time.Duration
	// waiting is collected anew in every Step, and probed is what the last probe carried.
	waiting, probed []WaitingRoom
	// answered is what the last answered probe carried.
	answered []WaitingRoom
	// unheard has the sessions that the last answer named, and silentSince is its NodeSilence as an uptime.
	unheard     map[room.SecretHash]bool
	silentSince time.Duration
	// probedAt is the start of the last probe, and latency the duration of the last one that has ended.
	probedAt, latency time.Duration
	// distanceDelay extends every timeout for its answers. It is 0 within a region.
	distanceDelay time.Duration
	cutOff        cutOffWatch
}

// recordReply takes a ProbeResult.Reply. A node of the previous release does not tell whether its clients reach it.
func (s *suspect) recordReply(now time.Duration, reply *reachability.Reply) {
	s.latency = now - s.probedAt
	if s.unheard, s.silentSince = map[room.SecretHash]bool{}, math.MinInt64; reply == nil {
		return
	}
	s.silentSince = now - reply.NodeSilence
	for _, hash := range reply.Unheard {
		s.unheard[hash] = true
	}
}

// isSlow reports whether the node has been as late with a probe as its clients would notice.
func (s *suspect) isSlow(now time.Duration) bool {
	timeout := reportedSilence + s.distanceDelay
	return s.latency >= timeout || s.probe.inFlight && now-s.probedAt >= timeout
}

// mayAnswer reports whether the node answers probes, or has had little time to.
func (s *suspect) mayAnswer(now time.Duration) bool {
	return !s.crashed && now-s.aliveAt < lease.Timeout+s.distanceDelay
}

func (s *suspect) hasAnsweredForRoom(name string) bool {
	return slices.ContainsFunc(s.answered, func(waiting WaitingRoom) bool { return waiting.Room == name })
}

// refusal tracks the refused probes of one node. They prove a crash until the node renews its lease after one:
// then they come from a firewall or a wrong address.
type refusal struct {
	firstRefusedAt time.Time
	isDisproved    bool
}

// recordRenewal takes a time after which the node has renewed its lease.
func (r *refusal) recordRenewal(renewedAfter time.Time) {
	if !r.firstRefusedAt.IsZero() && renewedAfter.After(r.firstRefusedAt) {
		r.isDisproved = true
	}
}

// recordOutcome returns what the outcome of a probe at the time now proves.
func (r *refusal) recordOutcome(now time.Time, outcome ProbeOutcome) ProbeOutcome {
	switch {
	case outcome == ProbeAlive:
		*r = refusal{}
	case r.isDisproved:
		return ProbeSilent
	case outcome == ProbeCrashed && r.firstRefusedAt.IsZero():
		r.firstRefusedAt = now
	}
	return outcome
}

// waitingClient is a client that has reached this node, with a Hello or on its link, and needs an owner.
type waitingClient struct {
	secretHash room.SecretHash
	arrivedAt  time.Duration
	// standbyURL is protocol.Hello.StandbyURL.
	standbyURL string
}

// decideTakeover returns the claim that the ownership rules allow for a client that cannot use the
// owner in entry, or nil if it has to wait.
func (t *takeovers) decideTakeover(entry ownerEntry, waiting waitingClient) *store.Claim {
	previous := RoomID{Name: entry.Room, Epoch: entry.Epoch}
	if entry.Owner == t.self {
		return t.buildClaim(previous, store.ClaimOrphan, nil)
	}
	suspect := t.addWaitingSession(entry.Ownership, waiting)
	if t.hasLostBothReplicas(entry.Owner, waiting) && !t.isStandby(entry.Room) {
		return t.buildClaim(previous, store.ClaimRegionLost, nil)
	}
	// A node at which a client waited before the owner's failure could overtake the standby.
	if suspect.crashed && !t.isStandby(entry.Room) && suspect.hasAnsweredForRoom(entry.Room) {
		if t.uptime-suspect.aliveAt < standbyHeadStart {
			return nil
		}
		// The wait before the failure is no part of the standby's head start.
		waiting.arrivedAt = max(waiting.arrivedAt, suspect.aliveAt)
	}
	if !t.isStandby(entry.Room) && !t.hasStandbyHadHeadStart(waiting) {
		return t.decideEarlyTakeover(previous, suspect, waiting)
	}
	if suspect.crashed {
		if t.uptime-suspect.aliveAt < crashHeadStart && t.mayHaveOtherStandby(entry, waiting) {
			return nil
		}
		return t.buildClaim(previous, store.ClaimCrash, nil)
	}
	if claim := t.decideLeaseTakeover(entry, waiting); claim != nil {
		return claim
	}
	if t.uptime-max(waiting.arrivedAt, suspect.aliveAt) < unreachableTimeout+suspect.distanceDelay {
		return nil
	}
	// A node whose own renewals fail is more likely than the owner to be the one that is cut off.
	if t.degraded {
		t.host.activateIfWitnessed(entry)
		return nil
	}
	if lapse := t.leases.FindLapse(entry.Owner.Incarnation, lease.Timeout); lapse != nil && !t.isOwnerRunning(entry.Owner.Incarnation) {
		return t.buildClaim(previous, store.ClaimLapse, lapse)
	}
	if t.wouldReverseMove(entry) || t.mayLoseProbes(suspect) || !t.tryOptionalClaim(entry.Room) {
		return nil
	}
	return t.buildClaim(previous, store.ClaimUnreachable, nil)
}

// decideLeaseTakeover returns a claim if the lease of the owner in entry has lapsed, or nil. It leaves the room to
// another node that is its running standby, which hears the owner's heartbeats and has the clients' links.
func (t *takeovers) decideLeaseTakeover(entry ownerEntry, waiting waitingClient) *store.Claim {
	owner := entry.Owner.Incarnation
	lapse := t.leases.FindLapse(owner, lease.Timeout+t.getSilenceTimeout(entry)-health.SilenceTimeout)
	if lapse == nil {
		return nil
	}
	hasOtherStandby := !t.isStandby(entry.Room) && waiting.standbyURL != "" && waiting.standbyURL != t.self.URL && !t.hasStandbyFailed(waiting.standbyURL)
	switch node := t.directory.nodes[owner]; {
	case hasOtherStandby && (node == nil || !node.isSuspected) && t.leases.FindLapse(owner, lease.OrphanTimeout) == nil:
		return nil
	case t.isOwnerRunning(owner):
		return t.decideIsolationTakeover(entry)
	default:
		return t.buildClaim(RoomID{Name: entry.Room, Epoch: entry.Epoch}, store.ClaimLapse, lapse)
	}
}

// isOwnerRunning reports whether an owner for which clients wait sends heartbeats or answers probes. One that is
// not suspected has probeInterval for its first answer.
func (t *takeovers) isOwnerRunning(incarnation string) bool {
	node, probed := t.directory.nodes[incarnation], t.suspects[incarnation]
	switch {
	case node != nil && (node.isHeard || node.isSuspected):
		return node.isHeard
	case probed.isAnswering:
		return t.uptime-probed.aliveAt < lease.Timeout+probed.distanceDelay
	default:
		return t.uptime-probed.aliveAt < probeInterval+probed.distanceDelay
	}
}

// mayHaveOtherStandby reports whether another running node may be the standby of the room in entry. A join names none.
func (t *takeovers) mayHaveOtherStandby(entry ownerEntry, waiting waitingClient) bool {
	owner := t.directory.nodes[entry.Owner.Incarnation]
	if t.isStandby(entry.Room) || owner == nil || t.hasStandbyFailed(waiting.standbyURL) {
		return false
	}
	return slices.ContainsFunc(t.peers, func(node *nodeEntry) bool { return node.URL != owner.URL && !node.isSuspected })
}

// hasStandbyHadHeadStart does not depend on stable renewals alone, which a store that stalls every second never allows.
func (t *takeovers) hasStandbyHadHeadStart(waiting waitingClient) bool {
	return t.leases.HasBeenStable(t.now, t.uptime, standbyHeadStart) ||
		t.uptime-max(waiting.arrivedAt, t.storeOutageAt) >= lease.OutageTimeout+standbyHeadStart
}

func (t *takeovers) recordStoreOutage() {
	if t.leases.HasOutage(t.now) {
		t.storeOutageAt = t.uptime
		t.planner.PostponeRebalancing(t.uptime + rebalanceDelay)
	}
}

// wouldReverseMove reports whether the room has recently moved to an owner that this node has never reached.
// A standby has reached it, so the owner's silence there is a new failure.
func (t *takeovers) wouldReverseMove(entry ownerEntry) bool {
	interval := unreachableMoveInterval
	if entry.unreachableCount >= unreachableMoveBurst {
		interval = max(interval, t.config.ResumeWindow+expiryAllowance)
	}
	isRecent := entry.Reason == store.ClaimUnreachable && t.uptime-entry.seenAt < interval
	return isRecent && !t.isStandby(entry.Room)
}

func (t *takeovers) getSuspect(node store.Node) *suspect {
	if t.suspects[node.Incarnation] == nil {
		t.suspects[node.Incarnation] = &suspect{node: node, aliveAt: t.uptime, distanceDelay: t.regions.getCallDelay(t.directory.nodes[node.Incarnation])}
	}
	return t.suspects[node.Incarnation]
}

// listSuspects tells, by incarnation, whether each probed owner is silent.
func (t *takeovers) listSuspects() map[string]bool {
	isSilent := map[string]bool{}
	for incarnation, probed := range t.suspects {
		isSilent[incarnation] = !probed.crashed && !probed.isAnswering
	}
	return isSilent
}

func (t *takeovers) addWaitingSession(ownership store.Ownership, waiting waitingClient) *suspect {
	found := t.getSuspect(ownership.Owner)
	session := waitingSession{ownership.Room, waiting.secretHash}
	found.waiting = appendWaitingSession(found.waiting, session)
	t.reporter.addSession(session)
	return found
}

// investigateSuspects polls the peer port and the lease of each owner for which Hellos wait.
func (t *takeovers) investigateSuspects() {
	for _, incarnation := range slices.Sorted(maps.Keys(t.suspects)) {
		suspect := t.suspects[incarnation]
		isWatched, interval := t.uptime < suspect.cutOff.watchedUntil, probeInterval
		if isWatched {
			interval = health.Interval
		}
		switch isNeeded := len(suspect.waiting) > 0 || isWatched; {
		case !isNeeded && !suspect.probe.inFlight:
			if suspect.isAnswering {
				t.reporter.recordAnsweredProbe(suspect.probed)
			}
			delete(t.suspects, incarnation)
		case isNeeded && !suspect.crashed:
			if len(suspect.waiting) > 0 {
				t.readLeases()
			}
			if suspect.probe.tryStart(t.uptime, interval) {
				suspect.probed, suspect.probedAt = suspect.waiting, t.uptime
				t.emit(SendProbe{Target: suspect.node, Probe: Probe{Sender: t.self, Draining: t.isDraining || t.degraded, Waiting: suspect.waiting}})
			}
		}
		suspect.waiting = nil
	}
}

func (t *takeovers) handleProbeResult(result ProbeResult) {
	suspect := t.suspects[result.Incarnation]
	suspect.probe.finish()
	if node := t.directory.nodes[result.Incarnation]; node != nil {
		result.Outcome = node.refusal.recordOutcome(t.now, result.Outcome)
	}
	suspect.isAnswering = result.Outcome == ProbeAlive
	suspect.recordReply(t.uptime, result.Reply)
	switch result.Outcome {
	case ProbeAlive:
		t.reporter.recordAnsweredProbe(suspect.probed)
		suspect.aliveAt, suspect.answered = t.uptime, suspect.probed
		t.referLinksToRelay(suspect)
		t.advanceCutOffWatch(suspect, result.Reply)
	case ProbeCrashed:
		suspect.crashed = true
		t.host.recordLateness(NodeLate{Incarnation: result.Incarnation, Silence: health.LateTimeout})
		t.host.activateStandbys(result.Incarnation, store.ClaimCrash, 0)
	}
}
