package cluster

import "github.com/wovenleaf/rsfu/internal/store"

// decideEarlyTakeover returns a claim within the standby's head start, if that node has failed together with owner.
func (a *Agent) decideEarlyTakeover(previous RoomID, owner *suspect, waiting waitingClient) *store.Claim {
	hasWaitedForProbe := a.uptime-owner.aliveAt >= probeInterval
	if a.isLeaseFailing() || owner.isAnswering || !hasWaitedForProbe || !a.hasStandbyFailed(waiting.standbyURL) {
		return nil
	}
	if node := a.directory.nodes[owner.node.Incarnation]; node != nil && node.isSuspected {
		return a.buildClaim(previous, store.ClaimSuspected, nil)
	}
	if lapse := a.findRecentLapse(owner.node.Incarnation); lapse != nil {
		return a.buildClaim(previous, store.ClaimLapse, lapse)
	}
	return nil
}

// hasStandbyFailed reports whether every incarnation at url has stopped its heartbeats or its renewals.
func (a *Agent) hasStandbyFailed(url string) bool {
	for _, node := range a.directory.nodes {
		if node.URL == url && !node.isSuspected && a.findRecentLapse(node.Incarnation) == nil {
			return false
		}
	}
	return url != ""
}

// findRecentLapse judges a lease as early as leaseTimeout after a stall of the store.
func (a *Agent) findRecentLapse(incarnation string) *store.Lapse {
	if !a.lease.hasBeenStable(a.now, a.uptime, leaseTimeout) {
		return nil
	}
	return a.leases.findLapse(incarnation, a.leases.limits.silent)
}
