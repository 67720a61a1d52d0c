package cluster

import (
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// recoverLostClaim handles a replica that a claim of this node has retired, and that has not received the claim's log.
//
// A new claim in time keeps the links. Without the store none can follow, and the room's other replica is retiring too,
// so local forwards as an activated standby does. That bypasses no confirmed moderation: only this node could commit
// under knownEpoch, and the claim of any other node retires local again.
func (a *Agent) recoverLostClaim(local *localReplica) {
	name := local.id.Room
	if !a.router.hasOperation(name) {
		a.router.requestClaim(a.buildClaim(RoomID{Name: name, Epoch: local.knownEpoch}, store.ClaimOrphan, nil))
	}
	switch {
	case !a.permit.IsValid(a.now):
		// Clients that have a link here would not ask another node to claim.
		a.retireReplica(local, false)
	case a.degraded && local.precedesOwnClaim && local.claimReason == "":
		local.claimReason, local.hasForwarded = store.ClaimOrphan, true
		a.removeLimit(local)
		a.emit(SendToRoom{Room: name, Input: replica.Activate{Activation: protocol.Activation{Epoch: local.knownEpoch}}})
	}
}
