package cluster

import (
	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/store"
)

// decideEarlyTakeover returns a claim within the standby's head start, if that node has failed together with owner.
func (a *Agent) decideEarlyTakeover(previous RoomID, owner *suspect, waiting waitingClient) *store.Claim {
	hasWaitedForProbe := a.uptime-owner.aliveAt >= probeInterval
	if a.leases.IsFailing(a.uptime) || owner.isAnswering || !hasWaitedForProbe || a.isOwnerRunning(owner.node.Incarnation) || !a.hasStandbyFailed(waiting.standbyURL) {
		return nil
	}
	if node := a.directory.nodes[owner.node.Incarnation]; node != nil && node.isSuspected {
		return a.buildClaim(previous, store.ClaimSuspected, nil)
	}
	if lapse := a.leases.FindLapse(owner.node.Incarnation, lease.Timeout); lapse != nil {
		return a.buildClaim(previous, store.ClaimLapse, lapse)
	}
	return nil
}

// hasStandbyFailed reports whether every incarnation at url has stopped its heartbeats or its renewals.
func (a *Agent) hasStandbyFailed(url string) bool {
	for _, node := range a.directory.nodes {
		if node.URL == url && !node.isSuspected && (node.isHeard || a.leases.FindLapse(node.Incarnation, lease.Timeout) == nil) {
			return false
		}
	}
	return url != ""
}
