package sim

import (
	"encoding/json"
	"regexp"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	retransmissionTimeout = 200 * time.Millisecond
	// clusterLatency is the largest one-way delay inside the data center.
	clusterLatency = 3 * time.Millisecond
)

// sdpPattern removes descriptions from a trace.
var sdpPattern = regexp.MustCompile(`,"sdp":"[^"]*"`)

// pipe is one direction of a TCP connection: what it carries arrives late and in order, and waits
// while the path is blocked.
type pipe struct {
	simulation *simulation
	maxLatency time.Duration
	// delay is added to the latency, for the distance between regions.
	delay     time.Duration
	isBlocked func() bool
	// isBlackholed drops everything, as after a change of address.
	isBlackholed bool
	queue        []func()
	// dueCount is how many of the queued deliveries have traveled long enough.
	dueCount int
	stalled  bool
}

func (p *pipe) send(deliver func()) {
	p.queue = append(p.queue, deliver)
	p.simulation.schedule(p.delay+p.simulation.drawDuration(p.maxLatency/2, p.maxLatency), func() {
		if p.dueCount++; !p.stalled {
			p.flush()
		}
	})
}

func (p *pipe) flush() {
	if p.stalled = !p.isBlackholed && p.isBlocked(); p.stalled {
		p.simulation.schedule(retransmissionTimeout, p.flush)
		return
	}
	for ; p.dueCount > 0 && !p.isBlackholed; p.dueCount-- {
		deliver := p.queue[0]
		p.queue = p.queue[1:]
		deliver()
	}
}

// connection is one WebSocket.
type connection struct {
	client     *client
	generation uint64
	up, down   pipe
	// near and far are the other leg of a tunnel. The far one leads from the relay to the serving node.
	near, far *connection

	// The remaining fields are the server's end.
	node         *node
	id           replica.ConnectionID
	room         *runningRoom
	serverClosed bool
	acceptedAt   time.Time
}

func (c *client) dialHost(generation uint64, target *host) *connection {
	path := pipe{simulation: c.simulation, maxLatency: c.latency, isBlocked: func() bool { return !c.canSignal(target) }}
	path.delay = c.simulation.regions.getDelay(getRoomRegion(c.claims.Room), target.region)
	conn := &connection{client: c, generation: generation, up: path, down: path}
	conn.up.send(func() {
		if conn.node = target.node; conn.node.dead {
			conn.closeAtServer()
			return
		}
		conn.node.connections = append(conn.node.connections, conn)
		conn.id = replica.ConnectionID(len(conn.node.connections) - 1)
		conn.node.execute(func() {
			conn.acceptedAt = conn.node.readClock()
			conn.deliverToClient(clientstate.Opened{Generation: generation})
		})
	})
	return conn
}

func (conn *connection) deliverToClient(input clientstate.Input) {
	if near := conn.near; near != nil {
		conn.down.send(func() { near.node.execute(func() { near.deliverToClient(input) }) })
	} else {
		conn.down.send(func() { conn.client.step(input) })
	}
}

func (conn *connection) sendToServer(message protocol.ClientMessage) {
	conn.logMessage("client sends", message, message.Ping != nil)
	if message.Hello != nil && conn.client.joinDelay > 0 && conn.near == nil {
		conn.client.abandonJoin()
	}
	conn.up.send(func() { conn.node.execute(func() { conn.node.receiveMessage(conn, message) }) })
}

func (conn *connection) sendToClient(message protocol.ServerMessage) {
	if conn.serverClosed {
		return
	}
	conn.logMessage(conn.node.self.Incarnation+" sends", message, message.Heartbeat != nil)
	conn.client.simulation.oracle.checkServerMessage(conn, message)
	conn.deliverToClient(clientstate.Received{Generation: conn.generation, Message: message})
	if message.IsLast() {
		conn.closeAtServer()
	}
}

func (conn *connection) closeAtServer() {
	if !conn.serverClosed {
		conn.serverClosed = true
		conn.deliverToClient(clientstate.Closed{Generation: conn.generation})
	}
}

func (conn *connection) closeAtClient() {
	conn.up.send(func() { conn.node.execute(func() { conn.node.receiveClose(conn) }) })
}

func (conn *connection) logMessage(label string, message any, isPeriodic bool) {
	if sim := conn.client.simulation; sim.trace != nil && !isPeriodic {
		text, _ := json.Marshal(message)
		sim.logf("%s #%d: %s %s", conn.client, conn.generation, label, sdpPattern.ReplaceAll(text, nil))
	}
}
