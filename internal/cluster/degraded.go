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
func (v *view) hasDegradedTimedOut() bool {
	return v.degraded && v.uptime-v.degradedChangedAt >= lease.OutageTimeout
}

// searchForClaimer asks the standbys and one more peer per sweepInterval whether they can claim. It offers that
// peer the rooms that this node owns but has not loaded.
func (m *mover) searchForClaimer() {
	if !m.leases.HasOutage(m.now) || m.uptime < m.nextClaimerSearchAt || len(m.peers) == 0 {
		return
	}
	if m.nextClaimerSearchAt = m.uptime + sweepInterval; !m.hasDegradedTimedOut() && m.degraded {
		m.nextClaimerSearchAt = min(m.nextClaimerSearchAt, m.degradedChangedAt+lease.OutageTimeout)
	}
	// Without the store, this node still lists the peers that have failed since.
	peers := preferNodes(m.peers, isUnsuspected)
	m.claimerSearchCount++
	peer := peers[(placement.Hash(m.self.Incarnation)+m.claimerSearchCount)%uint64(len(peers))].Node
	if m.hasDegradedTimedOut() && (len(m.running) > 0 || len(m.listActivatedRooms()) > 0) {
		m.host.pollClaimers(peer)
	}
	handover := Handover{Reason: store.ClaimOrphan}
	// Only a peer may have told of a claim whose reply was lost.
	names := slices.AppendSeq(slices.Collect(maps.Keys(m.directory.roomsByOwner[m.self.Incarnation])), maps.Keys(m.directory.ahead))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if entry := m.directory.getOwner(name); entry.Owner == m.self && m.running[name] == nil {
			handover.Rooms = append(handover.Rooms, RoomID{Name: name, Epoch: entry.Epoch})
		}
	}
	if len(handover.Rooms) > 0 {
		m.handovers = append(m.handovers, SendHandover{Target: peer, Handover: handover})
	}
}

// listActivatedRooms returns the rooms whose standby has activated on this node, and has yet to claim.
func (m *mover) listActivatedRooms() (ids []RoomID) {
	for _, name := range slices.Sorted(maps.Keys(m.pendingReplicas)) {
		if local := m.replicas[name]; local.number != 0 && local.claimReason != "" {
			ids = append(ids, RoomID{Name: name, Epoch: local.epoch})
		}
	}
	return ids
}

// pollClaimers asks peer whether it can claim. It asks the standbys too, unless no vote has shown that any node has the store.
func (a *Agent) pollClaimers(peer store.Node) {
	a.getFeedTarget(peer).isPollDue = true
	if _, hasStore := a.reporter.getPeerWithStore(); !hasStore && a.permit.IsValid(a.now) {
		return
	}
	for _, target := range a.feedTargets {
		target.isPollDue = target.isPollDue || len(target.followers) > 0
	}
}

// handOverIfDegraded takes a node that can claim. It gets the rooms whose standby it is, and replaces the standbys that cannot claim.
// It also gets the rooms that this node has activated, whose clients have media and therefore search only slowly.
func (m *mover) handOverIfDegraded(claimer *feedTarget) {
	if !m.hasDegradedTimedOut() {
		return
	}
	for _, id := range m.listActivatedRooms() {
		if m.directory.getOwner(id.Name).Owner != claimer.node {
			handover := m.handovers.getHandover(claimer.node, store.ClaimOrphan)
			handover.Rooms = append(handover.Rooms, id)
		}
	}
	for _, running := range m.listRunning() {
		switch standby := running.standby; {
		case standby != nil && standby.target == claimer:
			if m.uptime >= running.claimDeadline {
				m.askToClaim(running, claimer.node, store.ClaimIsolated, nil)
			}
		case (standby == nil || !standby.target.canClaim) && m.canTakeRooms(claimer.node.Incarnation):
			m.standbys.setStandby(running, claimer.node.URL)
			m.host.sendStatus(running)
			// Only a planned move makes the clients link at once, and thus before the sweep.
			if m.moves[running.id.Name] == nil && !m.isDraining {
				m.startMove(running, claimer.node, store.ClaimIsolated)
			}
		}
	}
}
