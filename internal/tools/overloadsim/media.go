package main

import (
	"net/netip"
	"slices"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
)

type transportKey struct{ serverUfrag, clientUfrag string }

// serverTransport is an entry of a replica's forwarding table.
type serverTransport struct {
	driver    *replicaDriver
	key       transportKey
	id        uint64
	isRemoved bool
}

func (d *replicaDriver) installTable(next *table.Table) {
	n, previous := d.node, d.transports
	for _, transport := range previous {
		transport.isRemoved = true
	}
	d.activation, d.transports = next.Activation, make([]*serverTransport, 0, len(next.Transports))
	for index := range next.Transports {
		entry := &next.Transports[index]
		key := transportKey{entry.LocalUfrag, entry.RemoteUfrag}
		transport := n.transports[key]
		if transport == nil || transport.driver != d {
			transport = &serverTransport{driver: d, key: key}
			n.transports[key] = transport
		}
		transport.id, transport.isRemoved = entry.ID, false
		d.transports = append(d.transports, transport)
	}
	for _, transport := range previous {
		if transport.isRemoved && n.transports[transport.key] == transport {
			delete(n.transports, transport.key)
		}
	}
}

func (d *replicaDriver) isForwarding() bool {
	now := d.node.simulation.readClock()
	return d.activation.Epoch != 0 && now.Before(d.node.permitDeadline) && (d.deadline.IsZero() || now.Before(d.deadline))
}

// mediaPath is a client's end of a transport. The model has no packets: a transport works while a running node has it in a
// forwarding table and the client's link is up.
type mediaPath struct {
	transportID uint64
	node        *node
	key         transportKey
	server      *serverTransport
	// route is the node among candidates through which the packets last passed.
	candidates []netip.AddrPort
	route      *node

	simenv.PathMonitor
	hasStartedHandshake, hasKeys bool
	reportedTick                 int
}

func (c *client) findPath(transportID uint64) *mediaPath {
	if index := slices.IndexFunc(c.paths, func(path *mediaPath) bool { return path.transportID == transportID }); index >= 0 {
		return c.paths[index]
	}
	return nil
}

func (c *client) configurePath(configure clientstate.ConfigureTransport) {
	if sim := c.shard.simulation; c.findPath(configure.TransportID) == nil {
		c.paths = append(c.paths, &mediaPath{
			transportID: configure.TransportID, node: sim.nodesByURL[configure.Node.URL], candidates: configure.Remote.Candidates,
			key: transportKey{configure.Remote.Ufrag, configure.Local.Ufrag}, PathMonitor: simenv.PathMonitor{ReceivedAt: sim.getUptime()},
		})
	}
}

// isPathWorking also starts the handshake of a path whose packets have begun to arrive.
func (c *client) isPathWorking(path *mediaPath) bool {
	if path.route = c.findMediaRoute(path); path.route == nil || path.node.state != nodeRunning || c.getSendTick() > c.shard.simulation.tick {
		return false
	}
	if path.server == nil || path.server.isRemoved {
		if path.server = path.node.transports[path.key]; path.server == nil {
			return false
		}
	}
	if !path.hasStartedHandshake {
		c.startHandshake(path)
	}
	return path.hasKeys
}

func (c *client) startHandshake(path *mediaPath) {
	n, sim := path.node, c.shard.simulation
	path.hasStartedHandshake = true
	c.shard.sendMessage(n.actor, sim.tick+(2*handshakeRoundTrips-1)*c.getLatencyTicks(n), func() {
		n.queueJob(func() {
			n.chargeWork(dtlsHandshake, 1)
			n.sendMessage(c.shard.actor, n.drawHandshakeTick()+c.getLatencyTicks(n), func() {
				path.hasKeys = true
				c.queueStep()
			})
		})
	})
}

// drawHandshakeTick returns when the last flight of a DTLS handshake leaves a noisyLink.
func (n *node) drawHandshakeTick() int {
	if n.linkLossRate == 0 {
		return n.simulation.tick
	}
	return n.drawTransmissionTick(n.simulation.tick, n.random)
}

// receivePackets also tells the replica that the client's packets arrive, as package forward does.
func (c *client) receivePackets(path *mediaPath) {
	tick, server := c.shard.simulation.tick, path.server
	if tick-path.reportedTick >= toTicks(table.ActivityInterval) {
		path.reportedTick = tick
		target, received := path.node, replica.MediaReceived{TransportID: server.id}
		if path.route != target {
			received.RelayURL = path.route.self.URL
		}
		if path.route != target && path.transportID == c.sendID {
			c.chargeRelayedMedia(path, table.ActivityInterval)
		}
		c.shard.sendMessage(target.actor, tick+c.getLatencyTicks(target), func() {
			if server.driver.deliverInput(received); received.RelayURL == "" {
				target.reachability.RecordDatagram(target.simulation.readClock())
			}
		})
	}
	if path.transportID == c.sendID && server.driver.isForwarding() {
		c.longestGapTicks = max(c.longestGapTicks, tick-max(c.mediaTick, c.shard.simulation.faultTick))
		c.mediaTick, c.inbox = tick, append(c.inbox, clientstate.MediaReceived{})
	}
}

// pollPaths adds the inputs that the client's transports have for its next step.
func (c *client) pollPaths() {
	for _, path := range c.paths {
		isWorking := c.isPathWorking(path)
		if isWorking {
			c.receivePackets(path)
		}
		if state, isDue := path.Update(c.shard.simulation.getUptime(), isWorking); isDue {
			c.inbox = append(c.inbox, clientstate.PathChanged{TransportID: path.transportID, State: state})
		}
	}
}
