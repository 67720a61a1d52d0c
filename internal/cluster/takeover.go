package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// ProbeTimeout is how long a driver waits for the reply to a Probe.
	ProbeTimeout  = time.Second
	probeInterval = 100 * time.Millisecond
	// unreachableTimeout is how long a client waits for an owner that renews its lease but does not
	// answer probes. It exceeds ProbeTimeout, so one lost probe moves nothing.
	unreachableTimeout = 1500 * time.Millisecond
	// unreachableMoveInterval keeps clients with opposite views from moving a room back and forth. A move restarts
	// the resume window, whose default must also cover a repeated Hello, unreachableTimeout and a lagging watch.
	unreachableMoveInterval = 20 * time.Second
)

// suspect is an owner for which this node holds Hellos.
type suspect struct {
	node    store.Node
	probe   poll
	crashed bool
	aliveAt time.Duration
	// waiting is collected anew in every Step.
	waiting []WaitingRoom
}

// decideTakeover returns the claim that the ownership rules allow for a client that cannot use the
// owner in entry, or nil if it has to wait.
func (a *Agent) decideTakeover(entry ownerEntry, held *heldHello) *store.Claim {
	previous := RoomID{Name: entry.Room, Epoch: entry.Epoch}
	if entry.Owner == a.self {
		return a.buildClaim(previous, store.ClaimOrphan, nil)
	}
	suspect := a.addWaitingSession(entry.Ownership, held.secretHash)
	if suspect.crashed {
		return a.buildClaim(previous, store.ClaimCrash, nil)
	}
	if lapse := a.leases.findLapse(entry.Owner.Incarnation, a.leases.limits.lease); lapse != nil {
		return a.buildClaim(previous, store.ClaimLapse, lapse)
	}
	if a.uptime-max(held.arrivedAt, suspect.aliveAt) >= unreachableTimeout && a.canMoveUnreachable(entry) {
		return a.buildClaim(previous, store.ClaimUnreachable, nil)
	}
	return nil
}

// canMoveUnreachable also refuses while this node's own renewals fail: it is then more likely to be
// the one that is cut off.
func (a *Agent) canMoveUnreachable(entry ownerEntry) bool {
	return !a.degraded && (entry.Reason != store.ClaimUnreachable || a.uptime-entry.seenAt >= unreachableMoveInterval)
}

func (a *Agent) addWaitingSession(ownership store.Ownership, hash room.SecretHash) *suspect {
	found := a.suspects[ownership.Owner.Incarnation]
	if found == nil {
		found = &suspect{node: ownership.Owner, aliveAt: a.uptime}
		a.suspects[ownership.Owner.Incarnation] = found
	}
	if len(found.waiting) == 0 || found.waiting[len(found.waiting)-1].Room != ownership.Room {
		found.waiting = append(found.waiting, WaitingRoom{Room: ownership.Room})
	}
	waiting := &found.waiting[len(found.waiting)-1]
	waiting.Sessions = append(waiting.Sessions, hash)
	return found
}

// investigateSuspects polls the peer port and the lease of each owner for which Hellos wait.
func (a *Agent) investigateSuspects() {
	for _, incarnation := range slices.Sorted(maps.Keys(a.suspects)) {
		suspect := a.suspects[incarnation]
		switch {
		case len(suspect.waiting) == 0 && !suspect.probe.inFlight:
			delete(a.suspects, incarnation)
		case len(suspect.waiting) > 0 && !suspect.crashed:
			a.readLeases()
			if suspect.probe.tryStart(a.uptime, probeInterval) {
				a.emit(SendProbe{Target: suspect.node, Probe: Probe{Sender: a.self, Draining: a.drain.active, Waiting: suspect.waiting}})
			}
		}
		suspect.waiting = nil
	}
}

func (a *Agent) handleProbe(probe Probe) {
	for _, waiting := range probe.Waiting {
		if running := a.running[waiting.Room]; running != nil {
			a.emit(SendToRoom{Room: running.id, Input: owner.Waiting{Node: probe.Sender, Draining: probe.Draining, Sessions: waiting.Sessions}})
		}
	}
}

func (a *Agent) handleProbeResult(result ProbeResult) {
	suspect := a.suspects[result.Incarnation]
	suspect.probe.finish()
	switch result.Outcome {
	case ProbeAlive:
		suspect.aliveAt = a.uptime
	case ProbeCrashed:
		suspect.crashed = true
		a.claimStandbyRooms(result.Incarnation)
	}
}

// claimStandbyRooms claims every room of a crashed incarnation whose clients have standbys here. They are
// about to ask, and a claim is faster before the first rooms' keyframes load the machine.
func (a *Agent) claimStandbyRooms(incarnation string) {
	for name := range a.standbys {
		if entry := a.directory.getOwner(name); entry.Owner.Incarnation == incarnation {
			a.getRoute(name).requestedClaim = a.buildClaim(RoomID{Name: name, Epoch: entry.Epoch}, store.ClaimCrash, nil)
		}
	}
}
