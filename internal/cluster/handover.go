package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// handoverTimeout is how long a node waits for a target to claim before it asks again, or another.
const handoverTimeout = 500 * time.Millisecond

func (a *Agent) handleRoomPrepared(prepared RoomPrepared) {
	running, move := a.findRunning(prepared.Room), a.moves[prepared.Room.Name]
	switch {
	case running == nil || a.uptime < running.claimDeadline:
	case move == nil:
		// The room asks only if the move disconnects none of its clients, so it needs no rate limit.
		if !a.degraded {
			a.requestClaim(running, prepared.Target, store.ClaimUnreachable)
		}
	case prepared.Target != move.target:
	case a.drain.active && a.tryStartDrainClaim(running, move), !a.drain.active && a.uptime < move.deadline:
		a.requestClaim(running, move.target, move.reason)
	}
}

func (a *Agent) requestClaim(running *runningRoom, target store.Node, reason store.ClaimReason) {
	running.claimDeadline = a.uptime + handoverTimeout
	index := slices.IndexFunc(a.handovers, func(send SendHandover) bool { return send.Target == target && send.Handover.Reason == reason })
	if index < 0 {
		index = len(a.handovers)
		a.handovers = append(a.handovers, SendHandover{Target: target, Handover: Handover{Reason: reason}})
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
