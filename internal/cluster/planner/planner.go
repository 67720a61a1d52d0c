// Package planner decides the optional moves of one node: those of a room whose owner still runs. It holds the node's
// budget, and moves a room only into measured spare capacity. journal/decisions/planner.md has the measurements.
//
// An owner offers rooms, and the target reserves their load or ignores the offer. Only then do clients connect to the
// target, so a refusal costs one call, and many owners cannot overfill one target.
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
	// planInterval is the time between two plans. An unanswered offer is repeated in the next one.
	planInterval = time.Second
	// stallingPlanInterval applies instead to a node that keeps stalling, whose clock skips the stalls.
	stallingPlanInterval = 200 * time.Millisecond
	// MinCauseDuration is how long an overload or an imbalance must last before it moves a room or a standby.
	MinCauseDuration = 5 * time.Second
	// usableTargetShare leaves part of a target's capacity to its own rooms' growth.
	usableTargetShare = 0.9
	// SignificantLoad is about a tenth of a core. A smaller imbalance justifies no move and no handshake.
	SignificantLoad = 500
	// maxOvershoot limits a room to this multiple of the load that should leave. A rebalancing move thus always reduces
	// the difference between two nodes, so no room moves back.
	maxOvershoot = 1.5
	// A node above nearlyFullShare of its capacity counts toward a common overload. One that has recently shed media is
	// above it, because it has learned its capacity from that.
	nearlyFullShare = 0.8
	// maxTargetRatio limits a target's utilization after a move, relative to the mean, while overload is common.
	maxTargetRatio = 0.8
	// commonDivisor is the share of the nodes above which a problem is common.
	commonDivisor = 10
)

// IsCommon reports whether a problem of count among nodeCount nodes probably has a cause that a move would not escape.
func IsCommon(count, nodeCount int) bool {
	return count > max(1, nodeCount/commonDivisor)
}

// Node is a node that is neither draining nor lapsed.
type Node struct {
	// ID differs between the incarnations at one URL.
	ID, URL        string
	Load, Capacity int64
	// Utilizations refer to ConfiguredCapacity. The measured Capacity would favor the nodes that have not met their limits yet.
	ConfiguredCapacity int64
	// IsHealthy tells that the node is not overloaded, stalling or suspected, and that its lease is current.
	IsHealthy bool
}

func (n Node) getUtilization() float64 {
	return float64(n.Load) / float64(max(n.ConfiguredCapacity, 1))
}

// getLoadAt returns the load at which the node has utilization.
func (n Node) getLoadAt(utilization float64) int64 {
	return int64(utilization * float64(n.ConfiguredCapacity))
}

// getUsableLoad returns the most load to which moves may fill the node.
func (n Node) getUsableLoad() int64 {
	return int64(usableTargetShare * float64(n.Capacity))
}

// Room is a room that this node owns.
type Room struct {
	Name             string
	Load             int64
	ParticipantCount int
	// StandbyID is the Node.ID of its standby, or empty.
	StandbyID string
	// HomeRegion may be empty.
	HomeRegion string
	// IsRelayed tells that most of its clients have long been relayed, mainly by the node RelayID, which may be empty.
	IsRelayed bool
	RelayID   string
	// IsMoving tells that a move of the room is in progress.
	IsMoving bool
	// IsPinned tells that a token has pinned the room here.
	IsPinned bool
	// IsReconnecting tells that a participant would lose its transport in a move, and that its resume window would start again.
	IsReconnecting bool
	Arrival        Arrival
}

// Arrival describes the move that brought a room here. It is zero for a room that was created here.
type Arrival struct {
	Reason store.ClaimReason
	// PreviousURL is the node that the room left at the time At.
	PreviousURL string
	At          time.Duration
}

func (a Arrival) isForLoad() bool {
	return a.Reason == store.ClaimEvacuation || a.Reason == store.ClaimRebalance
}

// isDisplaced reports whether the room came for a failure, a drain or an operator's request.
func (a Arrival) isDisplaced() bool {
	return a.Reason != "" && a.Reason != store.ClaimReturn && !a.isForLoad()
}

func (a Arrival) isRecent(now time.Duration) bool {
	return a.Reason != "" && a.Reason != store.ClaimReturn && now-a.At < settleDuration
}

func (a Arrival) wasRebalanced(now time.Duration) bool {
	return a.isForLoad() && now-a.At < rebalancedStayDuration
}

