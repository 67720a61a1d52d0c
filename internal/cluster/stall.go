package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// A node is stalling from the last of stallLimit stalls within stallWindow, from a stall that has cost it a room, or from a
// WorkStuck, until it has had no stall for stallWindow. It publishes that, and gets no new room or standby while another node can.
const (
	// minStallDuration is a gap between two Steps that a join storm on 2 cores does not cause.
	minStallDuration = 200 * time.Millisecond
	stallLimit       = 3
	stallWindow      = 30 * time.Second
	// A gap of maxStallDuration is a failure, and says nothing about the host. A shorter one is the cause of the takeovers that
	// the node sees within that time.
	maxStallDuration = 2 * time.Second
	// A node with evacuationStallCount stalls within evacuationWindow also hands its rooms over. That many take
	// longer than recordInterval, so peers that stall with it have published that.
	evacuationStallCount = 6
	evacuationWindow     = 4 * time.Second
)

// WorkStuck is the Input that the driver repeats while the agent or the media engine makes no progress.
type WorkStuck struct{}

func (WorkStuck) applyTo(a *Agent) { a.stalls.stallingUntil = a.now.Add(stallWindow) }

// ReplicaStuck is the Input that the driver repeats while a Step of Replica does not finish.
type ReplicaStuck struct{ Replica ReplicaID }

// applyTo gives up only that replica. The room's backoff keeps one that is slow on every node from moving continuously.
func (input ReplicaStuck) applyTo(a *Agent) {
	local, running := a.findReplica(input.Replica), a.running[input.Replica.Room]
	switch {
	case local == nil || local.isRetiring:
	case running == nil:
		// The owner's next feed starts another replica.
		if local.claimReason == "" && a.planner.TryMove(a.uptime, local.id.Room, a.self.Incarnation, store.ClaimEvacuation) {
			a.retireReplica(local, false)
		}
	case running.standby != nil && a.uptime >= running.claimDeadline:
		// The replica cannot prepare a handover, but its clients have links to the standby.
		target := running.standby.target.node
		if a.planner.TryMove(a.uptime, running.id.Name, target.Incarnation, store.ClaimEvacuation) {
			a.mover.askToClaim(running, target, store.ClaimEvacuation, running.linkLimits)
		}
	}
}

// stallHistory is on the real clock, because the run clock skips stalls.
type stallHistory struct {
	steppedAt     time.Time
	endTimes      []time.Time
	lastGap       time.Duration
	stallingUntil time.Time
}

func (s *stallHistory) recordStep(now time.Time) {
	gap := now.Sub(cmp.Or(s.steppedAt, now))
	if s.steppedAt = now; gap < minStallDuration {
		return
	}
	s.endTimes = append(slices.DeleteFunc(s.endTimes, func(end time.Time) bool { return now.Sub(end) > stallWindow }), now)
	if s.lastGap = gap; len(s.endTimes) >= stallLimit || now.Before(s.stallingUntil) {
		s.stallingUntil = now.Add(stallWindow)
	}
}

func (s *stallHistory) hasRecentStall(now time.Time) bool {
	return len(s.endTimes) > 0 && now.Sub(s.endTimes[len(s.endTimes)-1]) < stallWindow
}

// recordLostRoom takes another node's claim of a room of this one.
func (s *stallHistory) recordLostRoom(now time.Time, reason store.ClaimReason) {
	isTakeover := reason == store.ClaimSuspected || reason == store.ClaimLapse || reason == store.ClaimUnreachable || reason == store.ClaimEvacuation
	if count := len(s.endTimes); isTakeover && count > 0 && max(s.lastGap, now.Sub(s.endTimes[count-1])) < maxStallDuration {
		s.stallingUntil = now.Add(stallWindow)
	}
}

// keepsStalling reports whether the node stalls for much of the time.
func (s *stallHistory) keepsStalling(now time.Time) bool {
	return len(s.endTimes) >= evacuationStallCount && now.Sub(s.endTimes[len(s.endTimes)-evacuationStallCount]) <= evacuationWindow
}

func isNotStalling(node *nodeEntry) bool {
	return !node.Stalling
}
