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

func (m *mover) handleRoomHandover(input RoomHandover) {
	running, move, target := m.findRunning(input.Room), m.moves[input.Room.Name], input.Handover.Target
	if running == nil {
		return
	}
	running.handoverTarget = target
	m.host.sendStatus(running)
	switch {
	case !input.Handover.IsPrepared || m.uptime < running.claimDeadline:
	case move == nil || *target != move.target:
	case move.reason == store.ClaimIsolated:
		// handOverIfDegraded asks for the claim, and only while the node lacks the store.
	case m.isDraining && m.drain.TryStartClaim(m.uptime, m.describeDrainRoom(running), input.Handover.UnlinkedCount, m.describeTargets()),
		!m.isDraining && m.uptime < move.deadline:
		m.emit(SendToRoom{Room: running.id.Name, Input: replica.HoldNewStreams{}})
		m.askToClaim(running, move.target, move.reason, input.Handover.LinkLimits)
	}
}

func (m *mover) askToClaim(running *runningRoom, target store.Node, reason store.ClaimReason, limits replica.LinkLimits) {
	running.claimDeadline, running.isClaimRequested = m.uptime+handoverTimeout, true
	handover := m.handovers.getHandover(target, reason)
	if move := m.moves[running.id.Name]; m.config.Region != "" && move != nil && move.target == target && move.request != nil && move.request.TargetName != "" {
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

func (m *mover) sendHandovers() {
	for _, send := range m.handovers {
		m.emit(send)
	}
	m.handovers = nil
}

func (m *mover) handleHandover(handover Handover) {
	m.handleOffers(handover)
	for _, id := range handover.Rooms {
		// The sender lacks the store, so it cannot judge the lateness or the budget. It repeats the request.
		if handover.Reason == store.ClaimIsolated && !m.takeovers.tryOptionalClaim(id.Name) {
			continue
		}
		m.planner.ReleaseReservation(id.Name)
		claim := m.buildClaim(id, handover.Reason, nil)
		if slices.Contains(handover.RelocatedRooms, id.Name) {
			claim.HomeRegion = m.config.Region
		}
		m.router.requestPlannedClaim(claim)
		if m.isStandby(id.Name) {
			m.emit(SendToRoom{Room: id.Name, Input: replica.ExpectHandover{LinkLimits: handover.LinkLimits[id.Name]}})
		}
	}
}
