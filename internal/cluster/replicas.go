package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// A replica is current while it has the newest epoch that its node knows, as the owner or as the standby. Any
// other one is retiring: it may forward until the permit that the node had then expires. Unless the new
// epoch makes it current again by that time, it stops. confirmation.go relies on this.
// The exception is an epoch of this node whose log has not arrived: see lostclaim.go.

// ReplicaID identifies one run of a replica on this node.
type ReplicaID struct {
	Room   string
	Number uint64
}

// StartReplica is the Effect that starts a replica.Replica. Later effects for its room go to it. It needs a
// ReplicaStopped.
type StartReplica struct{ Replica ReplicaID }

// LimitForwarding is the Effect that ends a replica's forwarding at Deadline, even if the replica is stuck.
// The zero Deadline removes the limit.
type LimitForwarding struct {
	Room     string
	Deadline time.Time
}

// ReplicaReport is the Input that carries a replica.Effects.Report.
type ReplicaReport struct {
	Replica ReplicaID
	Report  replica.Report
}

// ReplicaStopped is the Input that reports the end of a replica. Failed tells that it could not run.
type ReplicaStopped struct {
	Replica ReplicaID
	Failed  bool
}

func (StartReplica) isEffect()    {}
func (LimitForwarding) isEffect() {}

// ListReplicaInputs returns the inputs that effects, of a Step of the replica id, have for the agent.
func ListReplicaInputs(id ReplicaID, effects replica.Effects) (inputs []Input) {
	if effects.Committed != nil {
		inputs = append(inputs, RoomCommitted{Room: id.Room, Committed: *effects.Committed})
	}
	if effects.Report != nil {
		inputs = append(inputs, ReplicaReport{Replica: id, Report: *effects.Report})
	}
	if effects.Handover != nil {
		inputs = append(inputs, RoomHandover{Room: RoomID{Name: id.Room, Epoch: effects.Handover.Epoch}, Handover: *effects.Handover})
	}
	if effects.NeedsReclaim {
		inputs = append(inputs, ReverseActivation{Room: id.Room})
	}
	if len(effects.MediaOnlySessions) > 0 {
		inputs = append(inputs, MediaOnlyReport{Room: id.Room, Sessions: effects.MediaOnlySessions})
	}
	return inputs
}

// localReplica is the agent's record of a replica on this node.
type localReplica struct {
	id ReplicaID
	// epoch is the last one under which it was promoted or fed.
	epoch int64
	// knownEpoch is the last one that it has been told of.
	knownEpoch int64
	report     replica.Report
	// deadline is set from its retirement until it has installed the table of a later epoch.
	deadline   time.Time
	isRetiring bool
	// precedesOwnClaim tells that it was current until a claim of this node, and that no other node has claimed since.
	precedesOwnClaim bool
	// hasForwarded tells that it has been active, so packets may still reach it.
	hasForwarded bool
	// traffic is that of the last UsageSample. fedLoad is the room's load at its last owner, or 0.
	traffic capacity.Traffic
	fedLoad int64
	// linkedURL is the other node to which its clients last had links.
	linkedURL string
	// arrival is the room's last move to this node.
	arrival planner.Arrival
	// reclaimableAt limits how often clients can make the owner reverse an activation.
	reclaimableAt time.Duration
	// Before trustsReportsAt, a follower must confirm that activation.
	trustsReportsAt time.Duration
	// waitingSince is when report.Waiting was last empty, and ownerSilentSince when report.IsOwnerSilent was last clear.
	waitingSince, ownerSilentSince time.Duration
	standbyRole
}

// getReplica returns the room's replica, which it starts if there is none.
func (a *Agent) getReplica(name string) *localReplica {
	if a.replicas[name] == nil {
		a.startedReplicaCount++
		a.replicas[name] = &localReplica{id: ReplicaID{Room: name, Number: a.startedReplicaCount}}
		a.emit(StartReplica{Replica: a.replicas[name].id})
	}
	return a.replicas[name]
}

// makeCurrent records that the replica has been sent the state of epoch.
func (l *localReplica) makeCurrent(epoch int64) {
	l.epoch, l.knownEpoch, l.isRetiring, l.precedesOwnClaim = epoch, epoch, false, false
}

// mergeOwnerships applies owner records that did not come from the watch.
func (a *Agent) mergeOwnerships(ownerships ...store.Ownership) {
	for _, ownership := range ownerships {
		a.directory.applyRead(a.uptime, ownership)
		a.retireIfOutdated(ownership.Room)
	}
}

