package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// handoverRetryInterval is how long a drain waits for a target to claim before it asks another.
	handoverRetryInterval = 500 * time.Millisecond
	// drainTimeout ends a drain that cannot hand over every room. The rest move as after a crash.
	drainTimeout = 3 * time.Second
)

func (a *Agent) startDrain() {
	a.draining, a.drainStartedAt, a.record.nextAt = true, a.uptime, 0
}

// IsDrained reports whether a drain has done what it can.
func (a *Agent) IsDrained() bool {
	isIdle := len(a.running) == 0 && len(a.routes) == 0
	return a.draining && (isIdle || a.uptime-a.drainStartedAt >= drainTimeout || len(a.rankNodes("")) == 0)
}

// drainRooms asks other nodes to claim the running rooms. Each keeps running until it is claimed.
func (a *Agent) drainRooms() {
	if !a.draining {
		return
	}
	var requests []SendHandover
	for _, running := range a.listRunning() {
		if a.uptime < running.nextHandoverAt {
			continue
		}
		target, found := a.placeRoom(running.id.Name, "", running.triedTargets)
		if !found {
			running.triedTargets = nil
			continue
		}
		running.triedTargets = append(running.triedTargets, target.Incarnation)
		running.nextHandoverAt = a.uptime + handoverRetryInterval
		index := slices.IndexFunc(requests, func(request SendHandover) bool { return request.Target == target })
		if index < 0 {
			index = len(requests)
			requests = append(requests, SendHandover{Target: target, Handover: Handover{Reason: store.ClaimHandover}})
		}
		requests[index].Handover.Rooms = append(requests[index].Handover.Rooms, running.id)
	}
	for _, request := range requests {
		a.emit(request)
	}
}

func (a *Agent) handleRoomUnreachable(input RoomUnreachable) {
	running := a.findRunning(input.Room)
	if running == nil || a.uptime < running.nextHandoverAt || !a.canMoveUnreachable(a.directory.getOwner(input.Room.Name)) {
		return
	}
	running.nextHandoverAt = a.uptime + handoverRetryInterval
	a.emit(SendHandover{Target: input.Target, Handover: Handover{Rooms: []RoomID{input.Room}, Reason: store.ClaimUnreachable}})
}

func (a *Agent) handleHandover(handover Handover) {
	for _, id := range handover.Rooms {
		a.getRoute(id.Name).requestedClaim = a.buildClaim(id, handover.Reason, nil)
	}
}
