// Package budget limits the optional moves of rooms: those away from a node that still runs. Each move costs
// keyframes and handshakes, so unlimited moves can overload their targets and cause further moves.
// journal/decisions/move-budget.md has the measurements.
//
// Every node keeps a Budget, and charges it for its own decisions and for the optional claims that its watch
// delivers. The budgets therefore agree without coordination, except for the moves in progress.
// The takeover from a failed node never asks the budget.
//
// It is pure. All times are on the caller's monotonic clock.
package budget

import (
	"maps"
	"time"
)

const (
	// refillDuration is the time in which an empty token bucket becomes full.
	refillDuration = 20 * time.Second
	// faultReserve is the part of the cluster's bucket, as its refill time, that rebalancing leaves to the others.
	faultReserve = refillDuration / 2
	// minClusterBurst is the size of the cluster's bucket if no node owns half as many rooms.
	minClusterBurst = 64
	// maxTargetDivisor limits how much smaller a target's bucket is than the cluster's. A node's rooms go to its
	// standbys unevenly.
	maxTargetDivisor = 4

	// The delay after a room's move doubles from minBackoff to maxBackoff, and starts again after backoffRetention
	// without a move.
	minBackoff       = 4 * time.Second
	maxBackoff       = 32 * time.Second
	backoffRetention = 4 * maxBackoff
	// grantDuration is how long a granted move may be repeated without another charge, unless it is seen to complete.
	grantDuration = minBackoff
)

// Kind tells which buckets a move uses.
type Kind int

// The kinds of moves.
const (
	// Fault is a move for a fault of a room or of its owner. It needs a token of the cluster and one of its target.
	Fault Kind = iota
	// Load is a move that only evens out the load, and whose target has reserved its load. It needs a token of the cluster.
	Load
	// Return is a move back to a node that has recovered. It needs no token, because a failure bounds the number of such moves.
	Return
)

// Move is one optional move.
type Move struct {
	Room string
	// Target identifies the node that receives the room.
	Target string
	Kind   Kind
}

// Budget has a token bucket for the cluster and one for each target, and a backoff for each room.
type Budget struct {
	clusterBurst, targetBurst int
	cluster                   bucket
	targets                   map[string]bucket
	rooms                     map[string]roomHistory
}

// bucket is the time at which a token bucket is full again.
type bucket time.Duration

// takeToken returns b after the removal of one of its burst tokens. The result may be overdrawn.
func (b bucket) takeToken(now time.Duration, burst int) bucket {
	return bucket(max(time.Duration(b), now) + refillDuration/time.Duration(burst))
}

type roomHistory struct {
	movedAt, backoff time.Duration
	// isGranted tells that TryMove has charged the move at movedAt, and RecordMove has not seen it.
	isGranted bool
}

func (h roomHistory) hasGrant(now time.Duration) bool {
	return h.isGranted && now-h.movedAt < grantDuration
}

// New returns a full budget of the minimum size.
func New() *Budget {
	return &Budget{clusterBurst: minClusterBurst, targetBurst: minClusterBurst, targets: map[string]bucket{}, rooms: map[string]roomHistory{}}
}

// Resize sizes the buckets so that all rooms of any one node can move at once, and discards expired state.
// largestRoomCount is the highest number of rooms that one of the nodeCount nodes owns.
func (b *Budget) Resize(now time.Duration, nodeCount, largestRoomCount int) {
	b.clusterBurst = max(minClusterBurst, 2*largestRoomCount)
	b.targetBurst = b.clusterBurst / min(max(nodeCount-1, 1), maxTargetDivisor)
	maps.DeleteFunc(b.targets, func(_ string, target bucket) bool { return time.Duration(target) <= now })
	maps.DeleteFunc(b.rooms, func(_ string, history roomHistory) bool { return now-history.movedAt >= backoffRetention })
}

// CountTokens returns the number of moves of kind that the whole cluster may start at the time now.
func (b *Budget) CountTokens(now time.Duration, kind Kind) int {
	spare := refillDuration - max(time.Duration(b.cluster)-now, 0)
	if kind == Load {
		spare -= faultReserve
	}
	return int(max(spare, 0) / (refillDuration / time.Duration(b.clusterBurst)))
}

// IsBackingOff reports whether the last move of room, or the last attempt, is too recent for another one.
func (b *Budget) IsBackingOff(now time.Duration, room string) bool {
	return now < b.rooms[room].movedAt+b.rooms[room].backoff
}

// HasFailedSince reports whether a move of room was granted after the time since, and has not completed.
func (b *Budget) HasFailedSince(since time.Duration, room string) bool {
	return b.rooms[room].isGranted && b.rooms[room].movedAt > since
}

// TryMove reports whether move may start at the time now, and charges it if so.
func (b *Budget) TryMove(now time.Duration, move Move) bool {
	if b.rooms[move.Room].hasGrant(now) {
		return true
	}
	empty := bucket(now + refillDuration)
	if b.IsBackingOff(now, move.Room) || move.Kind != Return && b.cluster.takeToken(now, b.clusterBurst) > empty ||
		move.Kind == Fault && b.targets[move.Target].takeToken(now, b.targetBurst) > empty {
		return false
	}
	b.chargeMove(now, move, true)
	return true
}

// RecordMove charges a move that has completed, unless TryMove has just charged it.
func (b *Budget) RecordMove(now time.Duration, move Move) {
	if history := b.rooms[move.Room]; history.hasGrant(now) {
		history.isGranted = false
		b.rooms[move.Room] = history
		return
	}
	b.chargeMove(now, move, false)
}

func (b *Budget) chargeMove(now time.Duration, move Move, isGranted bool) {
	// A debt would postpone the rebalancing that a mass move needs.
	empty := bucket(now + refillDuration)
	if move.Kind != Return {
		b.cluster = min(b.cluster.takeToken(now, b.clusterBurst), empty)
	}
	if move.Kind == Fault {
		b.targets[move.Target] = min(b.targets[move.Target].takeToken(now, b.targetBurst), empty)
	}
	backoff := min(max(2*b.rooms[move.Room].backoff, minBackoff), maxBackoff)
	b.rooms[move.Room] = roomHistory{movedAt: now, backoff: backoff, isGranted: isGranted}
}
