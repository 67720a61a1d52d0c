package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// runningRoom is a room whose record, as far as this node knows, carries the epoch that it runs.
type runningRoom struct {
	id   RoomID
	load int64
	size owner.Size
	// standbyURL is empty while no other node can take rooms.
	standbyURL string
	status     owner.Status
	// claimDeadline is when the last request to claim the room counts as failed, or 0.
	claimDeadline time.Duration
	// Rebalancing skips a room before movableAt, or if a join's token has pinned it to this node.
	movableAt    time.Duration
	pinned       bool
	confirmation confirmation
}

func (a *Agent) startRoom(name string, claim store.ClaimResult, previous ownerEntry, planned bool) {
	running := &runningRoom{id: RoomID{Name: name, Epoch: claim.Ownership.Epoch}, confirmation: newConfirmation(a.uptime, claim)}
	if claim.Ownership.Reason != store.ClaimCreate {
		running.movableAt = a.uptime + roomMoveInterval
	}
	// The previous owner redirects its clients as soon as it knows, and may lack the store.
	if previous.Epoch != 0 && previous.Owner != a.self && claim.Ownership.Reason != store.ClaimCrash {
		a.getExchangeTarget(previous.Owner).rooms[name] = true
	}
	a.running[name] = running
	a.ownerCount++
	a.emit(StartRoom{
		Room: running.id, Reason: claim.Ownership.Reason, Log: claim.Log,
		Standbys: a.takeStandbys(name), Planned: planned,
	})
	a.assignStandby(running)
	a.sendStatus(running)
	// The watch may have delivered a later claim before the reply to this one arrived.
	a.stopRoomIfLost(name)
	a.stopUnsafeForwarding()
}

// findRunning returns the room if it runs under the epoch of id.
func (a *Agent) findRunning(id RoomID) *runningRoom {
	if running := a.running[id.Name]; running != nil && running.id == id {
		return running
	}
	return nil
}

func (a *Agent) listRunning() []*runningRoom {
	rooms := make([]*runningRoom, 0, len(a.running))
	for _, name := range slices.Sorted(maps.Keys(a.running)) {
		rooms = append(rooms, a.running[name])
	}
	return rooms
}

// listLargestRooms returns the running rooms that match, in descending order of load.
func (a *Agent) listLargestRooms(matches func(*runningRoom) bool) (rooms []*runningRoom) {
	for _, running := range a.running {
		if matches(running) {
			rooms = append(rooms, running)
		}
	}
	slices.SortFunc(rooms, func(x, y *runningRoom) int {
		return cmp.Or(cmp.Compare(y.load, x.load), cmp.Compare(x.id.Name, y.id.Name))
	})
	return rooms
}

func (a *Agent) removeRunning(running *runningRoom) {
	a.finishMove(running.id.Name, "had not claimed when the room stopped or moved elsewhere")
	a.setRoomSize(running, owner.Size{})
	a.setStandby(running, "")
	delete(a.running, running.id.Name)
}

func (a *Agent) handleWatchResult(update store.Update) {
	if a.directory.applyUpdate(a.uptime, update) {
		a.handleNodesChange()
	}
	if update.Reset {
		for _, running := range a.listRunning() {
			a.stopRoomIfLost(running.id.Name)
		}
	}
	for _, ownership := range update.Ownerships {
		a.stopRoomIfLost(ownership.Room)
		if ownership.Epoch == 0 {
			a.closeStandbys(ownership.Room, "room was deleted", matchAnyStandby)
			a.forgetFailure(ownership.Room)
		}
	}
	a.stopUnsafeForwarding()
}

func (a *Agent) stopRoomIfLost(name string) {
	running, entry := a.running[name], a.directory.getOwner(name)
	if running == nil || running.id.Epoch == entry.Epoch {
		return
	}
	message := buildRedirect(entry.Ownership)
	if entry.Epoch == 0 {
		message = protocol.ServerMessage{Error: protocol.Errorf(protocol.CodeRetry, "room was deleted")}
	}
	a.emit(SendToRoom{Room: running.id, Input: owner.Stop{Message: message}})
	a.removeRunning(running)
	a.lostRooms = append(a.lostRooms, &lostRoom{
		id: running.id, successorEpoch: entry.Epoch, deadline: a.permit.deadline.Add(owner.FrozenTableDuration),
	})
}

func (a *Agent) handleRoomStopped(stopped RoomStopped) {
	a.ownerCount--
	a.forgetRoom(stopped.Room)
	if stopped.Failed {
		a.delayFailedRoom(stopped.Room.Name)
	}
}
