package cluster

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

// publishStatus tells the rooms when the lease fails or recovers, clients may start or stop going unseen, or their fallbacks change.
func (a *Agent) publishStatus() {
	degraded, mayHaveUnseenClients := a.leases.IsFailing(a.uptime), a.reporter.mayMissClients()
	if !a.reporter.updateDeferral() && degraded == a.degraded && mayHaveUnseenClients == a.mayHaveUnseenClients && !a.nodesChanged {
		return
	}
	if degraded != a.degraded {
		a.degradedChangedAt = a.uptime
	}
	a.degraded, a.mayHaveUnseenClients, a.nodesChanged = degraded, mayHaveUnseenClients, false
	for _, running := range a.listRunning() {
		a.standbys.assignStandby(running)
		a.sendStatus(running)
	}
}

func (a *Agent) sendStatus(running *runningRoom) {
	a.updateStandby(running)
	status := replica.Status{Degraded: a.degraded, MayHaveUnseenClients: a.mayHaveUnseenClients, FallbackURLs: a.standbys.listFallbackURLs(running)}
	isolation := a.voter.getIsolation()
	status.IsIsolated, status.SearchURL, status.RecoveryURL = isolation.isIsolated, isolation.searchURL, running.recoveryURL
	status.StandbyURL, status.AwaitsReports = running.standby.getLinkURL(), a.reporter.defersExpiry()
	if previous := running.status; status.Degraded != previous.Degraded || status.MayHaveUnseenClients != previous.MayHaveUnseenClients ||
		status.AwaitsReports != previous.AwaitsReports || status.IsIsolated != previous.IsIsolated || status.SearchURL != previous.SearchURL ||
		status.StandbyURL != previous.StandbyURL || status.RecoveryURL != previous.RecoveryURL || !slices.Equal(status.FallbackURLs, previous.FallbackURLs) {
		running.status = status
		a.emit(SendToRoom{Room: running.id.Name, Input: status})
	}
}
