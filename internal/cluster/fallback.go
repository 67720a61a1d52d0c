package cluster

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/owner"
)

const (
	// fallbackCount is how many other nodes a room's clients are told about.
	fallbackCount = 3
	// standbyChangeRatio is the factor by which a change must lower the load that the room's standby
	// inherits when this node fails.
	standbyChangeRatio = 1.25
	// sharePerRoom is added to each room's load in a share, because a new room's size is still unknown.
	sharePerRoom = 50
)

// assignStandby gives running the standby with the smallest share, and reports whether that changed it.
// A change costs every client a handshake, so a standby that can take rooms is kept, unless the room is
// large and shares it with too much other load.
func (a *Agent) assignStandby(running *runningRoom) (changed bool) {
	previousURL := running.standbyURL
	current := a.peersByURL[previousURL]
	if current != nil && running.load < significantLoad {
		return false
	}
	a.setStandby(running, "")
	if len(a.peers) > 0 {
		best := a.findSmallestShare(running.id.Name)
		if current != nil && !a.shouldChangeStandby(running.load, current, best) {
			best = current
		}
		a.setStandby(running, best.URL)
	}
	return running.standbyURL != previousURL
}

// findSmallestShare ignores the peers' own loads, or all nodes would name the same empty one.
func (a *Agent) findSmallestShare(roomName string) *nodeEntry {
	compareHash := orderByHash(roomName)
	return slices.MinFunc(preferNodes(a.peers, hasSpareCapacity), func(x, y *nodeEntry) int {
		return cmp.Or(cmp.Compare(x.getUtilization(a.standbyShares[x.URL]), y.getUtilization(a.standbyShares[y.URL])), compareHash(x, y))
	})
}

// shouldChangeStandby expects that the room with roomLoad is in no share.
func (a *Agent) shouldChangeStandby(roomLoad int64, current, best *nodeEntry) bool {
	atCurrent := current.getUtilization(a.standbyShares[current.URL] + roomLoad)
	atBest := best.getUtilization(a.standbyShares[best.URL] + roomLoad)
	return atCurrent >= max(standbyChangeRatio*atBest, atBest+current.getUtilization(significantLoad))
}

// setStandby moves running to the share of url, or to none if that is empty.
func (a *Agent) setStandby(running *runningRoom, url string) {
	a.addToShare(running.standbyURL, -running.load-sharePerRoom)
	a.addToShare(url, running.load+sharePerRoom)
	running.standbyURL = url
}

func (a *Agent) addToShare(url string, load int64) {
	if a.standbyShares[url] += load; url == "" || a.standbyShares[url] == 0 {
		delete(a.standbyShares, url)
	}
}

// listFallbackURLs returns the nodes at which the clients of a room resume if this one fails. They all
// try the same one first, so that it claims the room and nobody is redirected.
// The previous fallbacks stay, so a change of the node set costs work only in the rooms that it concerns.
func (a *Agent) listFallbackURLs(running *runningRoom) (urls []string) {
	addURL := func(url string) {
		if len(urls) < fallbackCount && a.peersByURL[url] != nil && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	addURL(running.standbyURL)
	for _, url := range running.status.FallbackURLs {
		addURL(url)
	}
	if len(urls) < fallbackCount {
		for _, node := range selectFirst(a.peers, fallbackCount, orderByHash(running.id.Name)) {
			addURL(node.URL)
		}
	}
	return urls
}

// publishStatus tells the rooms when the lease starts or stops failing, or their fallbacks change.
func (a *Agent) publishStatus() {
	degraded := a.isLeaseFailing()
	if degraded == a.degraded && !a.nodesChanged {
		return
	}
	a.degraded, a.nodesChanged = degraded, false
	for _, running := range a.listRunning() {
		a.assignStandby(running)
		a.sendStatus(running)
	}
}

func (a *Agent) sendStatus(running *runningRoom) {
	status := owner.Status{Degraded: a.degraded, FallbackURLs: a.listFallbackURLs(running)}
	if status.Degraded != running.status.Degraded || !slices.Equal(status.FallbackURLs, running.status.FallbackURLs) {
		running.status = status
		a.emit(SendToRoom{Room: running.id, Input: status})
	}
}
