package cluster

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/mod/semver"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// A drain that cannot hand over every room ends after exitTimeout without progress, or after maxExitDuration,
	// which is below the 30 s that Kubernetes allows. The rest move as after a crash.
	exitTimeout     = 6 * time.Second
	maxExitDuration = 20 * time.Second
	// drainFillRatio is the multiple of the mean utilization up to which a drain fills a preferred target.
	drainFillRatio = 1.1
)

// drainState describes the current drain, or the last one.
type drainState struct {
	active    bool
	startedAt time.Duration
	// exiting is set by a Drain with Exit, which cannot be undone.
	exiting         bool
	exitRequestedAt time.Duration
	// progressAt is when a room last started its first preparation, rejected a target, or was handed over.
	progressAt time.Duration
	// fastClientCount is the number of clients in the rooms that were prepared within fastPreparationDuration.
	fastClientCount int
	// requestedLoad is that of the rooms whose targets have been asked to claim.
	requestedLoad int64
}

func (a *Agent) handleDrain(drain Drain) {
	if !a.drain.active {
		a.drain, a.record.nextAt = drainState{active: true, startedAt: a.uptime}, 0
		for _, running := range a.running {
			running.rejectedTargets = nil
		}
	}
	if drain.Exit && !a.drain.exiting {
		a.drain.exiting, a.drain.exitRequestedAt = true, a.uptime
	}
}

// handleUndrain leaves the drain's moves, which have no time left, to expireMoves.
func (a *Agent) handleUndrain() {
	if a.drain.active && !a.drain.exiting {
		a.drain.active, a.record.nextAt = false, 0
	}
}

// CanExit reports whether a Drain with Exit has done what it can. The owners release the node's standbys.
func (a *Agent) CanExit() bool {
	isIdle := len(a.replicas) == 0 && len(a.routes) == 0
	hasNoTarget := len(a.replicas) == len(a.running) && len(a.peers) == 0
	deadline := min(max(a.drain.exitRequestedAt, a.drain.progressAt)+exitTimeout, a.drain.exitRequestedAt+maxExitDuration)
	return a.drain.exiting && (isIdle || hasNoTarget || a.uptime >= deadline)
}

// canClaim reports whether the node's drain, if any, allows a claim of the room in entry. A node that
// stays must recover its own orphans, because no other node takes them while its lease is renewed. An activated
// standby already carries the media.
func (a *Agent) canClaim(entry ownerEntry) bool {
	return !a.drain.active || a.isActivated(entry.Room) || entry.Owner == a.self && !a.drain.exiting
}

func (a *Agent) drainRooms() {
	if !a.drain.active || len(a.running) == 0 {
		return
	}
	a.readLeases()
	a.assignDrainTargets()
	a.startPreparations()
}

// assignDrainTargets gives a target to each room that needs one, the largest room first.
func (a *Agent) assignDrainTargets() {
	rooms := a.listLargestRooms(a.needsDrainTarget)
	if len(rooms) == 0 {
		return
	}
	peerLoad, peerCapacity := sumLoadAndCapacity(preferNodes(a.peers, a.regions.isLocal))
	plan := drainPlan{addedLoad: map[*nodeEntry]int64{}, meanUtilization: float64(peerLoad+a.load) / float64(max(peerCapacity, 1))}
	for _, running := range rooms {
		if len(a.peers) == 0 {
			a.cancelMove(running, "is draining or not renewing its lease")
		} else {
			a.assignDrainTarget(running, plan)
		}
	}
}

func (a *Agent) needsDrainTarget(running *runningRoom) bool {
	move := a.moves[running.id.Name]
	switch {
	case move == nil:
		return len(a.peers) > 0
	case !a.canTakeRooms(move.target.Incarnation), move.preparation == preparationRejected:
		return true
	case running.claimDeadline != 0:
		return a.uptime >= running.claimDeadline
	default:
		// A move from before the drain would wait for every client.
		return move.preparation == preparationNone
	}
}

// drainPlan has the load that the rooms assigned in one Step will add to their targets.
type drainPlan struct {
	addedLoad       map[*nodeEntry]int64
	meanUtilization float64
}

func (p drainPlan) predictUtilization(node *nodeEntry, roomLoad int64) float64 {
	return node.getUtilization(node.Load + p.addedLoad[node] + roomLoad)
}

func (p drainPlan) staysBalanced(node *nodeEntry, roomLoad int64) bool {
	limit := max(drainFillRatio*p.meanUtilization, p.meanUtilization+node.getUtilization(significantLoad))
	return p.predictUtilization(node, roomLoad) <= limit && node.hasCapacityFor(p.addedLoad[node]+roomLoad)
}

// assignDrainTarget chooses among the nodes that stay balanced: first one that has already been
// restarted, then the room's standby, which saves a handshake. Otherwise it takes the least utilized.
func (a *Agent) assignDrainTarget(running *runningRoom, plan drainPlan) {
	var failedTargets []string
	if previous := a.moves[running.id.Name]; previous != nil {
		if failedTargets = previous.failedTargets; previous.preparation > preparationQueued {
			failedTargets = append(failedTargets, previous.target.Incarnation)
		}
	}
	isUntried := func(node *nodeEntry) bool { return !slices.Contains(failedTargets, node.Incarnation) }
	if !slices.ContainsFunc(a.peers, isUntried) {
		failedTargets = failedTargets[len(failedTargets)-1:]
	}
	keepsMediaOnlyClients := func(node *nodeEntry) bool { return running.isOnlyTargetOfBlockedPage(node.Node) }
	nodes := preferNodes(a.peers, a.leases.isCurrent, a.matchBestRejectedTarget(running), isUntried, keepsMediaOnlyClients, isNotStalling, func(node *nodeEntry) bool { return !node.Overloaded })
	nodes = a.preferNearbyNodes(nodes, running, func(node *nodeEntry) bool { return node.hasCapacityFor(plan.addedLoad[node] + running.load) })
	if balanced := filterNodes(nodes, func(node *nodeEntry) bool { return plan.staysBalanced(node, running.load) }); len(balanced) > 0 {
		nodes = preferNodes(balanced, a.hasNewerVersion, a.hasStartedRecently, func(node *nodeEntry) bool { return node.URL == running.standbyURL })
	}
	target := slices.MinFunc(nodes, func(x, y *nodeEntry) int {
		return cmp.Compare(plan.predictUtilization(x, running.load), plan.predictUtilization(y, running.load))
	})
	plan.addedLoad[target] += running.load

	a.finishMove(running.id.Name, "had not claimed when the owner's drain took over")
	a.moves[running.id.Name] = &move{target: target.Node, reason: store.ClaimHandover, failedTargets: failedTargets, preparation: preparationQueued}
	running.claimDeadline = 0
}

func (a *Agent) hasNewerVersion(node *nodeEntry) bool {
	return semver.Compare(node.Version, a.config.Version) > 0
}

// hasStartedRecently reports whether node is less than half as old as this one. In a rolling restart,
// in any order, those are the nodes that will not drain again.
func (a *Agent) hasStartedRecently(node *nodeEntry) bool {
	return node.firstSeenAt > a.uptime/2
}
