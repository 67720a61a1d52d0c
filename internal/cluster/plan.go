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
	// A node above the mean utilization refuses rebalancing that would take it above maxAcceptedUtilizationRatio times that.
	// One sender alone stops at the mean.
	maxAcceptedUtilizationRatio = 1.3
	// roomMoveInterval is the least time from a room's move, or an attempt, until the planner moves it for its load.
	roomMoveInterval = 30 * time.Second
)

// planMoves starts the handovers that the planner chooses.
func (a *Agent) planMoves() {
	published := a.directory.nodes[a.self.Incarnation]
	if !a.planner.IsDue(a.now) || a.drain.active || published == nil {
		return
	}
	describeNode := func(node *nodeEntry) planner.Node {
		isHealthy := !node.Overloaded && !node.Stalling && !node.isSuspected && a.leases.isCurrent(node)
		return planner.Node{ID: node.Incarnation, Load: node.Load, Capacity: node.Capacity, ConfiguredCapacity: node.getConfiguredCapacity(), IsHealthy: isHealthy}
	}
	getPeerID := func(url string) string {
		if node := a.peersByURL[url]; node != nil {
			return node.Incarnation
		}
		return ""
	}
	snapshot := planner.Snapshot{
		Self:          planner.Node{ID: a.self.Incarnation, Load: a.load, ConfiguredCapacity: a.config.Capacity},
		PublishedSelf: describeNode(published),
		Peers:         make([]planner.Node, len(a.peers)), Rooms: make([]planner.Room, 0, len(a.running)),
		ExcessLoad: a.meter.GetExcessLoad(a.load), IsCurrent: a.isDirectoryCurrent() && !published.hasLapsed,
		// A node without the store, or with a late watch, cannot tell whether its standbys stall too.
		KeepsStalling: a.stalls.keepsStalling(a.now) && !a.degraded && !a.mayHaveUnreadReports(),
	}
	for index, node := range a.peers {
		snapshot.Peers[index] = describeNode(node)
	}
	mayMoveRelayed := !a.degraded && !published.wasRecentlyOverloaded(a.uptime)
	for name, running := range a.running {
		room := planner.Room{
			Name: name, Load: running.load, ParticipantCount: running.size.ParticipantCount, IsMoving: a.moves[name] != nil || a.uptime < running.claimDeadline,
			StandbyID: getPeerID(running.standbyURL), HasMoved: a.uptime < a.replicas[name].settlesAt, WasTried: a.uptime < running.movableAt,
			PrefersToStay: running.pinned || running.size.ReconnectingCount > 0,
		}
		if since, isRelayed := a.relays.relayedSince[name]; isRelayed && a.uptime-since >= relayedMoveDelay && mayMoveRelayed && running.size.ReconnectingCount == 0 {
			room.IsRelayed, room.RelayID = true, getPeerID(running.size.RelayURL)
		}
		snapshot.Rooms = append(snapshot.Rooms, room)
	}
	for _, move := range a.planner.PlanMoves(a.now, a.uptime, snapshot) {
		a.startMove(a.running[move.Room], a.directory.nodes[move.TargetID].Node, move.Reason)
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

// acceptsMove repeats the sender's check of this node's load, because several senders may have chosen it at once.
func (a *Agent) acceptsMove(name string, reason store.ClaimReason) bool {
	if reason != store.ClaimEvacuation && reason != store.ClaimRebalance {
		return true
	}
	totalLoad, totalCapacity := sumLoadAndCapacity(a.listActiveNodes())
	load, meanLoad := float64(a.load+a.pendingLoad), float64(totalLoad)*float64(a.config.Capacity)/float64(max(totalCapacity, 1))
	isNearMean := load <= meanLoad || load+float64(a.predictRoomLoad(name)) <= maxAcceptedUtilizationRatio*meanLoad
	return a.describeTakeover(name).Fits() && (isNearMean || reason == store.ClaimEvacuation)
}