// Snapshot is what a node knows when it plans.
type Snapshot struct {
	Self Node
	// Peers are those of its region. RemoteRegions are the other regions, the nearest first.
	Peers         []Node
	RemoteRegions []RemoteRegion
	Rooms         []Room
	// ExcessLoad is the load that the node's resources do not carry.
	ExcessLoad int64
	// KeepsStalling tells that the node is stopped for much of the time, but too briefly for any timeout.
	KeepsStalling bool
	// IsCurrent tells that the records of the Peers are recent.
	IsCurrent bool
}

// Move is an Offer with its recipient.
type Move struct {
	TargetID string
	Offer
}

// Planner plans for one node. Its times are on the caller's monotonic clock.
type Planner struct {
	budget       *budget.Budget
	peers        peerHistories
	reservations reservations
	// overload and imbalance measure how long this node has had a reason for relief, and for rebalancing.
	overload, imbalance persistence
	// nextPlanAt is the time of the next plan. Rooms return and are rebalanced from rebalanceAt on.
	nextPlanAt, rebalanceAt time.Duration
}

// New returns a Planner with a full budget.
func New() *Planner {
	return &Planner{budget: budget.New(), peers: peerHistories{byURL: map[string]peerHistory{}}, reservations: reservations{}}
}

// ResizeBudget calls budget.Budget.Resize.
func (p *Planner) ResizeBudget(now time.Duration, nodeCount, largestRoomCount int) {
	p.budget.Resize(now, nodeCount, largestRoomCount)
}

// budgetKinds has the reasons of the optional moves.
var budgetKinds = map[store.ClaimReason]budget.Kind{
	store.ClaimUnreachable: budget.Fault, store.ClaimIsolated: budget.Fault, store.ClaimEvacuation: budget.Fault,
	store.ClaimRebalance: budget.Load, store.ClaimReturn: budget.Return,
}

// RecordClaim takes every new epoch in the cluster.
func (p *Planner) RecordClaim(now time.Duration, claim store.Ownership) {
	if kind, isOptional := budgetKinds[claim.Reason]; isOptional {
		p.budget.RecordMove(now, budget.Move{Room: claim.Room, Target: claim.Owner.Incarnation, Kind: kind})
	}
}

// TryMove reports whether the budget allows a move with reason to start now, and charges it if so.
func (p *Planner) TryMove(now time.Duration, room, targetID string, reason store.ClaimReason) bool {
	return p.budget.TryMove(now, budget.Move{Room: room, Target: targetID, Kind: budgetKinds[reason]})
}

// IsDue reports whether PlanMoves should be called.
func (p *Planner) IsDue(now time.Duration, keepsStalling bool) bool {
	return now >= p.nextPlanAt || keepsStalling && now >= p.peers.plannedAt+stallingPlanInterval
}

// PlanMoves returns the rooms to offer now. The caller passes each accepted one to TryMove. It modifies snapshot.
func (p *Planner) PlanMoves(now time.Duration, snapshot Snapshot) []Move {
	p.nextPlanAt = now + planInterval
	p.peers.recordPlan(now, snapshot.listAllPeers())
	// An overload that follows a takeover is no brief dip of the link or the host.
	hasInherited := slices.ContainsFunc(snapshot.Rooms, func(room Room) bool { return room.Arrival.isDisplaced() && room.Arrival.isRecent(now) })
	isOverloaded := p.overload.update(snapshot.ExcessLoad > 0) || hasInherited && snapshot.ExcessLoad > 0
	plan := p.startPlan(now, snapshot)
	isImbalanced := p.imbalance.update(plan.isImbalanced())
	if snapshot.KeepsStalling {
		plan.evacuateRooms()
		return plan.moves
	}
	plan.moveRelayedRooms()
	// A return needs no current records, which an overloaded node may lack, because only its target has to be right.
	mayRebalance := now >= p.rebalanceAt
	if mayRebalance {
		plan.returnToHomeRegions()
	}
	if mayRebalance || snapshot.ExcessLoad > 0 || !snapshot.Self.IsHealthy {
		plan.returnRooms()
	}
	if isOverloaded {
		plan.relieveNode()
	} else if mayRebalance && snapshot.IsCurrent && isImbalanced && plan.movingCount == 0 {
		plan.rebalanceRooms()
	}
	return plan.moves
}

// PostponeRebalancing forbids it, and the return of rooms, before the time until.
func (p *Planner) PostponeRebalancing(until time.Duration) {
	p.rebalanceAt = max(p.rebalanceAt, until)
}

// persistence is the time for which a condition has held, less the time for which it has not.
type persistence time.Duration

// update takes the condition at one plan, and reports whether it holds and has mostly held for MinCauseDuration.
func (p *persistence) update(holds bool) bool {
	if !holds {
		*p = max(*p-persistence(planInterval), 0)
		return false
	}
	hasLasted := *p == persistence(MinCauseDuration)
	*p = min(*p+persistence(planInterval), persistence(MinCauseDuration))
	return hasLasted
}

