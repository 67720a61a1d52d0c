package cluster

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

const (
	// minPreparingLimit is the number of clients that connect to their targets at a time, at first. One slow core
	// makes that many handshakes in a second, which is within the 3.2 s for which a room waits for its clients.
	minPreparingLimit = 200
	// A room that is prepared within fastPreparationDuration raises the limit by half its clients.
	fastPreparationDuration = 750 * time.Millisecond
	// A drain moves one 40-person room's worth of load about every 160 ms, which spreads the keyframes of
	// the switch. A node with more load than fits in maxDrainSpread moves the rest as they are prepared.
	drainTimePerLoad = 62 * time.Microsecond
	maxDrainSpread   = 1500 * time.Millisecond
)

// preparation tells how far the clients of a drained room are with connecting to its target.
type preparation int

const (
	// preparationNone is the value for a move that is not part of a drain.
	preparationNone preparation = iota
	preparationQueued
	preparationStarted
	preparationDone
	// preparationRejected lasts until the room has its next target.
	preparationRejected
)

// startPreparations tells the queued rooms their targets, the largest room first.
func (a *Agent) startPreparations() {
	listRooms := func(expected preparation) []*runningRoom {
		return a.listLargestRooms(func(running *runningRoom) bool {
			move := a.moves[running.id.Name]
			return move != nil && move.preparation == expected
		})
	}
	preparingCount := 0
	for _, running := range listRooms(preparationStarted) {
		preparingCount += running.size.ParticipantCount
	}
	for _, running := range listRooms(preparationQueued) {
		if preparingCount >= minPreparingLimit+a.drain.fastClientCount/2 {
			return
		}
		preparingCount += running.size.ParticipantCount
		move := a.moves[running.id.Name]
		move.preparation, move.preparingSince = preparationStarted, a.uptime
		if len(move.failedTargets) == 0 {
			a.drain.progressAt = a.uptime
		}
		a.emit(SendToRoom{Room: running.id.Name, Input: replica.PrepareHandover{Target: move.target}})
	}
}

// tryStartDrainClaim takes a prepared room, and paces the claims of a drain. Each target is asked once.
func (a *Agent) tryStartDrainClaim(running *runningRoom, move *move) bool {
	if move.preparation == preparationQueued {
		return false
	}
	if move.preparation == preparationStarted && len(move.failedTargets) == 0 && a.uptime-move.preparingSince < fastPreparationDuration {
		a.drain.fastClientCount += running.size.ParticipantCount
	}
	move.preparation = preparationDone
	if running.claimDeadline != 0 || a.uptime-a.drain.startedAt < min(time.Duration(a.drain.requestedLoad)*drainTimePerLoad, maxDrainSpread) {
		return false
	}
	a.drain.requestedLoad += running.load
	return true
}