// retireIfOutdated runs after every change of the room's owner record.
func (a *Agent) retireIfOutdated(name string) {
	local, entry := a.replicas[name], a.directory.getOwner(name)
	if local == nil || local.knownEpoch == entry.Epoch {
		return
	}
	if entry.previousOwner == a.self.Incarnation {
		a.stalls.recordLostRoom(a.now, entry.Reason)
	}
	var demote replica.Demote
	if local.knownEpoch = entry.Epoch; entry.Epoch != 0 {
		demote.NewOwner = &protocol.Redirect{Node: entry.Owner.Node, Epoch: entry.Epoch}
	}
	a.emit(SendToRoom{Room: name, Input: demote})
	local.precedesOwnClaim = entry.Owner == a.self && (local.deadline.IsZero() || local.precedesOwnClaim)
	a.retireReplica(local, entry.Epoch != 0)
}

// retireReplica ends the role of local. It stops at once unless mayLinger is set.
func (a *Agent) retireReplica(local *localReplica, mayLinger bool) {
	if running := a.running[local.id.Room]; running != nil {
		a.removeRunning(running)
	}
	local.isRetiring, local.standbyRole = true, standbyRole{}
	deadline := a.now
	if mayLinger && a.permit.Deadline().After(deadline) {
		deadline = a.permit.Deadline()
	}
	if local.deadline.IsZero() || deadline.Before(local.deadline) {
		local.deadline, a.pendingReplicas[local.id.Room] = deadline, local
		a.emit(LimitForwarding{Room: local.id.Room, Deadline: deadline})
	}
	if !a.now.Before(local.deadline) {
		a.stopReplica(local)
	}
}

func (a *Agent) stopReplica(local *localReplica) {
	a.emit(SendToRoom{Room: local.id.Room, Input: replica.Stop{}})
	a.forgetReplica(local)
}

func (a *Agent) forgetReplica(local *localReplica) {
	if running := a.running[local.id.Room]; running != nil {
		a.removeRunning(running)
	}
	delete(a.replicas, local.id.Room)
	delete(a.pendingReplicas, local.id.Room)
}

func (input ReplicaReport) applyTo(a *Agent) {
	local := a.findReplica(input.Replica)
	if local == nil {
		return
	}
	if len(local.report.Waiting) == 0 {
		local.waitingSince = a.uptime
	}
	if !local.report.IsOwnerSilent {
		local.ownerSilentSince = a.uptime
		// The activation may wait for a confirmation, by which time the first copies would be too old.
		if input.Report.IsOwnerSilent && local.canActivate() {
			a.emit(HedgeAudio{Rooms: []string{local.id.Room}, Silence: reportedSilence})
		}
	}
	a.takeovers.recordHeardClient(local.id.Room, input.Report.HeardID)
	local.report, a.pendingReplicas[local.id.Room] = input.Report, local
	if input.Report.Position.Epoch != local.epoch || local.isRetiring {
		return
	}
	switch running := a.running[local.id.Room]; {
	case running != nil && !input.Report.IsOwner:
		// The fence has refused a write, or the room was deleted. retireIfOutdated finds out whose claim that was.
		local.precedesOwnClaim = local.deadline.IsZero()
		a.retireReplica(local, running.size.ParticipantCount > 0)
		return
	case running != nil:
		a.handleRoomSize(running, input.Report.Size)
		running.quality = input.Report.Quality
		running.setLinkLimits(input.Report.LinkLimits)
		running.setSpeakerOrder(input.Report.SpeakerOrder)
	}
	a.removeLimitIfCurrent(local)
}

// removeLimitIfCurrent ends the retirement of a replica that has a role again, and has installed a table of its epoch.
func (a *Agent) removeLimitIfCurrent(local *localReplica) {
	if !local.deadline.IsZero() && local.report.Position.Epoch == local.epoch {
		a.removeLimit(local)
	}
}

func (a *Agent) removeLimit(local *localReplica) {
	local.deadline = time.Time{}
	a.emit(LimitForwarding{Room: local.id.Room})
}

func (input ReplicaStopped) applyTo(a *Agent) {
	if local := a.findReplica(input.Replica); local != nil {
		a.forgetReplica(local)
	}
	if input.Failed {
		a.router.delayFailedRoom(input.Replica.Room)
	}
}

// advanceReplicas handles the replicas that have a deadline, an activation or waiting clients.
func (a *Agent) advanceReplicas() {
	for _, name := range slices.Sorted(maps.Keys(a.pendingReplicas)) {
		switch local := a.replicas[name]; {
		case !local.deadline.IsZero() && !a.now.Before(local.deadline):
			a.stopReplica(local)
		case local.isRetiring && a.directory.getOwner(name).Owner == a.self && local.knownEpoch != local.epoch:
			a.recoverLostClaim(local)
		case local.claimReason != "" || len(local.report.Waiting) > 0:
			a.advanceTakeover(local)
		case local.deadline.IsZero():
			delete(a.pendingReplicas, name)
		}
	}
}
