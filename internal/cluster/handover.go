package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/owner"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// handoverTimeout is how long a node waits for a target to claim before it asks again, or another.
	handoverTimeout = 500 * time.Millisecond
	// A drain moves one 40-person room's worth of load every 160 ms, which spreads the keyframes of the
	// switch. A node with more load than fits in maxDrainSpread moves the rest at once.
	drainTimePerLoad = 100 * time.Microsecond
	maxDrainSpread   = 1500 * time.Millisecond
	// drainTimeout ends a drain that cannot hand over every room. The rest move as after a crash.
	drainTimeout = 4 * time.Second
)

// handoverProgress is the agent's part of moving a running room away.
type handoverProgress struct {
	// drainTargets are the incarnations that a drain has chosen, the current one last.
	drainTargets []string
	// deadline is when the last request to claim counts as failed, or 0.
	deadline time.Duration
}

func (a *Agent) startDrain() {
	if a.draining {
		return
	}
	a.draining, a.drainStartedAt, a.record.nextAt = true, a.uptime, 0
	for _, name := range slices.Sorted(maps.Keys(a.standbys)) {
		a.closeStandbys(name, "node is draining", matchAnyStandby)
	}
}

// IsDrained reports whether a drain has done what it can.
func (a *Agent) IsDrained() bool {
	if !a.draining {
		return false
	}
	isIdle := a.ownerCount == 0 && len(a.routes) == 0
	hasNoTarget := a.ownerCount == len(a.running) && len(a.rankNodes("")) == 0
	return isIdle || hasNoTarget || a.uptime-a.drainStartedAt >= drainTimeout
}

// drainRooms gives each running room a target: first its standby, then the next in its order.
func (a *Agent) drainRooms() {
	if !a.draining {
		return
	}
	a.readLeases()
	for _, running := range a.listRunning() {
		progress := &running.handover
		hasFailed := progress.deadline != 0 && a.uptime >= progress.deadline
		if count := len(progress.drainTargets); count > 0 && !hasFailed && a.canTakeRooms(progress.drainTargets[count-1]) {
			continue
		}
		nodes := a.rankNodes(running.id.Name)
		if len(nodes) == 0 {
			continue
		}
		index := slices.IndexFunc(nodes, func(node store.NodeRecord) bool { return !slices.Contains(progress.drainTargets, node.Incarnation) })
		target := nodes[max(index, 0)].Node
		*progress = handoverProgress{drainTargets: append(progress.drainTargets, target.Incarnation)}
		a.emit(SendToRoom{Room: running.id, Input: owner.Drain{Target: target}})
	}
}

func (a *Agent) handleRoomPrepared(prepared RoomPrepared) {
	running, reason := a.findRunning(prepared.Room), store.ClaimHandover
	if running == nil || a.uptime < running.handover.deadline || a.draining && running.handover.deadline != 0 {
		return
	}
	if a.draining {
		if a.uptime-a.drainStartedAt < min(time.Duration(a.drainedLoad)*drainTimePerLoad, maxDrainSpread) {
			return
		}
		a.drainedLoad += running.load
	} else if reason = store.ClaimUnreachable; !a.canMoveUnreachable(a.directory.getOwner(prepared.Room.Name)) {
		return
	}
	running.handover.deadline = a.uptime + handoverTimeout
	index := slices.IndexFunc(a.handovers, func(send SendHandover) bool {
		return send.Target == prepared.Target && send.Handover.Reason == reason
	})
	if index < 0 {
		index = len(a.handovers)
		a.handovers = append(a.handovers, SendHandover{Target: prepared.Target, Handover: Handover{Reason: reason}})
	}
	a.handovers[index].Handover.Rooms = append(a.handovers[index].Handover.Rooms, running.id)
}

func (a *Agent) sendHandovers() {
	for _, send := range a.handovers {
		a.emit(send)
	}
	a.handovers = nil
}

func (a *Agent) handleHandover(handover Handover) {
	for _, id := range handover.Rooms {
		route := a.getRoute(id.Name)
		route.requestedClaim, route.handedOverEpoch = a.buildClaim(id, handover.Reason, nil), id.Epoch
	}
}
