package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// handoverTimeout is how long a node waits for a target to claim before it asks again, or another.
	handoverTimeout = replica.ClaimTimeout
	// negotiationWaitTimeout is how long the target defers its claim for links that lack a subscription.
	negotiationWaitTimeout = time.Second
)

// handoverBatch has the calls of one Step, one per target and reason.
type handoverBatch []SendHandover

// getHandover returns the call to which to add rooms. It is valid until the next call of getHandover.
func (b *handoverBatch) getHandover(target store.Node, reason store.ClaimReason) *Handover {
	index := slices.IndexFunc(*b, func(send SendHandover) bool { return send.Target == target && send.Handover.Reason == reason })
	if index < 0 {
		index, *b = len(*b), append(*b, SendHandover{Target: target, Handover: Handover{Reason: reason}})
	}
	return &(*b)[index].Handover
}

func (a *Agent) handleRoomHandover(input RoomHandover) {
	running, move, target := a.findRunning(input.Room), a.moves[input.Room.Name], input.Handover.Target
	if running == nil {
		return
	}
	running.handoverTarget = target
	a.sendStatus(running)
	switch {
	case !input.Handover.IsPrepared || a.uptime < running.claimDeadline:
	case move == nil || *target != move.target:
	case a.isDraining && a.drain.TryStartClaim(a.uptime, a.describeDrainRoom(running), input.Handover.UnlinkedCount, a.describeTargets()),
		!a.isDraining && a.uptime < move.deadline:
		a.emit(SendToRoom{Room: running.id.Name, Input: replica.HoldNewStreams{}})
		a.requestClaim(running, move.target, move.reason, input.Handover.LinkLimits)
	}
}

func (a *Agent) requestClaim(running *runningRoom, target store.Node, reason store.ClaimReason, limits replica.LinkLimits) {
	running.claimDeadline, running.isClaimRequested = a.uptime+handoverTimeout, true
	handover := a.handovers.getHandover(target, reason)
	if move := a.moves[running.id.Name]; a.config.Region != "" && move != nil && move.target == target && move.request != nil && move.request.TargetName != "" {
		handover.RelocatedRooms = append(handover.RelocatedRooms, running.id.Name)
	}
	if handover.Rooms = append(handover.Rooms, running.id); len(limits) == 0 {
		return
	}
	if handover.LinkLimits == nil {
		handover.LinkLimits = map[string]replica.LinkLimits{}
	}
	handover.LinkLimits[running.id.Name] = limits
}

func (a *Agent) sendHandovers() {
	for _, send := range a.handovers {
		a.emit(send)
	}
	a.handovers = nil
}

func (a *Agent) handleHandover(handover Handover) {
	a.handleOffers(handover)
	for _, id := range handover.Rooms {
		// The sender lacks the store, so it cannot judge the lateness or the budget. It repeats the request.
		if handover.Reason == store.ClaimIsolated && !a.tryOptionalClaim(id.Name) {
			continue
		}
		a.planner.ReleaseReservation(id.Name)
		route := a.getRoute(id.Name)
		a.setPendingLoad(route, a.predictRoomLoad(id.Name))
		route.requestedClaim, route.negotiationDeadline = a.buildClaim(id, handover.Reason, nil), a.uptime+negotiationWaitTimeout
		if slices.Contains(handover.RelocatedRooms, id.Name) {
			route.requestedClaim.HomeRegion = a.config.Region
		}
		if a.isStandby(id.Name) {
			a.emit(SendToRoom{Room: id.Name, Input: replica.ExpectHandover{LinkLimits: handover.LinkLimits[id.Name]}})
		}
	}
}
