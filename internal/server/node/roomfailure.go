package node

import (
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

func (n *node) reportRoomFailure(id cluster.RoomID, err error) {
	n.logger.Error("room failed", "room", id.Name, "epoch", id.Epoch, "error", err)
	n.metrics.CountRoomFailure()
}

// reportUnreadableRoom reports the result of a store call if it has a permanent error.
func (n *node) reportUnreadableRoom(result cluster.Input) {
	if claim, isClaim := result.(cluster.ClaimResult); isClaim && store.IsPermanent(claim.Err) {
		n.reportRoomFailure(cluster.RoomID{Name: claim.Room, Epoch: claim.Result.Ownership.Epoch}, claim.Err)
	}
	if read, isRead := result.(cluster.GetOwnershipResult); isRead && store.IsPermanent(read.Err) {
		n.reportRoomFailure(cluster.RoomID{Name: read.Room}, read.Err)
	}
}
