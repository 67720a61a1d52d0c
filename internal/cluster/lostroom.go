package cluster

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/store"
)

// handoverReasons are the reasons with which an owner asks another node to claim.
var handoverReasons = []store.ClaimReason{store.ClaimHandover, store.ClaimRebalance, store.ClaimUnreachable}

// lostRoom is an owner that has lost its room to the claim with successorEpoch, and may still forward.
type lostRoom struct {
	id             RoomID
	successorEpoch int64
	// deadline ends the forwarding on the real clock. The owner's own timeout does not count a pause.
	deadline time.Time
	// stopping tells that the owner has been sent an owner.StopForwarding.
	stopping bool
}

// mergeOwnerships applies owner records that did not come from the watch.
func (a *Agent) mergeOwnerships(ownerships ...store.Ownership) {
	for _, ownership := range ownerships {
		a.directory.applyRead(a.uptime, ownership)
		a.stopRoomIfLost(ownership.Room)
	}
	a.stopUnsafeForwarding()
}

// stopUnsafeForwarding ends the forwarding of each lost room whose current owner does not hold its
// changes. Only the target of a handover does; the frozen table would bypass any other owner's mute or ban.
func (a *Agent) stopUnsafeForwarding() {
	for _, lost := range a.lostRooms {
		entry := a.directory.getOwner(lost.id.Name)
		isHandedOver := entry.Epoch == lost.successorEpoch && slices.Contains(handoverReasons, entry.Reason)
		if (!isHandedOver || a.now.After(lost.deadline)) && !lost.stopping {
			lost.stopping = true
			a.emit(SendToRoom{Room: lost.id, Input: owner.StopForwarding{}})
		}
	}
}

// forgetRoom runs when the owner of id no longer forwards. The fence may have stopped it before this agent
// learned of the claim.
func (a *Agent) forgetRoom(id RoomID) {
	a.lostRooms = slices.DeleteFunc(a.lostRooms, func(lost *lostRoom) bool { return lost.id == id })
	if running := a.findRunning(id); running != nil {
		a.removeRunning(running)
	}
}
