package main

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// A slow client's link stops for slowLinkStall in every slowLinkPeriod, as behind a starved processor or a school's uplink.
	slowLinkPeriod   = 6 * time.Second
	slowLinkStall    = 1500 * time.Millisecond
	slowRoomFraction = 0.04
	// A noisy host stops its node and lets it run for these times.
	minNoisyPause, maxNoisyPause = 50 * time.Millisecond, 350 * time.Millisecond
	minNoisyRun, maxNoisyRun     = time.Second, 6 * time.Second
	// joinedRoomFraction gives a twentieth more clients.
	joinedRoomFraction = 0.19
	restartDelay       = time.Second
	zoneLossDelay      = 2 * time.Second

	// A link is saturated while its node forwards to saturationFactor times the mean number of clients. It then stalls
	// for as long as the gaps in the lease renewals of such nodes at the peak, and loses saturatedLossRate of its packets.
	saturationFactor        = 1.5
	saturationCheckInterval = time.Second
	minSaturationStall      = 700 * time.Millisecond
	maxSaturationStall      = 1800 * time.Millisecond
	saturatedLossRate       = 0.3
	// smallLinkFactor is the multiple of the mean load above which a node sheds media for its link.
	smallLinkFactor = 1.3
)

// fault is what goes wrong in one run.
type fault struct {
	name, description string
	// duration is the time until the trigger ends. It is 0 for a fault that happens once.
	duration time.Duration
	// inject starts the fault, and returns the nodes that it hits.
	inject func(sim *simulation, duration time.Duration) []*node
	allowance
}

// allowance is the part of the cluster's reaction that depends on the kind of fault.
type allowance struct {
	// mayMoveRooms tells that the nodes that the fault hits may lose their rooms.
	mayMoveRooms bool
	// mayRelieveNodes tells that a node which the inherited rooms overload may hand some over.
	mayRelieveNodes bool
	// needsVotes tells that those nodes keep forwarding without the store.
	needsVotes bool
	// needsRelays tells that other nodes may relay the affected clients.
	needsRelays bool
	// hasRegions tells that the fault needs regions, and losesRegion that it stops one.
	hasRegions, losesRegion bool
	// extraSeconds extends the time for the recovery.
	extraSeconds int
	// overloadsPerNode is how often each node may begin and end to shed media, which it publishes.
	overloadsPerNode int
	// These two are means over the affected clients.
	connectionsPerClient float64
	timeWithoutMedia     time.Duration
}

// A client whose owner or standby is replaced dials the new standby, and may have dialed the failed node and one other.
var (
	isolationAllowance = allowance{mayMoveRooms: true, needsVotes: true, connectionsPerClient: 2}
	failoverAllowance  = allowance{mayMoveRooms: true, connectionsPerClient: 3, timeWithoutMedia: 50 * time.Millisecond}
)

var faults = append(clusterFaults, regionFaults...)

