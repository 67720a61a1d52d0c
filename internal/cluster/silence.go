package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A silence of health.SilenceTimeout cannot be told from a failure, but hosts also stop their nodes for that long, and
// then a move costs more than the wait. A room therefore waits longer wherever a stall is the likelier cause and a
// move would not end the stalls. Its audio is hedged meanwhile, and the first NodeLate after the timeout ends the wait.
// journal/decisions/noisy-hosts.md has the measurements.
const (
	// movedRoomSilenceTimeout applies to a room that has already left a stalling node, whose owner is overloaded, or whose standby
	// stalls like many nodes.
	movedRoomSilenceTimeout = 400 * time.Millisecond
	// stallingOwnerSilenceTimeout applies if the owner is known to stall, or overloaded. It ends before the monitoring of a silent node does.
	stallingOwnerSilenceTimeout = 800 * time.Millisecond
	// Stalling is common if more than one node, and more than one in commonStallingDivisor, publishes it.
	commonStallingDivisor = 4
)

// getSilenceTimeout returns how long the owner in entry must be silent before this node takes its room.
func (t *takeovers) getSilenceTimeout(entry ownerEntry) time.Duration {
	d := &t.directory
	// Rebalancing cannot tell whether its target is about to stall like other nodes.
	wasRebalanced := (entry.Reason == store.ClaimRebalance || entry.Reason == store.ClaimReturn) && t.uptime-entry.seenAt < stallWindow && d.stallingCount > 0
	hasMoved := wasRebalanced || entry.Reason != store.ClaimCrash && d.isStalling(entry.previousOwner)
	// A full link loses or delays heartbeats too.
	isOverloaded := d.nodes[entry.Owner.Incarnation] != nil && d.nodes[entry.Owner.Incarnation].Overloaded
	switch {
	case (isOverloaded || d.isStalling(entry.Owner.Incarnation)) && (hasMoved || !t.load.describeTakeover(entry.Room).Fits()):
		return stallingOwnerSilenceTimeout
	case hasMoved, isOverloaded, d.isStallingCommon() && t.stalls.hasRecentStall(t.now):
		return movedRoomSilenceTimeout
	default:
		return health.SilenceTimeout
	}
}

// mayBeStalled reports whether the room in entry waits longer than others for its owner, which has been late for less than that.
func (t *takeovers) mayBeStalled(entry ownerEntry) bool {
	owner, timeout := t.directory.nodes[entry.Owner.Incarnation], t.getSilenceTimeout(entry)
	return owner != nil && timeout > health.SilenceTimeout && t.uptime-owner.lateSince < timeout
}

// isStallingCommon reports whether too many nodes are stalling for the others to be their rooms' standbys.
func (d *directory) isStallingCommon() bool {
	return d.stallingCount > max(1, len(d.nodes)/commonStallingDivisor)
}

func (d *directory) isStalling(incarnation string) bool {
	return d.nodes[incarnation] != nil && d.nodes[incarnation].Stalling
}
