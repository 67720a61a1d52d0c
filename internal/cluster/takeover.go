package cluster

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/cluster/lease"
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
func (a *Agent) decideTakeover(entry ownerEntry, waiting waitingClient) *store.Claim {
	previous := RoomID{Name: entry.Room, Epoch: entry.Epoch}
	if entry.Owner == a.self {
		return a.buildClaim(previous, store.ClaimOrphan, nil)
	}
	suspect := a.addWaitingSession(entry.Ownership, waiting)
	if a.hasLostBothReplicas(entry.Owner, waiting) && !a.isStandby(entry.Room) {
		return a.buildClaim(previous, store.ClaimRegionLost, nil)
	}
	// A node at which a client waited before the owner's failure could overtake the standby.
	if suspect.crashed && !a.isStandby(entry.Room) && suspect.hasAnsweredForRoom(entry.Room) {
		if a.uptime-suspect.aliveAt < standbyHeadStart {
			return nil
		}
		// The wait before the failure is no part of the standby's head start.
		waiting.arrivedAt = max(waiting.arrivedAt, suspect.aliveAt)
	}
	if !a.isStandby(entry.Room) && !a.hasStandbyHadHeadStart(waiting) {
		return a.decideEarlyTakeover(previous, suspect, waiting)
	}
	if suspect.crashed {
		if a.uptime-suspect.aliveAt < crashHeadStart && a.mayHaveOtherStandby(entry, waiting) {
			return nil
		}
		return a.buildClaim(previous, store.ClaimCrash, nil)
	}
	if claim := a.decideLeaseTakeover(entry, waiting); claim != nil {
		return claim
	}
	if a.uptime-max(waiting.arrivedAt, suspect.aliveAt) < unreachableTimeout+suspect.distanceDelay {
		return nil
	}
	// A node whose own renewals fail is more likely than the owner to be the one that is cut off.
	if a.degraded {
		a.activateIfWitnessed(entry)
		return nil
	}
	if lapse := a.leases.FindLapse(entry.Owner.Incarnation, lease.Timeout); lapse != nil && !a.isOwnerRunning(entry.Owner.Incarnation) {
		return a.buildClaim(previous, store.ClaimLapse, lapse)
	}
	if a.wouldReverseMove(entry) || a.mayLoseProbes(suspect) || !a.tryOptionalClaim(entry.Room) {
		return nil
	}
	return a.buildClaim(previous, store.ClaimUnreachable, nil)
}

// decideLeaseTakeover returns a claim if the lease of the owner in entry has lapsed, or nil. It leaves the room to
// another node that is its running standby, which hears the owner's heartbeats and has the clients' links.
func (a *Agent) decideLeaseTakeover(entry ownerEntry, waiting waitingClient) *store.Claim {
	owner := entry.Owner.Incarnation
	lapse := a.leases.FindLapse(owner, lease.Timeout+a.getSilenceTimeout(entry)-health.SilenceTimeout)
	if lapse == nil {
		return nil
	}
	hasOtherStandby := !a.isStandby(entry.Room) && waiting.standbyURL != "" && waiting.standbyURL != a.self.URL && !a.hasStandbyFailed(waiting.standbyURL)
	switch node := a.directory.nodes[owner]; {
	case hasOtherStandby && (node == nil || !node.isSuspected) && a.leases.FindLapse(owner, lease.OrphanTimeout) == nil:
		return nil
	case a.isOwnerRunning(owner):
		return a.decideIsolationTakeover(entry)
	default:
		return a.buildClaim(RoomID{Name: entry.Room, Epoch: entry.Epoch}, store.ClaimLapse, lapse)
	}
}

// isOwnerRunning reports whether an owner for which clients wait sends heartbeats or answers probes. One that is
// not suspected has probeInterval for its first answer.
func (a *Agent) isOwnerRunning(incarnation string) bool {
	node, probed := a.directory.nodes[incarnation], a.suspects[incarnation]
	switch {
	case node != nil && (node.isHeard || node.isSuspected):
		return node.isHeard
	case probed.isAnswering:
		return a.uptime-probed.aliveAt < lease.Timeout+probed.distanceDelay
	default:
		return a.uptime-probed.aliveAt < probeInterval+probed.distanceDelay
	}
}