var clusterFaults = []fault{
	{"none", "nothing fails", 0, func(*simulation, time.Duration) []*node { return nil }, allowance{}},
	{"store-stall", "the whole store stops", 6 * time.Second, stallStore, allowance{needsVotes: true}},
	{"store-stall-joins", "the whole store stops, and a twentieth more clients join", 6 * time.Second, stallStoreWithJoins,
		allowance{needsVotes: true, connectionsPerClient: 0.6, timeWithoutMedia: 100 * time.Millisecond}},
	{"store-stall-zone-loss", "the whole store stops, and 2 s later a third of the nodes are lost", 6 * time.Second, stallStoreAndLoseZone,
		allowance{mayMoveRooms: true, needsVotes: true, connectionsPerClient: 3, timeWithoutMedia: 50 * time.Millisecond}},
	{"store-loss", "a fifth of the nodes lose the store", 3 * time.Second, stallStoreLinks, isolationAllowance},
	{"store-loss-one", "one node loses the store", 6 * time.Second, stallOneStoreLink, isolationAllowance},
	{"full-links", "a fifth of the nodes' links fill, and so does that of any node that inherits too many clients", 3 * time.Second, saturateLinks,
		allowance{mayMoveRooms: true, needsVotes: true, connectionsPerClient: 3, timeWithoutMedia: 50 * time.Millisecond}},
	{"long-full-links", "the same, until the nodes that lack the store lose their rooms", 12 * time.Second, saturateLinks,
		allowance{mayMoveRooms: true, mayRelieveNodes: true, needsVotes: true, connectionsPerClient: 3, timeWithoutMedia: 50 * time.Millisecond}},
	{"crash", "one node crashes", 0, crashNode, failoverAllowance},
	{"pause", "one node stops, and continues", 3 * time.Second, pauseNode, failoverAllowance},
	{"zone-loss", "a third of the nodes never answer again", 0, loseZone, failoverAllowance},
	{"zone-restart", "a third of the nodes crash, and start again", 6 * time.Second, restartZone, failoverAllowance},
	{"small-links-zone-pause", "a third of the nodes stop and continue, and no link carries more than 1.3 times the mean load", 12 * time.Second, pauseZoneOnSmallLinks,
		allowance{mayMoveRooms: true, mayRelieveNodes: true, connectionsPerClient: 3, timeWithoutMedia: 50 * time.Millisecond}},
	{"noisy-links", "the load fills 60 to 75% of every link, whose rate has dips of up to 4 s", 30 * time.Second, startNoisyLinks,
		allowance{overloadsPerNode: 3, connectionsPerClient: 0.2}},
	{"noisy-links-zone-pause", "the same, while a third of the nodes stop and continue", 15 * time.Second, pauseZoneOnNoisyLinks,
		allowance{mayMoveRooms: true, mayRelieveNodes: true, connectionsPerClient: 3, timeWithoutMedia: 50 * time.Millisecond}},
	{"drain", "one node drains, exits and starts again", 0, drainNode, allowance{mayMoveRooms: true, connectionsPerClient: 3}},
	{"starved-node", "one node has half of the CPU time that it needs", 10 * time.Second, starveNode,
		allowance{mayMoveRooms: true, connectionsPerClient: 3, timeWithoutMedia: 500 * time.Millisecond}},
	{"busy-zone-loss", "a third of the nodes are lost while the others have three times the CPU time that they needed", 12 * time.Second, loseZoneWhileBusy, failoverAllowance},
	{"noisy-hosts", "every node stops for 50 to 350 ms, every 1 to 6 s", 20 * time.Second, pauseNodesRepeatedly,
		allowance{mayMoveRooms: true, needsVotes: true, connectionsPerClient: 3, timeWithoutMedia: 500 * time.Millisecond}},
	{"slow-clients", "the links of the clients of 4% of the rooms stop for 1.5 s in every 6 s", 18 * time.Second, slowDownClients,
		allowance{connectionsPerClient: 12, timeWithoutMedia: 50 * time.Millisecond}},
	{"relayed-clients", "a third of all clients cannot reach their owner", 10 * time.Second, blockSomeClients,
		allowance{connectionsPerClient: 4, timeWithoutMedia: 1500 * time.Millisecond, needsRelays: true}},
	{"relayed-zone", "the owners of one zone are reached by only one client per room", 14 * time.Second, blockZone,
		allowance{mayMoveRooms: true, connectionsPerClient: 4, timeWithoutMedia: time.Second, needsRelays: true}},
	{"network-switch", "every client changes its address", 0, switchNetworks, allowance{connectionsPerClient: 4, timeWithoutMedia: 50 * time.Millisecond}},
	{"client-outage", "every client is offline", 10 * time.Second, disconnectClients, allowance{connectionsPerClient: 6, timeWithoutMedia: 700 * time.Millisecond}},
}

func findFault(name string) (found fault, exists bool) {
	if index := slices.IndexFunc(faults, func(f fault) bool { return f.name == name }); index >= 0 {
		return faults[index], true
	}
	return fault{}, false
}

