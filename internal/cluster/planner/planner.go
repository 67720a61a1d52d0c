// Package planner decides the optional moves of one node: those of a room whose owner still runs. It holds the node's
// budget, and moves a room only into measured spare capacity. journal/decisions/planner.md has the measurements.
//
// It is pure. Its caller passes a snapshot of the cluster, and carries out the returned moves.
package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/budget"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// planInterval divides rebalanceInterval.
	planInterval = 200 * time.Millisecond
	// usableTargetShare leaves part of a target's capacity to the moves of other nodes, which it has not published yet.
	usableTargetShare = 0.9
	// SignificantLoad is about a tenth of a core. A smaller imbalance justifies no move and no handshake.
	SignificantLoad = 500
	// maxOvershoot limits a room to this multiple of the load that should leave. A rebalancing move thus always reduces
	// the difference between two nodes, so no room moves back.
	maxOvershoot = 1.5
	// Overload is common if at least minCommonOverloadCount peers, and one in commonOverloadDivisor, are unhealthy or above
	// nearlyFullShare of their capacity. A node that has recently shed media is, because it has learned its capacity from that.
	minCommonOverloadCount = 2
	commonOverloadDivisor  = 5
	nearlyFullShare        = 0.8
	// maxTargetRatio limits a target's utilization after a move, relative to the source's, while overload is common.
	maxTargetRatio = 0.8
)

// Node is a node that is neither draining nor lapsed.
type Node struct {
	ID             string
	Load, Capacity int64
	// Utilizations refer to ConfiguredCapacity. The measured Capacity would favor the nodes that have not met their limits yet.
	ConfiguredCapacity int64
	// IsHealthy tells that the node is not overloaded, stalling or suspected, and that its lease is current.
	IsHealthy bool
}

func (n Node) getUtilization() float64 {
	return float64(n.Load) / float64(max(n.ConfiguredCapacity, 1))
}

func (n Node) canTake(load int64) bool {
	return n.IsHealthy && float64(n.Load+load) <= usableTargetShare*float64(n.Capacity)
}

// Room is a room that this node owns.
type Room struct {
	Name             string
	Load             int64
	ParticipantCount int
	// StandbyID is the Node.ID of its standby, or empty.
	StandbyID string
	// IsRelayed tells that most of its clients have long been relayed, mainly by the node RelayID, which may be empty.
	IsRelayed bool
	RelayID   string
	// IsMoving tells that a move of the room is in progress, HasMoved that the room has recently arrived, and
	// WasTried that a move has recently been attempted.
	IsMoving, HasMoved, WasTried bool
	// PrefersToStay tells that a token has pinned the room here, or that a participant is reconnecting, who would lose its
	// transport and whose resume window would start again.
	PrefersToStay bool
}

// Snapshot is what a node knows when it plans.
type Snapshot struct {
	// Self is current, and PublishedSelf is what the other nodes know.
	Self, PublishedSelf Node
	Peers               []Node
	Rooms               []Room
	// ExcessLoad is the load that the node's resources do not carry.
	ExcessLoad int64
	// KeepsStalling tells that the node is stopped for much of the time, but too briefly for any timeout.
	KeepsStalling bool
	// IsCurrent tells that the records of the Peers are recent.
	IsCurrent bool
}

// Move is a planned handover.
type Move struct {
	Room, TargetID string
	Reason         store.ClaimReason
}

// Planner plans for one node. Its times are on the caller's monotonic clock, except those of the type time.Time.
type Planner struct {
	budget *budget.Budget
	// planIndex and rebalanceRound count the intervals of the wall clock.
	planIndex, rebalanceRound int64
	// Relief and rebalancing wait until these times.
	relieveAt, rebalanceAt time.Duration
}

// New returns a Planner with a full budget.
func New() *Planner {
	return &Planner{budget: budget.New()}
}

// ResizeBudget calls budget.Budget.Resize.
func (p *Planner) ResizeBudget(now time.Duration, nodeCount, largestRoomCount int) {
	p.budget.Resize(now, nodeCount, largestRoomCount)
}

// RecordClaim takes every new epoch in the cluster.
func (p *Planner) RecordClaim(now time.Duration, claim store.Ownership) {
	if slices.Contains([]store.ClaimReason{store.ClaimUnreachable, store.ClaimIsolated, store.ClaimEvacuation, store.ClaimRebalance}, claim.Reason) {
		p.budget.RecordMove(now, budget.Move{Room: claim.Room, Target: claim.Owner.Incarnation, IsRebalancing: claim.Reason == store.ClaimRebalance})
	}
}

// TryMove reports whether the budget allows a move for a fault of one room or of its owner, and charges it if so.
func (p *Planner) TryMove(now time.Duration, room, targetID string) bool {
	return p.budget.TryMove(now, budget.Move{Room: room, Target: targetID})
}

