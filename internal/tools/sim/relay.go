package sim

import (
	"net/netip"
	"slices"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
	"github.com/wovenleaf/rsfu/protocol"
)

// openTunnel gives the connection of open a second leg, from this node to the target.
func (n *node) openTunnel(open cluster.OpenTunnel) {
	sim, near := n.simulation, n.connections[open.Attach.Connection]
	sim.logf("%s #%d: %s opens a tunnel to %s", near.client, near.generation, n.self.Incarnation, open.Target.Incarnation)
	sim.counts["tunnel opened"]++
	target := sim.findHost(open.Target.PeerURL)
	path := pipe{simulation: sim, delay: sim.regions.getDelay(n.host.region, target.region), maxLatency: clusterLatency, isBlocked: func() bool { return n.host.isPartitionedFrom(target) }}
	far := &connection{client: near.client, generation: near.generation, up: path, down: path, near: near, node: target.node, acceptedAt: near.acceptedAt}
	if near.serverClosed || far.node.self != open.Target || far.node.dead {
		near.closeAtServer()
		return
	}
	near.far, far.id = far, replica.ConnectionID(len(far.node.connections))
	far.node.connections = append(far.node.connections, far)
	far.sendToServer(protocol.ClientMessage{Hello: &open.Attach.Hello})
}

// describeTunnel returns the value of replica.Attach.Tunnel.
func (conn *connection) describeTunnel() replica.Relay {
	if conn.near == nil {
		return replica.Relay{}
	}
	return replica.Relay{URL: conn.near.node.self.URL, MediaAddresses: []netip.AddrPort{conn.near.node.host.mediaAddress}}
}

// findMediaRoute returns the first candidate of path through which the client's packets reach target, or nil.
func (c *client) findMediaRoute(path *mediaPath, target *host) *host {
	for _, candidate := range path.Remote.Candidates {
		entry := c.simulation.hosts[simenv.GetNodeIndex(candidate)]
		if c.canReach(entry) && entry.isRunning() && !slices.Contains(c.mediaPartitions, entry) && !entry.isPartitionedFrom(target) {
			return entry
		}
	}
	return nil
}
