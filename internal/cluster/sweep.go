package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const sweepInterval = time.Second

// sweepOrphans claims the rooms that nobody runs and no client asks for, so that their sessions
// expire and they are deleted. It also removes the records of nodes whose leases have lapsed.
func (a *Agent) sweepOrphans() {
	if a.uptime < a.nextSweepAt || a.drain.exiting {
		return
	}
	a.nextSweepAt = a.uptime + sweepInterval
	a.directory.expireRemovedNodes(a.uptime)
	a.readLeases()
	for incarnation, rooms := range a.directory.roomsByOwner {
		if incarnation == a.self.Incarnation || a.leases.findLapse(incarnation, a.leases.limits.orphan) != nil {
			for name := range rooms {
				a.claimIfOrphaned(name)
			}
		}
	}
	a.removeLapsedNodes()
}

func (a *Agent) claimIfOrphaned(name string) {
	if a.running[name] != nil || a.routes[name] != nil {
		return
	}
	entry := a.directory.getOwner(name)
	lapse := a.leases.findLapse(entry.Owner.Incarnation, a.leases.limits.orphan)
	if entry.Epoch != 0 && (entry.Owner == a.self || lapse != nil && a.isSweeperOf(name)) {
		a.getRoute(name).requestedClaim = a.buildClaim(RoomID{Name: name, Epoch: entry.Epoch}, store.ClaimOrphan, lapse)
	}
}

func (a *Agent) removeLapsedNodes() {
	incarnations := slices.AppendSeq(slices.Collect(maps.Keys(a.directory.nodes)), maps.Keys(a.leases.revisions))
	limit := a.leases.limits.orphan
	incarnations = slices.DeleteFunc(incarnations, func(incarnation string) bool {
		return a.leases.findLapse(incarnation, limit) == nil || !a.isSweeperOf(incarnation)
	})
	slices.Sort(incarnations)
	for _, incarnation := range slices.Compact(incarnations) {
		a.emit(RemoveNode{Lapse: store.Lapse{Incarnation: incarnation, Revision: limit}})
	}
}

// isSweeperOf reports whether this is the one node that sweeps key, a room's name or an incarnation.
func (a *Agent) isSweeperOf(key string) bool {
	return !a.drain.active && a.isSelf(slices.MinFunc(a.listActiveNodes(), orderByHash(key)))
}
