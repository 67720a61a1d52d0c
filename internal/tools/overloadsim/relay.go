package main

import (
	"net/netip"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
	"github.com/wovenleaf/rsfu/protocol"
)

// relayedPacketsPerSecond is what one client sends and receives at the peak.
const relayedPacketsPerSecond = 220

// openTunnel gives the connection of open a second leg, on the target. Its stream needs no handshake of its own.
func (n *node) openTunnel(open cluster.OpenTunnel) {
	near, target := n.connections[open.Attach.Connection], n.simulation.nodesByURL[open.Target.PeerURL]
	if near == nil {
		return
	}
	n.chargeWork(peerCall, 1)
	far := &connection{client: near.client, node: target, generation: near.generation, near: near, acceptedAt: near.acceptedAt}
	near.far = far
	near.sendThroughTunnel(far, func() {
		target.chargeWork(peerCall, 1)
		far.id, far.isOpen, target.connections = replica.ConnectionID(len(target.connections)), true, append(target.connections, far)
		far.receiveMessage(protocol.ClientMessage{Hello: &open.Attach.Hello})
	})
}

// sendThroughTunnel runs job on the node of other, which is the other leg of conn.
func (conn *connection) sendThroughTunnel(other *connection, job func()) {
	n := conn.node
	n.chargeWork(clientMessage, 1)
	conn.tunnelTick = max(conn.tunnelTick, n.getArrivalTick(other.node, other.node.drawTransmissionTick(n.drawTransmissionTick(n.simulation.tick, n.random), n.random))+1)
	n.sendMessage(other.node.actor, conn.tunnelTick, func() { other.node.queueJob(job) })
}

func (conn *connection) closeFarLeg() {
	if far := conn.far; far != nil {
		conn.sendThroughTunnel(far, far.receiveClose)
	}
}

// describeTunnel returns the value of replica.Attach.Tunnel.
func (conn *connection) describeTunnel() replica.Relay {
	if conn.near == nil {
		return replica.Relay{}
	}
	return replica.Relay{URL: conn.near.node.self.URL, MediaAddresses: []netip.AddrPort{simenv.GetMediaAddress(conn.near.node.index)}}
}

// findMediaRoute returns the first candidate of path that the client reaches, or nil.
func (c *client) findMediaRoute(path *mediaPath) *node {
	for _, candidate := range path.candidates {
		if entry := c.shard.simulation.nodes[simenv.GetNodeIndex(candidate)]; entry.state == nodeRunning && entry != c.blockedNode {
			return entry
		}
	}
	return nil
}

// chargeRelayedMedia charges both ends of a media stream for the packets of duration.
func (c *client) chargeRelayedMedia(path *mediaPath, duration time.Duration) {
	packetCount := int(relayedPacketsPerSecond * duration.Seconds())
	for _, n := range []*node{path.route, path.node} {
		c.shard.sendMessage(n.actor, c.shard.simulation.tick, func() { n.chargeWork(relayedPacket, packetCount) })
	}
}

// blockOwners cuts clients off from the node on which their room started, for duration. isBlocked takes a client's index in its room.
func blockOwners(sim *simulation, duration time.Duration, shards []*shard, isBlocked func(index int) bool) {
	for _, s := range shards {
		home := sim.nodesByURL[s.seedURLs[0]]
		for _, clients := range s.rooms {
			for index, c := range clients {
				if isBlocked(index) {
					c.blockNode(home)
					sim.scheduleAction(duration, func() { c.blockedNode = nil })
				}
			}
		}
	}
}

func (c *client) blockNode(blocked *node) {
	c.blockedNode, c.isAffected = blocked, true
	for _, conn := range c.connections {
		conn.isBlackholed = conn.isBlackholed || conn.node == blocked
	}
}

// blockSomeClients leaves every owner with at least half of each room.
func blockSomeClients(sim *simulation, duration time.Duration) []*node {
	blockOwners(sim, duration, sim.shards, func(index int) bool { return index%3 == 1 })
	return nil
}

// blockZone leaves each owner of a zone with one client per room, so that no standby takes over by itself.
func blockZone(sim *simulation, duration time.Duration) []*node {
	nodeCount := sim.nodeCount / zoneCount
	blockOwners(sim, duration, sim.shards[:nodeCount], func(index int) bool { return index > 0 })
	for _, s := range sim.shards[:nodeCount] {
		for _, c := range s.clients {
			c.isAffected = true
		}
	}
	return sim.nodes[:nodeCount]
}