func (sim *simulation) drawNodes(count int) (nodes []*node) {
	for _, index := range sim.random.Perm(sim.nodeCount)[:count] {
		nodes = append(nodes, sim.nodes[index])
	}
	return nodes
}

func (sim *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(sim.random.Int64N(int64(maximum-minimum)))
}

func (sim *simulation) listClients() (clients []*client) {
	for _, s := range sim.shards {
		clients = append(clients, s.clients...)
	}
	return clients
}

func stallLinks(nodes []*node, duration time.Duration, lossRate float64) []*node {
	for _, n := range nodes {
		n.stallStoreLink(duration, lossRate)
	}
	return nodes
}

func stallStore(sim *simulation, duration time.Duration) []*node {
	return stallLinks(sim.nodes, duration, 0)
}

// stallStoreWithJoins adds a client to some of the rooms, and as many clients in new rooms.
func stallStoreWithJoins(sim *simulation, duration time.Duration) []*node {
	for _, s := range sim.shards {
		for _, clients := range s.rooms {
			if sim.random.Float64() >= joinedRoomFraction {
				continue
			}
			joiners := []*client{s.addClient(clients[0].claims.Room, len(clients), clients[0].latencyTicks, 0, duration)}
			if sim.random.IntN(publisherCount) == 0 {
				joiners = append(joiners, s.addRoom(publisherCount, 0, duration)...)
			}
			for _, c := range joiners {
				c.firstSampleTick, c.isAffected = sim.tick+toTicks(duration), true
			}
		}
	}
	return stallStore(sim, duration)
}

func stallStoreAndLoseZone(sim *simulation, duration time.Duration) []*node {
	sim.scheduleAction(zoneLossDelay, func() { loseZone(sim, 0) })
	return stallStore(sim, duration)
}

func stallStoreLinks(sim *simulation, duration time.Duration) []*node {
	return stallLinks(sim.drawNodes(sim.nodeCount/5), duration, 0)
}

func stallOneStoreLink(sim *simulation, duration time.Duration) []*node {
	return stallLinks(sim.drawNodes(1), duration, 0)
}

func saturateLinks(sim *simulation, duration time.Duration) []*node {
	maxClientCount := int(saturationFactor * float64(len(sim.listClients())) / float64(sim.nodeCount))
	for _, n := range sim.nodes {
		var checkLink func()
		checkLink = func() {
			n.usage.linkShare = float64(maxClientCount) / float64(max(n.countForwardedClients(), 1))
			if sim.tick >= n.stallEndTick && n.usage.linkShare < 1 {
				n.stallStoreLink(sim.drawDuration(minSaturationStall, maxSaturationStall), saturatedLossRate)
			}
			sim.scheduleAction(saturationCheckInterval, checkLink)
		}
		sim.scheduleAction(toDuration(n.index), checkLink)
	}
	return stallLinks(sim.drawNodes(sim.nodeCount/5), duration, saturatedLossRate)
}

func (n *node) countForwardedClients() (count int) {
	for _, driver := range n.runningReplicas {
		if driver.isForwarding() {
			count += len(driver.transports)
		}
	}
	return count
}

func crashNode(sim *simulation, _ time.Duration) []*node {
	nodes := sim.drawNodes(1)
	nodes[0].crash()
	return nodes
}

func pauseNode(sim *simulation, duration time.Duration) []*node {
	nodes := sim.drawNodes(1)
	nodes[0].state = nodePaused
	sim.scheduleAction(duration, func() { nodes[0].state = nodeRunning })
	return nodes
}

func loseZone(sim *simulation, _ time.Duration) (nodes []*node) {
	for _, n := range sim.nodes {
		if n.zone == 0 {
			n.state, nodes = nodeLost, append(nodes, n)
		}
	}
	return nodes
}

func restartZone(sim *simulation, duration time.Duration) []*node {
	nodes := loseZone(sim, 0)
	for _, n := range nodes {
		n.crash()
		sim.scheduleAction(duration, func() { startNode(n.actor, n.index) })
	}
	return nodes
}

