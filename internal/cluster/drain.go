package cluster

import (
	"golang.org/x/mod/semver"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (a *Agent) handleDrain(drain Drain) {
	if !a.isDraining {
		a.isDraining, a.drain, a.record.nextAt = true, planner.StartDrain(a.uptime), 0
	}
	if a.isExiting = a.isExiting || drain.Exit; drain.Exit {
		a.drain.RequestExit(a.uptime)
	}
}

// handleUndrain leaves the drain's moves, which have no time left, to expireMoves.
func (a *Agent) handleUndrain() {
	if a.isDraining && !a.isExiting {
		a.isDraining, a.drain, a.record.nextAt = false, nil, 0
	}
}

// CanExit reports whether a Drain with Exit has done what it can. The owners release the node's standbys.
func (a *Agent) CanExit() bool {
	isIdle := len(a.replicas) == 0 && len(a.routes) == 0
	hasNoTarget := len(a.replicas) == len(a.running) && len(a.peers) == 0
	return a.isExiting && (isIdle || hasNoTarget || a.drain.HasTimedOut(a.uptime))
}

// canClaim reports whether the node's drain, if any, allows a claim of the room in entry. A node that
// stays must recover its own orphans, because no other node takes them while its lease is renewed. An activated
// standby already carries the media.
func (a *Agent) canClaim(entry ownerEntry) bool {
	return !a.isDraining || a.isActivated(entry.Room) || entry.Owner == a.self && !a.isExiting
}

// drainRooms carries out the decisions of the planner.Drain.
func (a *Agent) drainRooms() {
	if !a.isDraining || len(a.running) == 0 {
		return
	}
	a.readLeases()
	var rooms []planner.DrainRoom
	for _, running := range a.listLargestRooms(func(*runningRoom) bool { return true }) {
		if rooms = append(rooms, a.describeDrainRoom(running)); len(a.peers) == 0 && a.moves[running.id.Name] != nil {
			a.drain.RemoveRoom(a.uptime, running.id.Name, false)
			a.cancelMove(running, "is draining or not renewing its lease")
		}
	}
	if len(a.peers) == 0 {
		return
	}
	for _, assigned := range a.drain.AssignTargets(a.uptime, a.load, rooms, a.describeTargets()) {
		a.finishMove(assigned.Room, "had not claimed when the owner's drain took over")
		a.moves[assigned.Room] = &move{target: a.directory.nodes[assigned.TargetID].Node, reason: store.ClaimHandover}
		a.running[assigned.Room].claimDeadline = 0
	}
	for _, name := range a.drain.StartPreparations(a.uptime, rooms) {
		a.emit(SendToRoom{Room: name, Input: replica.PrepareHandover{Target: a.moves[name].target}})
	}
}

func (a *Agent) describeDrainRoom(running *runningRoom) planner.DrainRoom {
	room := planner.DrainRoom{
		Name: running.id.Name, Load: running.load, ParticipantCount: running.size.ParticipantCount, StandbyID: a.getPeerID(running.standbyURL),
		HasBlockedPage: running.size.HasMediaOnlyClient, ClaimDeadline: running.claimDeadline,
	}
	if recovery := a.peersByURL[running.recoveryURL]; recovery != nil {
		room.RecoveryRegion = recovery.Region
	}
	return room
}

func (a *Agent) describeTargets() []*planner.Target {
	targets := make([]*planner.Target, len(a.peers))
	for index, node := range a.peers {
		targets[index] = &planner.Target{
			Node: a.describePeer(node), Region: node.Region, IsLocal: a.regions.isLocal(node),
			HasCurrentLease: a.hasCurrentLease(node), IsStalling: node.Stalling, IsOverloaded: node.Overloaded, AcceptsFeeds: a.acceptsFeeds(node),
			HasNewerVersion: semver.Compare(node.Version, a.config.Version) > 0,
			// In a rolling restart, in any order, the nodes of under half this one's age will not drain again.
			HasStartedRecently: node.firstSeenAt > a.uptime/2,
		}
	}
	return targets
}
