package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A move away from a node that still runs is optional, and needs a grant of the budget.
const (
	// A client whose own link has stalled sends its report when the stall ends, and withdraws it one round trip later.
	// A report therefore has to last for silenceConfirmationDelay, unless minIndependentRoomCount rooms have one at once.
	silenceConfirmationDelay = 300 * time.Millisecond
	minIndependentRoomCount  = 4
	// reportedSilence is how long an SDK waits at most before it reports its owner as silent.
	reportedSilence = 500 * time.Millisecond
)

// chargeOptionalClaims takes an update that the directory has not applied yet.
func (a *Agent) chargeOptionalClaims(update store.Update) {
	for _, ownership := range update.Ownerships {
		if a.directory.isLoaded() && ownership.Epoch != a.directory.watched[ownership.Room].Epoch {
			a.planner.RecordClaim(a.uptime, ownership)
		}
	}
}

// describeTakeover returns what the planner needs to decide this node's claim of the room name.
func (a *Agent) describeTakeover(name string) planner.Takeover {
	owner, local := a.directory.nodes[a.directory.getOwner(name).Owner.Incarnation], a.replicas[name]
	return planner.Takeover{
		Room: name, Load: a.predictRoomLoad(name), IsMeasured: local != nil && local.fedLoad > 0,
		Self:              a.describeSelf(),
		IsOwnerOverloaded: owner != nil && owner.Overloaded, IsLatenessCommon: a.isLatenessCommon,
	}
}

// tryOptionalClaim reports whether the planner lets this node take the room name from a running owner.
func (a *Agent) tryOptionalClaim(name string) bool {
	return a.planner.TryTakeover(a.uptime, a.describeTakeover(name))
}

// claimFromIsolatedOwners takes the rooms whose standby this node is from the owners that have lost the store.
// Their media continues under votes, so no client asks for that.
func (a *Agent) claimFromIsolatedOwners() {
	if a.leases.CountLapsed(maps.Keys(a.directory.nodes), lease.OutageTimeout) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(a.replicas)) {
		if local := a.replicas[name]; local.canActivate() && !a.isDraining {
			if claim := a.decideIsolationTakeover(a.directory.getOwner(name)); claim != nil {
				a.getRoute(name).requestedClaim = claim
			}
		}
	}
}

// decideIsolationTakeover returns a claim of the room in entry, whose owner may still forward it, or nil.
func (a *Agent) decideIsolationTakeover(entry ownerEntry) *store.Claim {
	owner := entry.Owner.Incarnation
	lapse := a.leases.FindLapse(owner, lease.OutageTimeout)
	if lapse == nil {
		return nil
	}
	if a.leases.FindLapse(owner, maxIsolationDuration) == nil && !a.tryOptionalClaim(entry.Room) {
		return nil
	}
	return a.buildClaim(RoomID{Name: entry.Room, Epoch: entry.Epoch}, store.ClaimIsolated, lapse)
}

// evacuateStutteringOwners activates the standbys of the owners that stutter.
func (a *Agent) evacuateStutteringOwners() {
	for _, name := range slices.Sorted(maps.Keys(a.replicas)) {
		local, owner := a.replicas[name], a.directory.nodes[a.directory.getOwner(name).Owner.Incarnation]
		if owner != nil && owner.isStuttering && local.canActivate() && !a.maySplitRoom(local) && a.tryOptionalClaim(name) {
			a.activateStandby(local, store.ClaimEvacuation)
		}
	}
}

// shouldReplaceSilentOwner takes a room in which most clients have reported since reportedAt that they receive nothing
// from the owner in entry. A running owner must confirm that it has heard no client at all since before that, or be as slow
// for this node without a common overload. Otherwise the cause is at these clients, which need a relay or only time.
func (a *Agent) shouldReplaceSilentOwner(entry ownerEntry, reportedAt time.Duration) bool {
	if !a.isOwnerRunning(entry.Owner.Incarnation) {
		return true
	}
	owner := a.suspects[entry.Owner.Incarnation]
	if owner.isSlow(a.uptime) && !a.mayLoseProbes(owner) {
		return a.uptime-reportedAt >= silenceConfirmationDelay && a.tryOptionalClaim(entry.Room)
	}
	if !owner.isAnswering || owner.silentSince > min(reportedAt, owner.aliveAt)-reachability.NodeSilenceTimeout {
		return false
	}
	silentRoomCount := 0
	for name := range a.directory.roomsByOwner[entry.Owner.Incarnation] {
		if local := a.replicas[name]; local != nil && local.number != 0 {
			silentRoomCount += min(local.report.SilentCount, 1)
		}
	}
	isConfirmed := silentRoomCount >= minIndependentRoomCount || owner.aliveAt-reportedAt >= silenceConfirmationDelay
	// Any node is better than one that no client reaches.
	return isConfirmed && a.planner.TryMove(a.uptime, entry.Room, a.self.Incarnation, store.ClaimUnreachable)
}