// plan is a Snapshot whose nodes have the loads that they will have after moves. Its Rooms may still move.
type plan struct {
	Snapshot
	now         time.Duration
	history     *peerHistories
	budget      *budget.Budget
	moves       []Move
	movingCount int
	// sourceCount is the number of nodes that may be moving load away.
	sourceCount      int
	meanUtilization  float64
	isOverloadCommon bool
}

func (p *Planner) startPlan(now time.Duration, snapshot Snapshot) *plan {
	started := &plan{Snapshot: snapshot, now: now, history: &p.peers, budget: p.budget, sourceCount: 1, meanUtilization: computeMeanUtilization(snapshot)}
	impairedCount := 0
	for _, node := range snapshot.Peers {
		if node.getUtilization() > started.meanUtilization {
			started.sourceCount++
		}
		if !p.peers.isSettled(now, node) || float64(node.Load) > nearlyFullShare*float64(node.Capacity) {
			impairedCount++
		}
	}
	started.isOverloadCommon = IsCommon(impairedCount, len(snapshot.Peers))
	for _, room := range snapshot.Rooms {
		if room.IsMoving {
			started.removeLoad(room)
		}
	}
	started.Rooms = slices.DeleteFunc(started.Rooms, func(room Room) bool { return room.IsMoving || p.budget.IsBackingOff(now, room.Name) })
	// The largest rooms move the most load per affected participant.
	slices.SortFunc(started.Rooms, func(x, y Room) int { return cmp.Or(cmp.Compare(y.Load, x.Load), cmp.Compare(x.Name, y.Name)) })
	return started
}

func computeMeanUtilization(snapshot Snapshot) float64 {
	total := snapshot.Self
	for _, node := range snapshot.Peers {
		total.Load, total.ConfiguredCapacity = total.Load+node.Load, total.ConfiguredCapacity+node.ConfiguredCapacity
	}
	return total.getUtilization()
}

// countTokens returns this node's share of the budget, because a move is charged on the other nodes only when it completes.
func (p *plan) countTokens(kind budget.Kind) int {
	return (p.budget.CountTokens(p.now, kind) + p.sourceCount - 1) / p.sourceCount
}

// isSettled reports whether room has recently neither moved nor failed to.
func (p *plan) isSettled(room Room) bool {
	return !room.Arrival.isRecent(p.now) && !p.budget.HasFailedSince(p.now-settleDuration, room.Name)
}

func (p *plan) removeLoad(room Room) {
	p.movingCount++
	p.Self.Load -= room.Load
	p.ExcessLoad -= room.Load
}

// getSpareLimit returns the most load to which this node may fill target for the sake of its own load. While overload is
// common, a published capacity proves nothing: the target's link may not have filled yet, or its learned capacity may have
// expired. Load then moves only to a node that stays well below the mean.
func (p *plan) getSpareLimit(target Node) int64 {
	if p.isOverloadCommon {
		return min(target.getUsableLoad(), target.getLoadAt(maxTargetRatio*p.meanUtilization))
	}
	return target.getUsableLoad()
}

// tryAddMove offers room to target, which may be nil, if that stays within maxLoad.
func (p *plan) tryAddMove(room Room, target *Node, reason store.ClaimReason, getMaxLoad func(target Node) int64) bool {
	if target == nil || !target.IsHealthy || target.Load+room.Load > getMaxLoad(*target) {
		return false
	}
	offer := Offer{Room: room.Name, Reason: reason, Load: room.Load, MaxTargetLoad: getMaxLoad(*target)}
	if target.ID != room.StandbyID {
		offer.HandshakeCount = room.ParticipantCount
	}
	p.moves = append(p.moves, Move{TargetID: target.ID, Offer: offer})
	p.removeLoad(room)
	target.Load += room.Load
	return true
}

// moveRelayedRooms moves each such room to its main relay, or else its standby, and removes it from p.Rooms.
func (p *plan) moveRelayedRooms() {
	p.Rooms = slices.DeleteFunc(p.Rooms, func(room Room) bool {
		return room.IsRelayed && p.isSettled(room) && slices.ContainsFunc([]string{room.RelayID, room.StandbyID}, func(id string) bool {
			return p.tryAddMove(room, p.findPeer(func(node Node) bool { return node.ID == id }), store.ClaimUnreachable, p.getSpareLimit)
		})
	})
}

// findPeer returns nil if no peer matches.
func (p *plan) findPeer(matches func(Node) bool) *Node {
	if index := slices.IndexFunc(p.Peers, matches); index >= 0 {
		return &p.Peers[index]
	}
	return nil
}
