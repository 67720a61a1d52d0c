package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/store"
)

// NodeLate is the Input for a node whose heartbeats have become late, or are on time again.
type NodeLate health.Lateness

// HedgeAudio is the Effect that starts the hedging of Rooms, whose owner has been silent for Silence. A Silence of 0
// ends it. Hedging changes no state of the room or of the cluster.
type HedgeAudio struct {
	Rooms   []string
	Silence time.Duration
}

func (HedgeAudio) isEffect() {}

func (input NodeLate) applyTo(a *Agent) { a.recordLateness(input) }

func (a *Agent) recordLateness(input NodeLate) {
	// A silent media port is reported with health.LateTimeout, however long it lasts.
	node := a.directory.nodes[input.Incarnation]
	if node != nil {
		node.isLate = input.Silence > health.LateTimeout
	}
	if node != nil && node.isLate {
		node.lateSince = a.uptime - input.Silence
		if node.isSuspected && input.Silence >= movedRoomSilenceTimeout {
			a.activateStandbys(input.Incarnation, store.ClaimSuspected, input.Silence)
		}
	}
	var rooms []string
	for name, local := range a.replicas {
		if local.canActivate() && a.directory.getOwner(name).Owner.Incarnation == input.Incarnation {
			rooms = append(rooms, name)
		}
	}
	if len(rooms) > 0 {
		slices.Sort(rooms)
		a.emit(HedgeAudio{Rooms: rooms, Silence: input.Silence})
		if input.IsEarlySilence {
			a.moveRoomsEarly(rooms, input.AreHostsQuiet)
		}
		if input.IsMediaSilent {
			a.takeovers.startCutOffWatch(a.directory.getOwner(rooms[0]).Owner)
		}
	}
}

// moveRoomsEarly activates those of the standbys names that may move early. Their owner may only be late, so that needs the budget.
func (a *Agent) moveRoomsEarly(names []string, isFailureLikely bool) {
	for _, local := range a.takeovers.listEarlyMoves(names, isFailureLikely) {
		if a.takeovers.tryOptionalClaim(local.id.Room) {
			a.activateStandby(local, store.ClaimEvacuation)
		}
	}
}