func (sim *simulation) computeMeanLoad() float64 {
	var totalLoad int64
	for _, n := range sim.nodes {
		totalLoad += n.agent.machine.Status().Load
	}
	return float64(totalLoad) / float64(sim.nodeCount)
}

func pauseZoneOnSmallLinks(sim *simulation, duration time.Duration) []*node {
	meanLoad := sim.computeMeanLoad()
	for _, n := range sim.nodes {
		n.usage.maxLinkLoad = smallLinkFactor * meanLoad
	}
	return pauseZone(sim, duration)
}

func pauseZone(sim *simulation, duration time.Duration) []*node {
	nodes := loseZone(sim, 0)
	for _, n := range nodes {
		n.state = nodePaused
		sim.scheduleAction(duration, func() { n.state = nodeRunning })
	}
	return nodes
}

func drainNode(sim *simulation, _ time.Duration) []*node {
	nodes := sim.drawNodes(1)
	n := nodes[0]
	n.agent.deliverInput(cluster.Drain{Exit: true})
	var exitIfDrained func()
	exitIfDrained = func() {
		if !n.agent.machine.CanExit() {
			sim.scheduleAction(cluster.TickInterval, exitIfDrained)
			return
		}
		// The memory store does not fail.
		_ = sim.store.records.RemoveNode(context.Background(), store.Lapse{Incarnation: n.self.Incarnation, Revision: math.MaxInt64})
		n.crash()
		sim.scheduleAction(restartDelay, func() { startNode(n.actor, n.index) })
	}
	exitIfDrained()
	return nodes
}

// limitProcessors gives each node factor times the CPU time that it needed in the baseline.
func limitProcessors(nodes []*node, factor float64, duration time.Duration) []*node {
	for _, n := range nodes {
		n.cores = factor * n.simulation.slowdown * n.pastCost.Seconds() / baselineSeconds
		n.simulation.scheduleAction(duration, func() { n.cores = controlCores })
	}
	return nodes
}

func starveNode(sim *simulation, duration time.Duration) []*node {
	const share = 0.5
	nodes := sim.drawNodes(1)
	nodes[0].usage.cpuShare = share
	sim.scheduleAction(duration, func() { nodes[0].usage.cpuShare = 1 })
	return limitProcessors(nodes, share, duration)
}

func loseZoneWhileBusy(sim *simulation, duration time.Duration) []*node {
	limitProcessors(sim.nodes, 3, duration)
	return loseZone(sim, 0)
}

func pauseNodesRepeatedly(sim *simulation, duration time.Duration) []*node {
	endTick := sim.tick + toTicks(duration)
	for _, n := range sim.nodes {
		var startPause func()
		startPause = func() {
			if sim.tick >= endTick {
				return
			}
			n.state = nodePaused
			sim.scheduleAction(sim.drawDuration(minNoisyPause, maxNoisyPause), func() {
				n.state = nodeRunning
				sim.scheduleAction(sim.drawDuration(minNoisyRun, maxNoisyRun), startPause)
			})
		}
		sim.scheduleAction(sim.drawDuration(0, maxNoisyRun), startPause)
	}
	return sim.nodes
}

func slowDownClients(sim *simulation, duration time.Duration) []*node {
	periodTicks := toTicks(slowLinkPeriod)
	for _, s := range sim.shards {
		for _, clients := range s.rooms {
			if sim.random.Float64() >= slowRoomFraction {
				continue
			}
			roomFault := linkFault{sim.tick + sim.random.IntN(periodTicks), sim.tick + toTicks(duration), periodTicks, toTicks(slowLinkStall)}
			for _, c := range clients {
				c.impairLink(roomFault)
			}
		}
	}
	return nil
}

func switchNetworks(sim *simulation, _ time.Duration) []*node {
	for _, c := range sim.listClients() {
		c.switchNetwork()
	}
	return nil
}

func disconnectClients(sim *simulation, duration time.Duration) []*node {
	ticks := toTicks(duration)
	for _, c := range sim.listClients() {
		c.impairLink(linkFault{sim.tick, sim.tick + ticks, ticks, ticks})
	}
	return nil
}
