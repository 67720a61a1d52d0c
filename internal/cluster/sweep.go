package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	sweepInterval = time.Second
	// sweptNodeRetention is how long a swept node counts as isolated. After that it counts as gone.
	sweptNodeRetention = 10 * time.Minute
)

// SweepNode is the Effect that unregisters a node whose lease has lapsed.
type SweepNode struct{ Lapse store.Lapse }

func (SweepNode) isEffect() {}

// sweepOrphans claims the rooms that nobody runs and no client asks for, so that their sessions
// expire and they are deleted. It also unregisters the nodes whose leases have lapsed.
func (a *Agent) sweepOrphans() {
	if a.uptime < a.nextSweepAt || a.drain.exiting {
		return
	}
	a.nextSweepAt = a.uptime + sweepInterval
	a.expireStandbys()
	a.readLeases()
	for incarnation, rooms := range a.directory.roomsByOwner {
		if incarnation == a.self.Incarnation || a.leases.findLapse(incarnation, a.leases.limits.orphan) != nil {
			for name := range rooms {
				a.claimIfOrphaned(name)
			}
		}
	}
	a.sweepLapsedNodes()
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

func (a *Agent) sweepLapsedNodes() {
	limit := a.leases.limits.orphan
	// A lagging watch may not have delivered the record of a lapsed node.
	if a.directory.revision < limit {
		return
	}
	incarnations := slices.Collect(maps.Keys(a.leases.revisions))
	for _, node := range a.directory.listKnownNodes() {
		incarnations = append(incarnations, node.Incarnation)
	}
	slices.Sort(incarnations)
	for _, incarnation := range slices.Compact(incarnations) {
		lapse := a.leases.findLapse(incarnation, limit)
		if lapse == nil || !a.isSweeperOf(incarnation) {
			continue
		}
		if node := a.directory.findKnownNode(incarnation); node == nil || a.isGone(node) {
			a.emit(RemoveNode{Lapse: *lapse})
		} else if !node.Swept {
			a.emit(SweepNode{Lapse: *lapse})
		}
	}
}

// isGone reports whether a lapsed node no longer counts as isolated: a running node has its URL, or its retention is over.
func (a *Agent) isGone(lapsed *nodeEntry) bool {
	successor := a.peersByURL[lapsed.URL]
	isReplaced := lapsed.URL == a.self.URL || successor != nil && successor != lapsed
	return isReplaced || lapsed.Swept && a.uptime-lapsed.firstSeenAt > sweptNodeRetention
}

// isSweeperOf reports whether this is the one node that sweeps key, a room's name or an incarnation.
func (a *Agent) isSweeperOf(key string) bool {
	return !a.drain.active && a.isSelf(slices.MinFunc(a.listActiveNodes(), orderByHash(key)))
}
