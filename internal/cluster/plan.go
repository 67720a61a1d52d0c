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
func (a *Agent) planMoves() {
	published := a.directory.nodes[a.self.Incarnation]
	if !a.planner.IsDue(a.uptime, a.stalls.keepsStalling(a.now)) || a.isDraining || published == nil {
		return
	}
	snapshot := planner.Snapshot{
		Self:       a.describeSelf(),
		Rooms:      make([]planner.Room, 0, len(a.running)),
		ExcessLoad: a.meter.GetExcessLoad(a.load), IsCurrent: a.isDirectoryCurrent() && !published.hasLapsed,
		// A node without the store, or with a late watch, cannot tell whether its standbys stall too.
		KeepsStalling: a.stalls.keepsStalling(a.now) && !a.degraded && !a.mayHaveUnreadReports(),
	}
	snapshot.Peers, snapshot.RemoteRegions = a.groupPeersByRegion(a.describePeer)
	mayMoveRelayed := !a.degraded && !published.wasRecentlyOverloaded(a.uptime)
	for name, running := range a.running {
		room := planner.Room{
			Name: name, Load: running.load, ParticipantCount: running.size.ParticipantCount, IsMoving: a.moves[name] != nil || a.uptime < running.claimDeadline,
			HomeRegion: running.homeRegion, StandbyID: a.getPeerID(running.standbyURL), Arrival: a.replicas[name].arrival,
			IsPinned: running.pinned, IsReconnecting: running.size.ReconnectingCount > 0,
		}
		if since, isRelayed := a.relays.relayedSince[name]; isRelayed && a.uptime-since >= relayedMoveDelay && mayMoveRelayed && running.size.ReconnectingCount == 0 {
			room.IsRelayed, room.RelayID = true, a.getPeerID(running.size.RelayURL)
		}
		snapshot.Rooms = append(snapshot.Rooms, room)
	}
	for _, move := range a.planner.PlanMoves(a.uptime, snapshot) {
		// A node of release 0.3.0 reads neither reports nor offers.
		if target := a.directory.nodes[move.TargetID]; !target.ReadsReports {
			a.startOfferedMove(move.Offer, target.Node)
		} else {
			handover := a.handovers.getHandover(target.Node, "")
			handover.Sender, handover.Offers = a.self.Incarnation, append(handover.Offers, move.Offer)
		}
	}
}

// handleOffers takes the offers and the acceptances in handover.
func (a *Agent) handleOffers(handover Handover) {
	sender := a.directory.nodes[handover.Sender]
	if sender == nil || a.isDraining {
		return
	}
	for _, offer := range handover.Accepted {
		a.startOfferedMove(offer, sender.Node)
	}
	self := a.describeSelf()
	self.IsHealthy = self.IsHealthy && !a.degraded
	if accepted := a.planner.AcceptOffers(a.uptime, self, handover.Offers); len(accepted) > 0 {
		reply := a.handovers.getHandover(sender.Node, "")
		reply.Sender, reply.Accepted = a.self.Incarnation, append(reply.Accepted, accepted...)
	}
}

func (a *Agent) startOfferedMove(offer planner.Offer, target store.Node) {
	running := a.running[offer.Room]
	if running != nil && a.moves[offer.Room] == nil && a.uptime >= running.claimDeadline && a.planner.TryMove(a.uptime, offer.Room, target.Incarnation, offer.Reason) {
		a.startMove(running, target, offer.Reason)
	}
}

func (a *Agent) describePeer(node *nodeEntry) planner.Node {
	isHealthy := !node.Overloaded && !node.Stalling && !node.isSuspected && a.hasCurrentLease(node)
	return planner.Node{ID: node.Incarnation, URL: node.URL, Load: node.Load, Capacity: node.Capacity, ConfiguredCapacity: node.getConfiguredCapacity(), IsHealthy: isHealthy}
}

// getPeerID returns "" if no node at url can take rooms.
func (a *Agent) getPeerID(url string) string {
	if node := a.peersByURL[url]; node != nil {
		return node.Incarnation
	}
	return ""
}

// describeSelf includes the load of the claims in flight.
func (a *Agent) describeSelf() planner.Node {
	return planner.Node{
		ID: a.self.Incarnation, Load: a.load + a.pendingLoad, Capacity: a.meter.GetCapacity(), ConfiguredCapacity: a.config.Capacity,
		IsHealthy: !a.overloaded && !a.isStalling(),
	}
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
