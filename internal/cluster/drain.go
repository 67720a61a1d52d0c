package cluster

import (
	"golang.org/x/mod/semver"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (m *mover) handleDrain(drain Drain) {
	if !m.isDraining {
		m.isDraining, m.drain = true, planner.StartDrain(m.uptime)
		m.registrar.expediteWrite()
	}
	if m.isExiting = m.isExiting || drain.Exit; drain.Exit {
		m.drain.RequestExit(m.uptime)
	}
}

// handleUndrain leaves the drain's moves, which have no time left, to expireMoves.
func (m *mover) handleUndrain() {
	if m.isDraining && !m.isExiting {
		m.isDraining, m.drain = false, nil
		m.registrar.expediteWrite()
	}
}

// CanExit reports whether a Drain with Exit has done what it can. The owners release the node's standbys.
func (a *Agent) CanExit() bool {
	isIdle := len(a.replicas) == 0 && a.router.isIdle()
	hasNoTarget := len(a.replicas) == len(a.running) && len(a.peers) == 0
	return a.isExiting && (isIdle || hasNoTarget || a.mover.hasExitTimedOut())
}

func (m *mover) hasExitTimedOut() bool { return m.drain.HasTimedOut(m.uptime) }

// drainRooms carries out the decisions of the planner.Drain.
func (m *mover) drainRooms() {
	if !m.isDraining || len(m.running) == 0 {
		return
	}
	m.readLeases()
	var rooms []planner.DrainRoom
	for _, running := range m.listLargestRooms(func(*runningRoom) bool { return true }) {
		if rooms = append(rooms, m.describeDrainRoom(running)); len(m.peers) == 0 && m.moves[running.id.Name] != nil {
			m.drain.RemoveRoom(m.uptime, running.id.Name, false)
			m.cancelMove(running, "is draining or not renewing its lease")
		}
	}
	if len(m.peers) == 0 {
		return
	}
	for _, assigned := range m.drain.AssignTargets(m.uptime, m.load.getLoad(), rooms, m.describeTargets()) {
		m.finishMove(assigned.Room, "had not claimed when the owner's drain took over")
		m.moves[assigned.Room] = &move{target: m.directory.nodes[assigned.TargetID].Node, reason: store.ClaimHandover}
		m.running[assigned.Room].claimDeadline = 0
	}
	for _, name := range m.drain.StartPreparations(m.uptime, rooms) {
		m.emit(SendToRoom{Room: name, Input: replica.PrepareHandover{Target: m.moves[name].target}})
	}
}

func (m *mover) describeDrainRoom(running *runningRoom) planner.DrainRoom {
	room := planner.DrainRoom{
		Name: running.id.Name, Load: running.load, ParticipantCount: running.size.ParticipantCount, StandbyID: m.getPeerID(running.standbyURL),
		HasBlockedPage: running.size.HasMediaOnlyClient, ClaimDeadline: running.claimDeadline,
	}
	if recovery := m.peersByURL[running.recoveryURL]; recovery != nil {
		room.RecoveryRegion = recovery.Region
	}
	return room
}

func (m *mover) describeTargets() []*planner.Target {
	targets := make([]*planner.Target, len(m.peers))
	for index, node := range m.peers {
		targets[index] = &planner.Target{
			Node: m.describePeer(node), Region: node.Region, IsLocal: m.regions.isLocal(node),
			HasCurrentLease: m.hasCurrentLease(node), IsStalling: node.Stalling, IsOverloaded: node.Overloaded, AcceptsFeeds: m.host.acceptsFeeds(node),
			HasNewerVersion: semver.Compare(node.Version, m.config.Version) > 0,
			// In a rolling restart, in any order, the nodes of under half this one's age will not drain again.
			HasStartedRecently: node.firstSeenAt > m.uptime/2,
		}
	}
	return targets
}
