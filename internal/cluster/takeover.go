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
	// Any other node also leaves a room to its standby for that long, or for unlinkedClaimDelay if the session has no standby.
	// A standby that is later than that would be suspected itself.
	unlinkedClaimDelay = 300 * time.Millisecond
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
}

type takeoverHost interface {
	activateStandby(local *localReplica, reason store.ClaimReason)
	activateStandbys(incarnation string, reason store.ClaimReason, silence time.Duration)
	activateIfSilenceIsConfirmed(entry ownerEntry)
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
	// aliveStoreTime is aliveAt on the store clock.
	aliveStoreTime time.Duration
	// waiting is collected anew in every Step, and probed is what the last probe carried.
	waiting, probed []WaitingRoom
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

// isSilent reports whether the node has not answered its last probe, or has had time for its first.
func (s *suspect) isSilent(now time.Duration) bool {
	return !s.isAnswering && now-s.aliveAt >= probeInterval+s.distanceDelay
}

// mayAnswer reports whether the node answers probes, or has had little time to.
func (s *suspect) mayAnswer(now time.Duration) bool {
	return !s.crashed && now-s.aliveAt < lease.Timeout+s.distanceDelay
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
	isJoin     bool
}

// decideTakeover returns the claim that the ownership rules allow for a client that cannot use the
// owner in entry, or nil if it has to wait.
func (t *takeovers) decideTakeover(entry ownerEntry, waiting waitingClient) *store.Claim {
	previous := RoomID{Name: entry.Room, Epoch: entry.Epoch}
	if entry.Owner == t.self {
		return t.buildClaim(previous, store.ClaimOrphan, nil)
	}
	suspect := t.addWaitingSession(entry.Ownership, waiting)
	switch {
	case t.hasLostBothReplicas(entry.Owner, waiting) && !t.isStandby(entry.Room):
		return t.buildClaim(previous, store.ClaimRegionLost, nil)
	case t.defersToStandby(entry, suspect, waiting):
		return nil
	case suspect.crashed:
		return t.buildClaim(previous, store.ClaimCrash, nil)
	}
	if claim := t.decideSilenceTakeover(entry, waiting); claim != nil {
		return claim
	}
	silence := t.uptime - max(waiting.arrivedAt, suspect.aliveAt)
	switch {
	case silence < unreachableTimeout+suspect.distanceDelay:
	case t.degraded:
		// A node whose own renewals fail is more likely than the owner to be the one that is cut off.
		t.host.activateIfSilenceIsConfirmed(entry)
	case !t.wouldReverseMove(entry) && !t.mayLoseProbes(suspect):
		takeover := t.load.describeTakeover(entry.Room)
		takeover.IsLastResort = silence >= maxIsolationDuration && !t.isOverloadCommon()
		if t.planner.TryTakeover(t.uptime, takeover) {
			return t.buildClaim(previous, store.ClaimUnreachable, nil)
		}
	}
	return nil
}

// defersToStandby reports whether another running node may be the standby of the room in entry, and its claim delay has not ended
// since owner last answered. The store clock stops while this node lacks the store, so a standby also gets it when the store returns.
func (t *takeovers) defersToStandby(entry ownerEntry, owner *suspect, waiting waitingClient) bool {
	// A join names no standby. An owner without the store keeps answering, so maxLeaseAge ends the wait too.
	claimDelay, maxLeaseAge := unreachableTimeout, lease.OrphanTimeout
	if !waiting.isJoin && (waiting.standbyURL == "" || waiting.standbyURL == t.self.URL) {
		claimDelay, maxLeaseAge = unlinkedClaimDelay, lease.OutageTimeout
	}
	hasEnded := t.leases.ReadStoreClock(t.now)-owner.aliveStoreTime >= claimDelay || t.leases.FindLapse(entry.Owner.Incarnation, maxLeaseAge) != nil
	if hasEnded || t.isStandby(entry.Room) || t.hasStandbyFailed(waiting.standbyURL) {
		return false
	}
	return slices.ContainsFunc(t.peers, func(node *nodeEntry) bool { return node.URL != entry.Owner.URL && !node.isSuspected })
}

// hasStandbyFailed reports whether every incarnation at url has stopped its heartbeats or its renewals.
func (t *takeovers) hasStandbyFailed(url string) bool {
	for _, node := range t.directory.nodes {
		if node.URL == url && !node.isSuspected && (node.isHeard || t.leases.FindLapse(node.Incarnation, lease.Timeout) == nil) {
			return false
		}
	}
	return url != ""
}

// decideSilenceTakeover returns a claim if the owner in entry has stopped its renewals, or its heartbeats together with the standby. Otherwise it returns nil.
func (t *takeovers) decideSilenceTakeover(entry ownerEntry, waiting waitingClient) *store.Claim {
	previous, owner := RoomID{Name: entry.Room, Epoch: entry.Epoch}, entry.Owner.Incarnation
	lapse, node := t.leases.FindLapse(owner, lease.Timeout+t.getSilenceTimeout(entry)-health.SilenceTimeout), t.directory.nodes[owner]
	switch {
	case t.isOwnerRunning(owner):
		return t.decideIsolationTakeover(entry)
	case lapse != nil:
		return t.buildClaim(previous, store.ClaimLapse, lapse)
	case node != nil && node.isSuspected && t.suspects[owner].isSilent(t.uptime) && !t.leases.IsFailing(t.uptime) && t.hasStandbyFailed(waiting.standbyURL):
		return t.buildClaim(previous, store.ClaimSuspected, nil)
	default:
		return nil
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
		return !probed.isSilent(t.uptime)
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
		t.suspects[node.Incarnation] = &suspect{node: node, aliveAt: t.uptime, aliveStoreTime: t.leases.ReadStoreClock(t.now), distanceDelay: t.regions.getCallDelay(t.directory.nodes[node.Incarnation])}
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
	}
}

func (t *takeovers) clearWaitingSessions() {
	for _, suspect := range t.suspects {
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
		suspect.aliveAt, suspect.aliveStoreTime = t.uptime, t.leases.ReadStoreClock(t.now)
		t.referLinksToRelay(suspect)
		t.advanceCutOffWatch(suspect, result.Reply)
	case ProbeCrashed:
		suspect.crashed = true
		t.host.recordLateness(NodeLate{Incarnation: result.Incarnation, Silence: health.LateTimeout})
		t.host.activateStandbys(result.Incarnation, store.ClaimCrash, 0)
	}
}