// mayHaveOtherStandby reports whether another running node may be the standby of the room in entry. A join names none.
func (a *Agent) mayHaveOtherStandby(entry ownerEntry, waiting waitingClient) bool {
	owner := a.directory.nodes[entry.Owner.Incarnation]
	if a.isStandby(entry.Room) || owner == nil || a.hasStandbyFailed(waiting.standbyURL) {
		return false
	}
	return slices.ContainsFunc(a.peers, func(node *nodeEntry) bool { return node.URL != owner.URL && !node.isSuspected })
}

// hasStandbyHadHeadStart does not depend on stable renewals alone, which a store that stalls every second never allows.
func (a *Agent) hasStandbyHadHeadStart(waiting waitingClient) bool {
	return a.leases.HasBeenStable(a.now, a.uptime, standbyHeadStart) ||
		a.uptime-max(waiting.arrivedAt, a.storeOutageAt) >= lease.OutageTimeout+standbyHeadStart
}

func (a *Agent) recordStoreOutage() {
	if a.leases.HasOutage(a.now) {
		a.storeOutageAt = a.uptime
		a.planner.PostponeRebalancing(a.uptime + rebalanceDelay)
	}
}

// wouldReverseMove reports whether the room has recently moved to an owner that this node has never reached.
// A standby has reached it, so the owner's silence there is a new failure.
func (a *Agent) wouldReverseMove(entry ownerEntry) bool {
	interval := unreachableMoveInterval
	if entry.unreachableCount >= unreachableMoveBurst {
		interval = max(interval, a.config.ResumeWindow+expiryAllowance)
	}
	isRecent := entry.Reason == store.ClaimUnreachable && a.uptime-entry.seenAt < interval
	return isRecent && !a.isStandby(entry.Room)
}

func (a *Agent) getSuspect(node store.Node) *suspect {
	if a.suspects[node.Incarnation] == nil {
		a.suspects[node.Incarnation] = &suspect{node: node, aliveAt: a.uptime, distanceDelay: a.regions.getCallDelay(a.directory.nodes[node.Incarnation])}
	}
	return a.suspects[node.Incarnation]
}

func (a *Agent) addWaitingSession(ownership store.Ownership, waiting waitingClient) *suspect {
	found := a.getSuspect(ownership.Owner)
	session := waitingSession{ownership.Room, waiting.secretHash}
	found.waiting = appendWaitingSession(found.waiting, session)
	a.unreported.addSession(a.uptime, session)
	return found
}

// investigateSuspects polls the peer port and the lease of each owner for which Hellos wait.
func (a *Agent) investigateSuspects() {
	for _, incarnation := range slices.Sorted(maps.Keys(a.suspects)) {
		suspect := a.suspects[incarnation]
		isWatched, interval := a.uptime < suspect.cutOff.watchedUntil, probeInterval
		if isWatched {
			interval = health.Interval
		}
		switch isNeeded := len(suspect.waiting) > 0 || isWatched; {
		case !isNeeded && !suspect.probe.inFlight:
			if suspect.isAnswering {
				a.recordAnsweredProbe(suspect.probed)
			}
			delete(a.suspects, incarnation)
		case isNeeded && !suspect.crashed:
			if len(suspect.waiting) > 0 {
				a.readLeases()
			}
			if suspect.probe.tryStart(a.uptime, interval) {
				suspect.probed, suspect.probedAt = suspect.waiting, a.uptime
				a.emit(SendProbe{Target: suspect.node, Probe: Probe{Sender: a.self, Draining: a.isDraining || a.degraded, Waiting: suspect.waiting}})
			}
		}
		suspect.waiting = nil
	}
}

func (a *Agent) handleProbeResult(result ProbeResult) {
	suspect := a.suspects[result.Incarnation]
	suspect.probe.finish()
	if node := a.directory.nodes[result.Incarnation]; node != nil {
		result.Outcome = node.refusal.recordOutcome(a.now, result.Outcome)
	}
	suspect.isAnswering = result.Outcome == ProbeAlive
	suspect.recordReply(a.uptime, result.Reply)
	switch result.Outcome {
	case ProbeAlive:
		a.recordAnsweredProbe(suspect.probed)
		suspect.aliveAt, suspect.answered = a.uptime, suspect.probed
		a.referLinksToRelay(suspect)
		a.advanceCutOffWatch(suspect, result.Reply)
	case ProbeCrashed:
		suspect.crashed = true
		NodeLate{Incarnation: result.Incarnation, Silence: health.LateTimeout}.applyTo(a)
		a.activateStandbys(result.Incarnation, store.ClaimCrash, 0)
	}
}
