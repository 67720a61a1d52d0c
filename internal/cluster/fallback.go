package cluster

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

const (
	// fallbackCount is how many other nodes a room's clients are told about.
	fallbackCount = 3
	// standbyChangeRatio is the factor by which a change must lower the load that the room's standby
	// inherits when this node fails.
	standbyChangeRatio = 1.25
	// standbyChangeUtilization is the least fraction of the capacity of the standby by which it must lower that load.
	standbyChangeUtilization = 0.06
	// Standbys are spread in proportion to their nodes' spare capacity, within these shares of the capacity. Without the upper
	// bound, all nodes would name the same empty one.
	minSpareShare, maxSpareShare = 0.2, 0.5
)

// assignStandby gives running the standby with the smallest share. A change costs every client a handshake,
// so one that can take rooms is replaced only by one with a higher rank.
func (a *Agent) assignStandby(running *runningRoom) {
	current := a.peersByURL[running.standbyURL]
	if current != nil && a.matchHighestRank(a.listStandbyCandidates())(current) {
		return
	}
	a.setStandby(running, "")
	if len(a.partners) > 0 {
		a.setStandby(running, a.findSmallestShare(running.id.Name).URL)
	}
}

func (a *Agent) listStandbyCandidates() []*nodeEntry {
	nodes := preferNodes(a.partners, isUnsuspected)
	nodes = preferNodes(nodes, a.matchHighestRank(nodes))
	// If most are full, the others would inherit far more than they can carry.
	if withSpareCapacity := filterNodes(nodes, hasSpareCapacity); 2*len(withSpareCapacity) >= len(nodes) {
		return withSpareCapacity
	}
	return nodes
}

// spreadStandby changes the standby of running if the room is large and shares it with too much other load.
func (a *Agent) spreadStandby(running *runningRoom) (changed bool) {
	current := a.peersByURL[running.standbyURL]
	if current == nil || running.load < significantLoad {
		return false
	}
	a.setStandby(running, "")
	best := a.findSmallestShare(running.id.Name)
	if a.rankStandby(best) < a.rankStandby(current) || !a.shouldChangeStandby(running.load, current, best) {
		best = current
	}
	a.setStandby(running, best.URL)
	return best != current
}

// findSmallestShare returns the candidate whose share is the smallest part of its spare capacity.
func (a *Agent) findSmallestShare(roomName string) *nodeEntry {
	compareHash := orderByHash(roomName)
	return slices.MinFunc(a.listStandbyCandidates(), func(x, y *nodeEntry) int {
		return cmp.Or(cmp.Compare(x.weighShare(a.standbyShares[x.URL]), y.weighShare(a.standbyShares[y.URL])), compareHash(x, y))
	})
}

// weighShare returns share as a fraction of the node's capacity, or more if the node has less than maxSpareShare of that left.
func (n *nodeEntry) weighShare(share int64) float64 {
	return n.getUtilization(share) * maxSpareShare / min(max(n.getUtilization(n.Capacity-n.Load), minSpareShare), maxSpareShare)
}

// shouldChangeStandby expects that the room with roomLoad is in no share.
func (a *Agent) shouldChangeStandby(roomLoad int64, current, best *nodeEntry) bool {
	atCurrent := current.getUtilization(a.standbyShares[current.URL] + roomLoad)
	atBest := best.getUtilization(a.standbyShares[best.URL] + roomLoad)
	return atCurrent >= max(standbyChangeRatio*atBest, atBest+max(current.getUtilization(significantLoad), standbyChangeUtilization))
}

// setStandby moves running to the share of url, or to none if that is empty. A share has newRoomLoad more for each room,
// because a standby is chosen before the room has filled.
func (a *Agent) setStandby(running *runningRoom, url string) {
	a.addToShare(running.standbyURL, -running.load-newRoomLoad)
	a.addToShare(url, running.load+newRoomLoad)
	running.standbyURL = url
}

func (a *Agent) addToShare(url string, load int64) {
	if a.standbyShares[url] += load; url == "" || a.standbyShares[url] == 0 {
		delete(a.standbyShares, url)
	}
}

// listFallbackURLs returns the nodes at which the clients of a room resume if this one fails. They all
// try the same one first, so that it claims the room and nobody is redirected. The second is the room's recovery node, if it has one.
// The previous fallbacks stay, so a change of the node set costs work only in the rooms that it concerns.
func (a *Agent) listFallbackURLs(running *runningRoom) (urls []string) {
	addURL := func(url string) {
		if len(urls) < fallbackCount && a.peersByURL[url] != nil && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	addURL(running.standbyURL)
	addURL(running.recoveryURL)
	for _, url := range running.status.FallbackURLs {
		if node := a.peersByURL[url]; node != nil && a.regions.isLocal(node) {
			addURL(url)
		}
	}
	if len(urls) < fallbackCount {
		for _, node := range selectFirst(preferNodes(a.peers, a.regions.isLocal), fallbackCount, orderByHash(running.id.Name)) {
			addURL(node.URL)
		}
	}
	return urls
}

// publishStatus tells the rooms when the lease fails or recovers, clients may start or stop going unseen, or their fallbacks change.
func (a *Agent) publishStatus() {
	degraded, mayHaveUnseenClients := a.leases.IsFailing(a.uptime), a.mayMissClients()
	if !a.reports.notices.updateDeferral(a.uptime) && degraded == a.degraded && mayHaveUnseenClients == a.mayHaveUnseenClients && !a.nodesChanged {
		return
	}
	if degraded != a.degraded {
		a.degradedChangedAt = a.uptime
	}
	a.degraded, a.mayHaveUnseenClients, a.nodesChanged = degraded, mayHaveUnseenClients, false
	for _, running := range a.listRunning() {
		a.assignStandby(running)
		a.sendStatus(running)
	}
}

func (a *Agent) sendStatus(running *runningRoom) {
	a.updateStandby(running)
	status := replica.Status{Degraded: a.degraded, MayHaveUnseenClients: a.mayHaveUnseenClients, FallbackURLs: a.listFallbackURLs(running)}
	status.IsIsolated, status.SearchURL, status.RecoveryURL = a.isolation.isIsolated, a.isolation.searchURL, running.recoveryURL
	status.StandbyURL, status.AwaitsReports = running.standby.getLinkURL(), a.reports.notices.defersExpiry
	if previous := running.status; status.Degraded != previous.Degraded || status.MayHaveUnseenClients != previous.MayHaveUnseenClients ||
		status.AwaitsReports != previous.AwaitsReports || status.IsIsolated != previous.IsIsolated || status.SearchURL != previous.SearchURL ||
		status.StandbyURL != previous.StandbyURL || status.RecoveryURL != previous.RecoveryURL || !slices.Equal(status.FallbackURLs, previous.FallbackURLs) {
		running.status = status
		a.emit(SendToRoom{Room: running.id.Name, Input: status})
	}
}
