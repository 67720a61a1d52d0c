package cluster

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/owner"
	"github.com/wovenleaf/rsfu/internal/store"
)

// handoverReasons are the reasons with which an owner asks another node to claim.
var handoverReasons = []store.ClaimReason{store.ClaimHandover, store.ClaimRebalance, store.ClaimUnreachable}

// lostRoom is an owner that has lost its room to the claim with successorEpoch, and may still forward
// from its frozen table.
type lostRoom struct {
	id             RoomID
	successorEpoch int64
}

// stopUnsafeForwarding ends the forwarding of each lost room whose current owner does not hold its
// changes. Only the target of a handover does; the frozen table would bypass any other owner's mute or ban.
func (a *Agent) stopUnsafeForwarding() {
	a.lostRooms = slices.DeleteFunc(a.lostRooms, func(lost lostRoom) bool {
		entry := a.directory.getOwner(lost.id.Name)
		if entry.Epoch == lost.successorEpoch && slices.Contains(handoverReasons, entry.Reason) {
			return false
		}
		a.emit(SendToRoom{Room: lost.id, Input: owner.StopForwarding{}})
		return true
	})
}
