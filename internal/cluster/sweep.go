package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/permit"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/platform/socketid"
	"github.com/wovenleaf/rsfu/internal/store"
)

const sweepInterval = time.Second

// SweepNode is the Effect that unregisters a node whose lease has lapsed.
type SweepNode struct{ Lapse store.Lapse }

func (SweepNode) isEffect() {}

// sweepOrphans claims the rooms that nobody runs and no client asks for, so that their sessions
// expire and they are deleted. It also unregisters the nodes whose leases have lapsed.
func (a *Agent) sweepOrphans() {
	if a.uptime < a.nextSweepAt || a.isExiting {
		return
	}
	a.nextSweepAt = a.uptime + sweepInterval
	a.planner.ResizeBudget(a.uptime, len(a.directory.nodes), a.directory.getLargestRoomCount())
	a.evacuateStutteringOwners()
	a.expireStandbys()
	a.readLeases()
	for incarnation, rooms := range a.directory.roomsByOwner {
		if incarnation == a.self.Incarnation || a.leases.FindLapse(incarnation, lease.OrphanTimeout) != nil {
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
	lapse := a.leases.FindLapse(entry.Owner.Incarnation, lease.OrphanTimeout)
	if entry.Epoch != 0 && (entry.Owner == a.self || lapse != nil && a.isSweeperOf(name, entry.HomeRegion)) {
		a.getRoute(name).requestedClaim = a.buildClaim(RoomID{Name: name, Epoch: entry.Epoch}, store.ClaimOrphan, lapse)
	}
}

func (a *Agent) sweepLapsedNodes() {
	// A lagging watch may not have delivered the record of a lapsed node.
	if a.directory.revision < a.leases.GetRevisionAt(a.uptime-lease.OrphanTimeout) {
		return
	}
	incarnations := slices.Collect(a.leases.ListIncarnations())
	for _, node := range a.directory.listKnownNodes() {
		incarnations = append(incarnations, node.Incarnation)
	}
	slices.Sort(incarnations)
	for _, incarnation := range slices.Compact(incarnations) {
		lapse, node := a.leases.FindLapse(incarnation, lease.OrphanTimeout), a.directory.findKnownNode(incarnation)
		switch {
		case lapse == nil:
		case node != nil && a.isSuccessorOf(node):
			a.emit(RemoveNode{Lapse: *lapse})
		// If every running node is drained, each of them sweeps.
		case len(a.peers) > 0 && !a.isSweeperOf(incarnation, ""):
		case node == nil || node.Swept && a.advanceRemoval(node):
			a.emit(RemoveNode{Lapse: *lapse})
		case !node.Swept:
			a.emit(SweepNode{Lapse: *lapse})
		}
	}
}

// isSuccessorOf reports whether this node could not run unless lapsed had exited. Outside Linux a record has no
// PeerSocket, so only its URL is compared.
func (a *Agent) isSuccessorOf(lapsed *nodeEntry) bool {
	return lapsed.URL == a.self.URL && (lapsed.PeerSocket == socketid.ID{} || a.config.PeerSocket.Excludes(lapsed.PeerSocket))
}

// advanceRemoval reports whether no permit, its own included, can rest on a vote of swept any longer.
func (a *Agent) advanceRemoval(swept *nodeEntry) bool {
	if swept.canJoinQuorum(a.directory.listKnownNodes()) {
		swept.removableAt = 0
		return a.uptime-swept.firstSeenAt > addClockDrift(permit.MaxStorelessDuration)
	}
	swept.removableAt = cmp.Or(swept.removableAt, a.uptime+addClockDrift(permit.Duration))
	return a.uptime >= swept.removableAt
}

// isSweeperOf reports whether this node sweeps key, a room's name or an incarnation. A stalling node leaves its share
// to the others, because leases age slowly on its clock.
func (a *Agent) isSweeperOf(key, homeRegion string) bool {
	isInHomeRegion := func(node *nodeEntry) bool { return placement.IsSameRegion(node.Region, homeRegion) }
	return !a.isDraining && a.isSelf(slices.MinFunc(preferNodes(a.listActiveNodes(), isNotStalling, isInHomeRegion), orderByHash(key)))
}
