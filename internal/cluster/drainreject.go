package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// A drain rejects a target to which some clients have not linked, and tries the next one. If none is left, it
// takes the one that most clients reached.
const (
	maxRejectedTargets = 3
	// exitSearchTimeout leaves an exiting node time for two more preparations and a claim before maxExitDuration.
	exitSearchTimeout = 8 * time.Second
)

type rejectedTarget struct {
	node          store.Node
	unlinkedCount int
}

// rejectDrainTarget takes a room that is prepared for current, and reports whether it gets another target.
func (a *Agent) rejectDrainTarget(running *runningRoom, current *move, unlinkedCount int) bool {
	if running.isOnlyTargetOfBlockedPage(current.target) {
		unlinkedCount = 0
	}
	if current.preparation == preparationStarted && unlinkedCount > 0 && !running.hasRejected(current.target) {
		running.rejectedTargets = slices.Insert(running.rejectedTargets, 0, rejectedTarget{node: current.target, unlinkedCount: unlinkedCount})
		if a.canTryAnotherTarget(running) || running.findBestRejectedTarget() != current.target {
			current.preparation, a.drain.progressAt = preparationRejected, a.uptime
		}
	}
	return current.preparation == preparationRejected
}

// isOnlyTargetOfBlockedPage reports whether a client that cannot signal would expire on any target but node.
func (r *runningRoom) isOnlyTargetOfBlockedPage(node store.Node) bool {
	return r.size.HasMediaOnlyClient && node.URL == r.standbyURL
}

func (r *runningRoom) hasRejected(node store.Node) bool {
	return slices.ContainsFunc(r.rejectedTargets, func(rejected rejectedTarget) bool { return rejected.node == node })
}

// findBestRejectedTarget prefers the most recent of equals, to which the clients still have links.
func (r *runningRoom) findBestRejectedTarget() store.Node {
	return slices.MinFunc(r.rejectedTargets, func(x, y rejectedTarget) int { return cmp.Compare(x.unlinkedCount, y.unlinkedCount) }).node
}

func (a *Agent) canTryAnotherTarget(running *runningRoom) bool {
	hasTime := !a.drain.exiting || a.uptime-a.drain.exitRequestedAt < exitSearchTimeout
	return hasTime && len(running.rejectedTargets) < maxRejectedTargets &&
		slices.ContainsFunc(a.peers, func(node *nodeEntry) bool { return !running.hasRejected(node.Node) && a.acceptsFeeds(node) })
}

// matchBestRejectedTarget returns a filter that matches no node, unless the room has just rejected its last target.
func (a *Agent) matchBestRejectedTarget(running *runningRoom) func(*nodeEntry) bool {
	previous := a.moves[running.id.Name]
	isExhausted := len(running.rejectedTargets) > 0 && previous != nil && previous.preparation == preparationRejected && !a.canTryAnotherTarget(running)
	return func(node *nodeEntry) bool { return isExhausted && node.Node == running.findBestRejectedTarget() }
}
