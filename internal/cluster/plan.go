package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// rebalanceDelay follows a change of the peers or an outage of the store. It outlasts a
	// takeover and the handshakes of the new standbys.
	rebalanceDelay = 3 * time.Second
	// drainRebalanceDelay follows the start of a peer's drain. It outlasts one step of a rolling restart,
	// whose next drain fills the restarted node anyway.
	drainRebalanceDelay = 20 * time.Second
)

// planMoves offers the rooms that the planner chooses.
func (m *mover) planMoves() {
	published := m.directory.nodes[m.self.Incarnation]
	if !m.planner.IsDue(m.uptime, m.stalls.keepsStalling(m.now)) || m.isDraining || published == nil {
		return
	}
	snapshot := planner.Snapshot{
		Self:       m.load.describeSelf(),
		Rooms:      make([]planner.Room, 0, len(m.running)),
		ExcessLoad: m.load.getExcessLoad(), IsCurrent: m.isDirectoryCurrent() && !published.hasLapsed,
		// A node without the store, or with a late watch, cannot tell whether its standbys stall too.
		KeepsStalling: m.stalls.keepsStalling(m.now) && !m.degraded && !m.reporter.mayHaveUnreadReports(),
	}
	snapshot.Peers, snapshot.RemoteRegions = m.groupPeersByRegion(m.describePeer)
	mayMoveRelayed := !m.degraded && !published.wasRecentlyOverloaded(m.uptime)
	for name, running := range m.running {
		room := planner.Room{
			Name: name, Load: running.load, ParticipantCount: running.size.ParticipantCount, IsMoving: m.moves[name] != nil || m.uptime < running.claimDeadline,
			HomeRegion: running.homeRegion, StandbyID: m.getPeerID(running.standbyURL), Arrival: m.replicas[name].arrival,
			IsPinned: running.pinned, IsReconnecting: running.size.ReconnectingCount > 0,
		}
		if running.size.RelayURL != "" && m.uptime-running.relayedSince >= relayedMoveDelay && mayMoveRelayed && running.size.ReconnectingCount == 0 {
			room.IsRelayed, room.RelayID = true, m.getPeerID(running.size.RelayURL)
		}
		snapshot.Rooms = append(snapshot.Rooms, room)
	}
	for _, move := range m.planner.PlanMoves(m.uptime, snapshot) {
		// A node of release 0.3.0 reads neither reports nor offers.
		if target := m.directory.nodes[move.TargetID]; !target.ReadsReports {
			m.startOfferedMove(move.Offer, target.Node)
		} else {
			handover := m.handovers.getHandover(target.Node, "")
			handover.Sender, handover.Offers = m.self.Incarnation, append(handover.Offers, move.Offer)
		}
	}
}

// handleOffers takes the offers and the acceptances in handover.
func (m *mover) handleOffers(handover Handover) {
	sender := m.directory.nodes[handover.Sender]
	if sender == nil || m.isDraining {
		return
	}
	for _, offer := range handover.Accepted {
		m.startOfferedMove(offer, sender.Node)
	}
	self := m.load.describeSelf()
	self.IsHealthy = self.IsHealthy && !m.degraded
	if accepted := m.planner.AcceptOffers(m.uptime, self, handover.Offers); len(accepted) > 0 {
		reply := m.handovers.getHandover(sender.Node, "")
		reply.Sender, reply.Accepted = m.self.Incarnation, append(reply.Accepted, accepted...)
	}
}

func (m *mover) startOfferedMove(offer planner.Offer, target store.Node) {
	running := m.running[offer.Room]
	if running != nil && m.moves[offer.Room] == nil && m.uptime >= running.claimDeadline && m.planner.TryMove(m.uptime, offer.Room, target.Incarnation, offer.Reason) {
		m.startMove(running, target, offer.Reason)
	}
}

func (v *view) describePeer(node *nodeEntry) planner.Node {
	isHealthy := !node.Overloaded && !node.Stalling && !node.isSuspected && v.hasCurrentLease(node)
	return planner.Node{ID: node.Incarnation, URL: node.URL, Load: node.Load, Capacity: node.Capacity, ConfiguredCapacity: node.getConfiguredCapacity(), IsHealthy: isHealthy}
}

// getRebalanceDelay compares peers with previousPeers, whose entries have the current records.
func getRebalanceDelay(previousPeers, peers []*nodeEntry) time.Duration {
	switch {
	case slices.ContainsFunc(previousPeers, func(node *nodeEntry) bool { return node.Draining }):
		return drainRebalanceDelay
	case !slices.Equal(previousPeers, peers):
		return rebalanceDelay
	default:
		return 0
	}
}
