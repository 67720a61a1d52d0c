package cluster

import (
	"github.com/wovenleaf/rsfu/internal/cluster/lease"
	"github.com/wovenleaf/rsfu/internal/store"
)

// decideEarlyTakeover returns a claim within the standby's head start, if that node has failed together with owner.
func (t *takeovers) decideEarlyTakeover(previous RoomID, owner *suspect, waiting waitingClient) *store.Claim {
	hasWaitedForProbe := t.uptime-owner.aliveAt >= probeInterval
	if t.leases.IsFailing(t.uptime) || owner.isAnswering || !hasWaitedForProbe || t.isOwnerRunning(owner.node.Incarnation) || !t.hasStandbyFailed(waiting.standbyURL) {
		return nil
	}
	if node := t.directory.nodes[owner.node.Incarnation]; node != nil && node.isSuspected {
		return t.buildClaim(previous, store.ClaimSuspected, nil)
	}
	if lapse := t.leases.FindLapse(owner.node.Incarnation, lease.Timeout); lapse != nil {
		return t.buildClaim(previous, store.ClaimLapse, lapse)
	}
	return nil
}

// hasStandbyFailed reports whether every incarnation at url has stopped its heartbeats or its renewals.
func (t *takeovers) hasStandbyFailed(url string) bool {
	for _, node := range t.directory.nodes {
		if node.URL == url && !node.isSuspected && (node.isHeard || t.leases.FindLapse(node.Incarnation, lease.Timeout) == nil) {
			return false
		}
	}
	return url != ""
}
