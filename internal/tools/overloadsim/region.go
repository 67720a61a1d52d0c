package main

import (
	"fmt"
	"slices"
	"time"
)

const (
	// defaultRegionCount applies to a fault of a region, unless the config has regions.
	defaultRegionCount = 3
	// maxElectionDuration is twice the store's election timeout. The pre-vote and the vote add a round trip each.
	maxElectionDuration = time.Second
	// maxRegionRestore limits the time without media, at p99, for clients within maxNearLatency of their own region.
	maxRegionRestore = 2 * time.Second
	maxNearLatency   = 20 * time.Millisecond
	// maxDialedNodes limits the nodes that any client dials until it has media again: its lost replicas, its recovery node, and those
	// of a sweep until that has answered the most distant client. It does not depend on the number of nodes.
	maxDialedNodes = 8
	// returnSeconds follow recoverySeconds if the region comes back: its nodes must first have been healthy for 10 s.
	returnSeconds = 20
)

// A client of a lost region connects to its recovery node and a new standby, and to two nodes again if the room returns.
var (
	regionLossAllowance = allowance{
		hasRegions: true, losesRegion: true, mayMoveRooms: true, needsVotes: true, connectionsPerClient: 3, timeWithoutMedia: 2 * time.Second,
	}
	regionReturnAllowance = allowance{
		hasRegions: true, losesRegion: true, mayMoveRooms: true, needsVotes: true, connectionsPerClient: 6, timeWithoutMedia: 2 * time.Second,
		extraSeconds: returnSeconds,
	}
)

var regionFaults = []fault{
	{"region-loss", "one of three regions never answers again", 0, loseRegion, regionLossAllowance},
	{"region-leader-loss", "the same, with the store's leader", 0, loseLeaderRegion, regionLossAllowance},
	{"region-restart", "one of three regions crashes with the store's leader, and starts again", 8 * time.Second, restartRegion, regionReturnAllowance},
	{"region-cut", "one of three regions is cut off from the others, but not from its clients", time.Second, cutRegion,
		allowance{hasRegions: true, needsVotes: true}},
}

// getRegion returns the index of the region of the node with index. Without regions, it is 0.
func (c config) getRegion(nodeIndex int) int {
	return nodeIndex * c.regionCount / c.nodeCount
}

func (c config) formatRegion(region int) string {
	if c.regionCount == 0 {
		return ""
	}
	return fmt.Sprint("region-", region)
}

// getDelayTicks returns the one-way delay between two regions.
func (c config) getDelayTicks(region, other int) int {
	if region == other {
		return 0
	}
	return toTicks(c.regionRTT / 2)
}

// getArrivalTick returns when a message to peer arrives that leaves n at tick, without the least delay. It waits for the end of a cut.
func (n *node) getArrivalTick(peer *node, tick int) int {
	if n.region == peer.region {
		return tick
	}
	return max(tick, n.cutEndTick, peer.cutEndTick) + n.simulation.getDelayTicks(n.region, peer.region)
}

func (n *node) isCutOffFrom(peer *node) bool {
	return n.region != peer.region && n.simulation.tick < max(n.cutEndTick, peer.cutEndTick)
}

// getStoreDelayTicks returns the delay of a request of n until it reaches the leader, and that from there until its reply.
// The leader is in the first region, where an election also puts it.
func (n *node) getStoreDelayTicks() (request, reply int) {
	sim := n.simulation
	if sim.regionCount < 2 {
		return 0, 0
	}
	request = sim.getDelayTicks(n.region, 0)
	return request, request + toTicks(sim.regionRTT)
}

// getLatencyTicks returns the one-way delay between c and n.
func (c *client) getLatencyTicks(n *node) int {
	return c.latencyTicks + n.simulation.getDelayTicks(c.shard.region, n.region)
}

// listRegionNodes returns the nodes of the last region.
func (sim *simulation) listRegionNodes() []*node {
	return slices.DeleteFunc(slices.Clone(sim.nodes), func(n *node) bool { return n.region != sim.regionCount-1 })
}

func loseRegion(sim *simulation, _ time.Duration) []*node {
	nodes := sim.listRegionNodes()
	for _, n := range nodes {
		n.state = nodeLost
	}
	return nodes
}

// loseLeaderRegion draws the election's duration as the earlier of two followers' timeouts.
func loseLeaderRegion(sim *simulation, _ time.Duration) []*node {
	drawTimeout := func() time.Duration { return sim.drawDuration(maxElectionDuration/2, maxElectionDuration) }
	stallStore(sim, min(drawTimeout(), drawTimeout())+2*sim.regionRTT)
	return loseRegion(sim, 0)
}

func restartRegion(sim *simulation, duration time.Duration) []*node {
	nodes := loseLeaderRegion(sim, 0)
	for _, n := range nodes {
		n.crash()
		sim.scheduleAction(duration, func() { startNode(n.actor, n.index) })
	}
	return nodes
}

func cutRegion(sim *simulation, duration time.Duration) []*node {
	nodes := sim.listRegionNodes()
	for _, n := range nodes {
		n.cutEndTick = sim.tick + toTicks(duration)
	}
	return stallLinks(nodes, duration, 0)
}

// regionOutcome is the state of a cluster with regions at the end of a run.
type regionOutcome struct {
	// displacedCount is the number of rooms that run outside their region although it has running nodes.
	displacedCount int
	// remoteStandbyCount is the number of clients whose two links lead to different regions.
	remoteStandbyCount int
	mostDialedNodes    int
	// restoreTimes are the longest times without media of the affected clients that are near their own region, in ascending order.
	restoreTimes []time.Duration
}

func (sim *simulation) describeRegions() (outcome regionOutcome) {
	for _, s := range sim.shards {
		isAvailable := slices.ContainsFunc(sim.nodes, func(n *node) bool { return n.region == s.region && n.state == nodeRunning })
		for _, clients := range s.rooms {
			if isAvailable && sim.store.owners[clients[0].claims.Room].region != s.region {
				outcome.displacedCount++
			}
		}
	}
	for _, c := range sim.listClients() {
		if slices.ContainsFunc(c.connections, func(conn *connection) bool { return conn.node.region != c.connections[0].node.region }) {
			outcome.remoteStandbyCount++
		}
		outcome.mostDialedNodes = max(outcome.mostDialedNodes, len(c.dialedURLs))
		if c.isAffected && c.latencyTicks <= toTicks(maxNearLatency) {
			outcome.restoreTimes = append(outcome.restoreTimes, toDuration(c.longestGapTicks))
		}
	}
	slices.Sort(outcome.restoreTimes)
	return outcome
}

func (r *result) checkRegions() []check {
	if r.regions == nil {
		return nil
	}
	checks := []check{
		{"at the end: rooms outside their region", float64(r.regions.displacedCount), 0},
		{"at the end: clients linked to two regions", float64(r.regions.remoteStandbyCount), 0},
	}
	if times := r.regions.restoreTimes; r.fault.losesRegion {
		checks = append(checks,
			check{"restore at 40 ms RTT, p99, ms", float64(times[len(times)*99/100].Milliseconds()), float64(maxRegionRestore.Milliseconds())},
			check{"most nodes that one client dialed", float64(r.regions.mostDialedNodes), maxDialedNodes})
	}
	return checks
}
