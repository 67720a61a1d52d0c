package cluster

import (
	"maps"
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/cluster/placement"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A degraded node's rooms are normally taken because its lease lapses. It hands them over itself in case they are not:
// its renewals may commit while their replies time out, or its standbys and the sweeper may lack the store too.

// hasDegradedTimedOut reports whether the node has kept its rooms without the store for long enough.
func (a *Agent) hasDegradedTimedOut() bool {
	return a.degraded && a.uptime-a.degradedChangedAt >= lease.OutageTimeout
}

// searchForClaimer asks the standbys and one more peer per sweepInterval whether they can claim. It offers that
// peer the rooms that this node owns but has not loaded.
func (a *Agent) searchForClaimer() {
	if !a.leases.HasOutage(a.now) || a.uptime < a.nextClaimerSearchAt || len(a.peers) == 0 {
		return
	}
	a.nextClaimerSearchAt = a.uptime + sweepInterval
	peer := a.peers[(placement.Hash(a.self.Incarnation)+uint64(a.uptime/sweepInterval))%uint64(len(a.peers))].Node
	if a.hasDegradedTimedOut() && len(a.running) > 0 {
		a.getFeedTarget(peer).isPollDue = true
		for _, target := range a.feedTargets {
			target.isPollDue = target.isPollDue || len(target.followers) > 0
		}
	}
	handover := Handover{Reason: store.ClaimOrphan}
	for _, name := range slices.Sorted(maps.Keys(a.directory.roomsByOwner[a.self.Incarnation])) {
		if entry := a.directory.getOwner(name); entry.Owner == a.self && a.running[name] == nil {
			handover.Rooms = append(handover.Rooms, RoomID{Name: name, Epoch: entry.Epoch})
		}
	}
	if len(handover.Rooms) > 0 {
		a.handovers = append(a.handovers, SendHandover{Target: peer, Handover: handover})
	}
}

// handOverIfDegraded takes a node that can claim. It gets the rooms whose standby it is, and replaces the standbys that cannot claim.
func (a *Agent) handOverIfDegraded(claimer *feedTarget) {
	if !a.hasDegradedTimedOut() {
		return
	}
	for _, running := range a.listRunning() {
		switch standby := running.standby; {
		case standby != nil && standby.target == claimer:
			if a.uptime >= running.claimDeadline {
				a.requestClaim(running, claimer.node, store.ClaimIsolated, nil)
			}
		case (standby == nil || !standby.target.canClaim) && a.canTakeRooms(claimer.node.Incarnation):
			a.setStandby(running, claimer.node.URL)
			a.sendStatus(running)
		}
	}
}
