package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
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

// tryOptionalClaim reports whether the planner lets this node take the room name from a running owner.
func (t *takeovers) tryOptionalClaim(name string) bool {
	return t.planner.TryTakeover(t.uptime, t.load.describeTakeover(name))
}

// claimFromIsolatedOwners takes the rooms whose standby this node is from the owners that have lost the store.
// Their media continues under votes, so no client asks for that.
func (t *takeovers) claimFromIsolatedOwners() {
	if t.leases.CountLapsed(maps.Keys(t.directory.nodes), lease.OutageTimeout) == 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(t.replicas)) {
		if local := t.replicas[name]; local.canActivate() && !t.isDraining && !local.isAwaitingLinks(t.uptime) {
			if claim := t.decideIsolationTakeover(t.directory.getOwner(name)); claim != nil {
				t.router.requestClaim(claim)
			}
		}
	}
}

// isAwaitingLinks reports whether the standby is so new that a claim would cut off some of the room's clients.
func (l *localReplica) isAwaitingLinks(now time.Duration) bool {
	return now-l.namedAt < minStandbyAge && (l.report.IsNegotiating || l.report.HasSingleLinkClient)
}

// decideIsolationTakeover returns a claim of the room in entry, whose owner may still forward it, or nil.
func (t *takeovers) decideIsolationTakeover(entry ownerEntry) *store.Claim {
	owner := entry.Owner.Incarnation
	lapse := t.leases.FindLapse(owner, lease.OutageTimeout)
	if lapse == nil {
		return nil
	}
	if t.leases.FindLapse(owner, maxIsolationDuration) == nil && !t.tryOptionalClaim(entry.Room) {
		return nil
	}
	return t.buildClaim(RoomID{Name: entry.Room, Epoch: entry.Epoch}, store.ClaimIsolated, lapse)
}

// evacuateStutteringOwners activates the standbys of the owners that stutter.
func (t *takeovers) evacuateStutteringOwners() {
	for _, name := range slices.Sorted(maps.Keys(t.replicas)) {
		local, owner := t.replicas[name], t.directory.nodes[t.directory.getOwner(name).Owner.Incarnation]
		if owner != nil && owner.isStuttering && local.canActivate() && !t.host.maySplitRoom(local) && t.tryOptionalClaim(name) {
			t.host.activateStandby(local, store.ClaimEvacuation)
		}
	}
}

// shouldReplaceSilentOwner takes a room in which most clients have reported since reportedAt that they receive nothing
// from the owner in entry. A running owner must confirm that it has heard no client at all since before that, or be as slow
// for this node without a common overload. Otherwise the cause is at these clients, which need a relay or only time.
func (t *takeovers) shouldReplaceSilentOwner(entry ownerEntry, reportedAt time.Duration) bool {
	if !t.isOwnerRunning(entry.Owner.Incarnation) {
		return true
	}
	owner := t.suspects[entry.Owner.Incarnation]
	if owner.isSlow(t.uptime) && !t.mayLoseProbes(owner) {
		return t.uptime-reportedAt >= silenceConfirmationDelay && t.tryOptionalClaim(entry.Room)
	}
	if !owner.isAnswering || owner.silentSince > min(reportedAt, owner.aliveAt)-reachability.NodeSilenceTimeout {
		return false
	}
	silentRoomCount := 0
	for name := range t.directory.roomsByOwner[entry.Owner.Incarnation] {
		if local := t.replicas[name]; local != nil && local.number != 0 {
			silentRoomCount += min(local.report.SilentCount, 1)
		}
	}
	isConfirmed := silentRoomCount >= minIndependentRoomCount || owner.aliveAt-reportedAt >= silenceConfirmationDelay
	// Any node is better than one that no client reaches.
	return isConfirmed && t.planner.TryMove(t.uptime, entry.Room, t.self.Incarnation, store.ClaimUnreachable)
}
