package main

import (
	"maps"
	"slices"
	"time"
)

const (
	// A slow client's link stops for slowLinkStall in every slowLinkPeriod, as behind a starved processor or a school's uplink.
	slowLinkPeriod   = 6 * time.Second
	slowLinkStall    = 1500 * time.Millisecond
	slowRoomFraction = 0.04
	// starvedCores is about what a full node needs when nothing happens.
	starvedCores = 0.35

	// A link is saturated while its node forwards to saturationFactor times the mean number of clients. It then stalls
	// for as long as the gaps in the lease renewals of such nodes at the peak, and loses saturatedLossRate of its packets.
	saturationFactor        = 1.5
	saturationCheckInterval = time.Second
	minSaturationStall      = 700 * time.Millisecond
	maxSaturationStall      = 1800 * time.Millisecond
	saturatedLossRate       = 0.3
)

// fault is what goes wrong in one run.
type fault struct {
	name, description string
	// duration is the time until the trigger ends. It is 0 for a fault that happens once.
	duration time.Duration
	// inject starts the fault, and returns the nodes that it hits.
	inject func(w *world, duration time.Duration) []*node
}

var faults = []fault{
	{"none", "nothing fails", 0, func(*world, time.Duration) []*node { return nil }},
	{"store-stall", "the whole store stops", 6 * time.Second, stallStore},
	{"store-loss", "a fifth of the nodes lose the store", 3 * time.Second, stallStoreLinks},
	{"store-loss-one", "one node loses the store", 6 * time.Second, stallOneStoreLink},
	{"full-links", "a fifth of the nodes' links fill, and so does that of any node that inherits too many clients", 3 * time.Second, saturateLinks},
	{"crash", "one node crashes", 0, crashNode},
	{"pause", "one node stops, and continues", 3 * time.Second, pauseNode},
	{"zone-loss", "a third of the nodes never answer again", 0, loseZone},
	{"starved-node", "one node has just the CPU time that it needs when nothing happens", 10 * time.Second, starveNode},
	{"slow-clients", "the links of the clients of 4% of the rooms stop for 1.5 s in every 6 s", 18 * time.Second, slowDownClients},
	{"network-switch", "every client changes its address", 0, switchNetworks},
	{"client-outage", "every client is offline", 10 * time.Second, disconnectClients},
}

func findFault(name string) (found fault, exists bool) {
	if index := slices.IndexFunc(faults, func(f fault) bool { return f.name == name }); index >= 0 {
		return faults[index], true
	}
	return fault{}, false
}

func (w *world) drawNodes(count int) (nodes []*node) {
	for _, index := range w.random.Perm(w.nodeCount)[:count] {
		nodes = append(nodes, w.nodes[index])
	}
	return nodes
}

func (w *world) listClients() (clients []*client) {
	for _, s := range w.shards {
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

func stallStore(w *world, duration time.Duration) []*node {
	return stallLinks(w.nodes, duration, 0)
}

func stallStoreLinks(w *world, duration time.Duration) []*node {
	return stallLinks(w.drawNodes(w.nodeCount/5), duration, 0)
}

func stallOneStoreLink(w *world, duration time.Duration) []*node {
	return stallLinks(w.drawNodes(1), duration, 0)
}

func saturateLinks(w *world, duration time.Duration) []*node {
	maxClientCount := int(saturationFactor * float64(len(w.listClients())) / float64(w.nodeCount))
	for _, n := range w.nodes {
		var checkLink func()
		checkLink = func() {
			if w.tick >= n.stallEndTick && n.countForwardedClients() > maxClientCount {
				n.counts.events[saturatedLinks]++
				n.stallStoreLink(minSaturationStall+time.Duration(w.random.Int64N(int64(maxSaturationStall-minSaturationStall))), saturatedLossRate)
			}
			w.scheduleAction(saturationCheckInterval, checkLink)
		}
		w.scheduleAction(toDuration(n.index), checkLink)
	}
	return stallLinks(w.drawNodes(w.nodeCount/5), duration, saturatedLossRate)
}

func (n *node) countForwardedClients() (count int) {
	for _, driver := range n.runningReplicas {
		if driver.isForwarding() {
			count += len(driver.transports)
		}
	}
	return count
}

func crashNode(w *world, _ time.Duration) []*node {
	nodes := w.drawNodes(1)
	nodes[0].crash()
	return nodes
}

func pauseNode(w *world, duration time.Duration) []*node {
	nodes := w.drawNodes(1)
	nodes[0].state = nodePaused
	w.scheduleAction(duration, func() { nodes[0].state = nodeRunning })
	return nodes
}

func loseZone(w *world, _ time.Duration) (nodes []*node) {
	for _, n := range w.nodes {
		if n.zone == 0 {
			n.state, nodes = nodeLost, append(nodes, n)
		}
	}
	return nodes
}

func starveNode(w *world, duration time.Duration) []*node {
	nodes := w.drawNodes(1)
	nodes[0].cores = starvedCores * w.roomScale
	w.scheduleAction(duration, func() { nodes[0].cores = controlCores })
	return nodes
}

func slowDownClients(w *world, duration time.Duration) []*node {
	for _, room := range slices.Sorted(maps.Keys(w.rooms)) {
		if w.random.Float64() >= slowRoomFraction {
			continue
		}
		periodTicks := toTicks(slowLinkPeriod)
		roomFault := linkFault{w.tick + w.random.IntN(periodTicks), w.tick + toTicks(duration), periodTicks, toTicks(slowLinkStall)}
		for _, c := range w.rooms[room] {
			c.linkFault = roomFault
		}
	}
	return nil
}

func switchNetworks(w *world, _ time.Duration) []*node {
	for _, c := range w.listClients() {
		c.switchNetwork()
	}
	return nil
}

func disconnectClients(w *world, duration time.Duration) []*node {
	ticks := toTicks(duration)
	for _, c := range w.listClients() {
		c.linkFault = linkFault{w.tick, w.tick + ticks, ticks, ticks}
	}
	return nil
}
