package cluster

import (
	"cmp"
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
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

// standbyChooser chooses the nodes at which the node's rooms continue if it fails.
type standbyChooser struct {
	*view
	host standbyHost

	// partners are the peers from which standbys and recovery nodes are drawn.
	partners []*nodeEntry
	// shares has, by URL, the load that each other node inherits if this one fails.
	shares map[string]int64
}

type standbyHost interface {
	acceptsFeeds(node *nodeEntry) bool
	sendStatus(running *runningRoom)
}

func (c *standbyChooser) hasStandbyOn(node *nodeEntry) bool {
	return c.shares[node.URL] > 0
}

// assignStandby gives running the standby with the smallest share. A change costs every client a handshake,
// so one that can take rooms is replaced only by one with a higher rank.
func (c *standbyChooser) assignStandby(running *runningRoom) {
	current := c.peersByURL[running.standbyURL]
	if current != nil && c.matchHighestRank(c.listStandbyCandidates())(current) {
		return
	}
	c.setStandby(running, "")
	if len(c.partners) > 0 {
		c.setStandby(running, c.findSmallestShare(running.id.Name, c.listStandbyCandidates()).URL)
	}
}

func (c *standbyChooser) listStandbyCandidates() []*nodeEntry {
	nodes := preferNodes(c.partners, isUnsuspected)
	nodes = preferNodes(nodes, c.matchHighestRank(nodes))
	// If most are full, the others would inherit far more than they can carry.
	if withSpareCapacity := filterNodes(nodes, hasSpareCapacity); 2*len(withSpareCapacity) >= len(nodes) {
		return withSpareCapacity
	}
	return nodes
}

// replaceOverloadedStandby gives the largest room whose standby has long been overloaded another one, unless fewer partners have
// stayed free of overload than are overloaded. It takes one room per call, because each of its clients needs a handshake.
func (c *standbyChooser) replaceOverloadedStandby() {
	isOverloaded := func(node *nodeEntry) bool {
		return node != nil && node.Overloaded && c.uptime-node.overloadedSince >= planner.MinCauseDuration
	}
	rooms := c.listLargestRooms(func(running *runningRoom) bool {
		return isOverloaded(c.peersByURL[running.standbyURL]) && running.handoverTarget == nil
	})
	if len(rooms) == 0 || !c.isDirectoryCurrent() {
		return
	}
	rank := c.rankStandby(c.peersByURL[rooms[0].standbyURL])
	equals := filterNodes(c.partners, func(node *nodeEntry) bool { return c.rankStandby(node) >= rank && !node.isSuspected })
	targets := filterNodes(equals, func(node *nodeEntry) bool { return hasSpareCapacity(node) && !node.wasRecentlyOverloaded(c.uptime) })
	if len(targets) > 0 && len(targets) >= len(filterNodes(equals, isOverloaded)) {
		c.setStandby(rooms[0], c.findSmallestShare(rooms[0].id.Name, targets).URL)
		c.host.sendStatus(rooms[0])
	}
}

// spreadStandby changes the standby of running if the room is large and shares it with too much other load.
func (c *standbyChooser) spreadStandby(running *runningRoom) (changed bool) {
	current := c.peersByURL[running.standbyURL]
	if current == nil || running.load < significantLoad {
		return false
	}
	c.setStandby(running, "")
	best := c.findSmallestShare(running.id.Name, c.listStandbyCandidates())
	if c.rankStandby(best) < c.rankStandby(current) || !c.shouldChangeStandby(running.load, current, best) {
		best = current
	}
	c.setStandby(running, best.URL)
	return best != current
}

// findSmallestShare returns the candidate whose share is the smallest part of its spare capacity.
func (c *standbyChooser) findSmallestShare(roomName string, candidates []*nodeEntry) *nodeEntry {
	compareHash := orderByHash(roomName)
	return slices.MinFunc(candidates, func(x, y *nodeEntry) int {
		return cmp.Or(cmp.Compare(x.weighShare(c.shares[x.URL]), y.weighShare(c.shares[y.URL])), compareHash(x, y))
	})
}

// weighShare returns share as a fraction of the node's capacity, or more if the node has less than maxSpareShare of that left.
func (n *nodeEntry) weighShare(share int64) float64 {
	return n.getUtilization(share) * maxSpareShare / min(max(n.getUtilization(n.Capacity-n.Load), minSpareShare), maxSpareShare)
}

// shouldChangeStandby expects that the room with roomLoad is in no share.
func (c *standbyChooser) shouldChangeStandby(roomLoad int64, current, best *nodeEntry) bool {
	atCurrent := current.getUtilization(c.shares[current.URL] + roomLoad)
	atBest := best.getUtilization(c.shares[best.URL] + roomLoad)
	return atCurrent >= max(standbyChangeRatio*atBest, atBest+max(current.getUtilization(significantLoad), standbyChangeUtilization))
}

// setStandby moves running to the share of url, or to none if that is empty. A share has newRoomLoad more for each room,
// because a standby is chosen before the room has filled.
func (c *standbyChooser) setStandby(running *runningRoom, url string) {
	c.addToShare(running.standbyURL, -running.load-newRoomLoad)
	c.addToShare(url, running.load+newRoomLoad)
	running.standbyURL = url
}

func (c *standbyChooser) addToShare(url string, load int64) {
	if c.shares[url] += load; url == "" || c.shares[url] == 0 {
		delete(c.shares, url)
	}
}

// listFallbackURLs returns the nodes at which the clients of a room resume if this one fails. They all
// try the same one first, so that it claims the room and nobody is redirected. The second is the room's recovery node, if it has one.
// The previous fallbacks stay, so a change of the node set costs work only in the rooms that it concerns.
func (c *standbyChooser) listFallbackURLs(running *runningRoom) (urls []string) {
	addURL := func(url string) {
		if len(urls) < fallbackCount && c.peersByURL[url] != nil && !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	addURL(running.standbyURL)
	addURL(running.recoveryURL)
	for _, url := range running.status.FallbackURLs {
		if node := c.peersByURL[url]; node != nil && c.regions.isLocal(node) {
			addURL(url)
		}
	}
	if len(urls) < fallbackCount {
		for _, node := range selectFirst(preferNodes(c.peers, c.regions.isLocal), fallbackCount, orderByHash(running.id.Name)) {
			addURL(node.URL)
		}
	}
	return urls
}
