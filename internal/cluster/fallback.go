package cluster

import (
	"cmp"
	"slices"
)

const (
	// fallbackCount is how many other nodes a room's clients are told about.
	fallbackCount = 3
	// standbyRenameRatio is the factor by which a rename must lower the load that the room's standby
	// inherits when this node fails.
	standbyRenameRatio = 1.25
)

// standbyShare is the part of this node's rooms that one other node inherits if this one fails.
type standbyShare struct {
	roomCount int
	load      int64
}

// assignStandby gives running the standby with the smallest share, and reports whether that changed it.
// A rename costs every client a handshake, so a standby that can take rooms is kept, unless the room is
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
		if current != nil && !a.shouldRenameStandby(running.load, current, best) {
			best = current
		}
		a.setStandby(running, best.URL)
	}
	return running.standbyURL != previousURL
}

// findSmallestShare ignores the peers' own loads, or all nodes would name the same empty one.
func (a *Agent) findSmallestShare(roomName string) *member {
	compareHash := orderByHash(roomName)
	return slices.MinFunc(preferNodes(a.peers, hasSpareCapacity), func(x, y *member) int {
		xShare, yShare := a.standbyShares[x.URL], a.standbyShares[y.URL]
		return cmp.Or(
			cmp.Compare(x.getUtilization(xShare.load), y.getUtilization(yShare.load)),
			cmp.Compare(xShare.roomCount, yShare.roomCount),
			compareHash(x, y),
		)
	})
}

// shouldRenameStandby expects that the room with roomLoad is in no share.
func (a *Agent) shouldRenameStandby(roomLoad int64, current, best *member) bool {
	atCurrent := current.getUtilization(a.standbyShares[current.URL].load + roomLoad)
	atBest := best.getUtilization(a.standbyShares[best.URL].load + roomLoad)
	return atCurrent >= max(standbyRenameRatio*atBest, atBest+current.getUtilization(significantLoad))
}

// setStandby moves running to the share of url, or to none if that is empty.
func (a *Agent) setStandby(running *runningRoom, url string) {
	a.addToShare(running.standbyURL, -1, -running.load)
	a.addToShare(url, 1, running.load)
	running.standbyURL = url
}

func (a *Agent) addToShare(url string, roomCount int, load int64) {
	share := a.standbyShares[url]
	share.roomCount, share.load = share.roomCount+roomCount, share.load+load
	if url == "" || share.roomCount == 0 {
		delete(a.standbyShares, url)
	} else {
		a.standbyShares[url] = share
	}
}

// listFallbackURLs returns the nodes at which the clients of a room resume if this one fails. They all
// try the same one first, so that it claims the room and nobody is redirected.
// The previous fallbacks stay, so a change of members costs work only in the rooms that it concerns.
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