// IsDue reports whether PlanMoves should be called at wallTime.
func (p *Planner) IsDue(wallTime time.Time) bool {
	return wallTime.UnixNano()/int64(planInterval) != p.planIndex
}

// PlanMoves returns the handovers to start now, and charges them. It modifies snapshot.
func (p *Planner) PlanMoves(wallTime time.Time, now time.Duration, snapshot Snapshot) []Move {
	p.planIndex = wallTime.UnixNano() / int64(planInterval)
	plan := plan{Snapshot: snapshot, budget: p.budget, now: now, isOverloadCommon: isOverloadCommon(snapshot.Peers)}
	for _, room := range snapshot.Rooms {
		if room.IsMoving {
			plan.movingCount++
			plan.ExcessLoad -= room.Load
		}
	}
	plan.Rooms = slices.DeleteFunc(plan.Rooms, func(room Room) bool { return room.IsMoving })
	// The largest rooms move the most load per affected participant.
	slices.SortFunc(plan.Rooms, func(x, y Room) int { return cmp.Or(cmp.Compare(y.Load, x.Load), cmp.Compare(x.Name, y.Name)) })
	plan.moveRelayedRooms()
	switch round := wallTime.UnixNano() / int64(rebalanceInterval); {
	case snapshot.KeepsStalling:
		plan.evacuateRooms()
	case plan.ExcessLoad > 0 && now >= p.relieveAt:
		p.relieveAt = now + reliefInterval
		plan.relieveNode()
	case round != p.rebalanceRound && snapshot.IsCurrent:
		// A full network link causes short gaps in the watch. They postpone a round, but do not skip it.
		if p.rebalanceRound = round; now >= p.rebalanceAt && plan.movingCount == 0 {
			plan.rebalanceRooms(round)
		}
	}
	return plan.moves
}

// PostponeRebalancing forbids it before the time until.
func (p *Planner) PostponeRebalancing(until time.Duration) {
	p.rebalanceAt = max(p.rebalanceAt, until)
}

// plan is a Snapshot whose nodes have the loads that they will have after moves.
type plan struct {
	Snapshot
	budget      *budget.Budget
	now         time.Duration
	moves       []Move
	movingCount int

	isOverloadCommon bool
}

func isOverloadCommon(peers []Node) bool {
	count := 0
	for _, node := range peers {
		if !node.IsHealthy || float64(node.Load) > nearlyFullShare*float64(node.Capacity) {
			count++
		}
	}
	return count >= minCommonOverloadCount && commonOverloadDivisor*count >= len(peers)
}

// hasSpareCapacity reports whether target can take load from this node. While overload is common, a published capacity
// proves nothing: the target's link may not have filled yet, or its learned capacity may have expired. Load then moves only
// to a much less utilized node, so every move reduces the imbalance, and the moves end.
func (p *plan) hasSpareCapacity(target Node, load int64) bool {
	fits := target.canTake(load)
	target.Load += load
	return fits && (!p.isOverloadCommon || target.getUtilization() <= maxTargetRatio*p.Self.getUtilization())
}

func (p *plan) tryAddMove(room Room, target *Node, reason store.ClaimReason) bool {
	if !p.budget.TryMove(p.now, budget.Move{Room: room.Name, Target: target.ID, IsRebalancing: reason == store.ClaimRebalance}) {
		return false
	}
	p.moves = append(p.moves, Move{Room: room.Name, TargetID: target.ID, Reason: reason})
	p.movingCount++
	p.Self.Load -= room.Load
	p.ExcessLoad -= room.Load
	target.Load += room.Load
	return true
}

// moveRelayedRooms moves each such room to its main relay, or else its standby, and removes it from p.Rooms.
func (p *plan) moveRelayedRooms() {
	p.Rooms = slices.DeleteFunc(p.Rooms, func(room Room) bool {
		return room.IsRelayed && !room.HasMoved && !room.WasTried && slices.ContainsFunc([]string{room.RelayID, room.StandbyID}, func(id string) bool {
			target := p.findPeer(id)
			return target != nil && p.hasSpareCapacity(*target, room.Load) && p.tryAddMove(room, target, store.ClaimUnreachable)
		})
	})
}

func (p *plan) computeMeanUtilization() float64 {
	total := p.Self
	for _, node := range p.Peers {
		total.Load, total.ConfiguredCapacity = total.Load+node.Load, total.ConfiguredCapacity+node.ConfiguredCapacity
	}
	return total.getUtilization()
}

// findPeer returns nil if there is no such peer.
func (p *plan) findPeer(id string) *Node {
	if index := slices.IndexFunc(p.Peers, func(node Node) bool { return node.ID == id }); index >= 0 {
		return &p.Peers[index]
	}
	return nil
}

func compareUtilization(x, y Node) int {
	return cmp.Or(cmp.Compare(x.getUtilization(), y.getUtilization()), cmp.Compare(x.ID, y.ID))
}
