package main

import (
	"math/rand/v2"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/platform/tlsgate"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/sdk/clientstate"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// handshakeRoundTrips covers TCP, TLS and the upgrade, or ICE and DTLS.
	handshakeRoundTrips      = 3
	synRetransmissionTimeout = time.Second
	// acceptQueueCapacity is the default of Linux. A dial that finds the queue full gets no answer.
	acceptQueueCapacity = 4096
)

// connection is one WebSocket.
type connection struct {
	client     *client
	node       *node
	generation uint64
	// isBlackholed drops everything, as after a change of the client's address.
	isBlackholed bool

	// These belong to the client. upTick is the arrival of its last message, which later ones cannot overtake.
	hasReachedServer, isClosedAtClient bool
	upTick                             int

	// These belong to the node.
	id                 replica.ConnectionID
	isAdmitted, isOpen bool
	hasReceivedFIN     bool
	// handshakeDeadline is the tick at which the connection stops waiting for its TLS handshake.
	handshakeDeadline int
	driver            *replicaDriver
	acceptedAt        time.Time
	downTick          int
	// near and far are the other leg of a tunnel. The far one is on the serving node. tunnelTick is like downTick.
	near, far  *connection
	tunnelTick int
}

// sendSYN repeats itself until the client's link is up. A dial that the client cancels before its third round trip costs the node nothing.
func (conn *connection) sendSYN() {
	c := conn.client
	switch s := c.shard; {
	case conn.isClosedAtClient:
	case c.getSendTick() > s.simulation.tick || conn.node == c.blockedNode:
		s.scheduleCall(toTicks(synRetransmissionTimeout), conn.sendSYN)
	case conn.node.state == nodeCrashed:
		s.scheduleCall(2*c.getLatencyTicks(conn.node), func() { conn.receiveInput(clientstate.Closed{Generation: conn.generation}) })
	default:
		s.scheduleCall(2*(handshakeRoundTrips-1)*c.getLatencyTicks(conn.node), func() {
			if conn.hasReachedServer = !conn.isClosedAtClient; conn.hasReachedServer {
				conn.transmitToServer(conn.queueAccept)
			}
		})
	}
}

func (conn *connection) closeAtClient() {
	if conn.isClosedAtClient = true; conn.hasReachedServer {
		conn.transmitToServer(func() {
			if conn.hasReceivedFIN = true; conn.isAdmitted {
				conn.node.queueJob(conn.receiveClose)
			}
		})
	}
}

func (conn *connection) drawArrivalTick(lastTick *int, random *rand.Rand) int {
	*lastTick = max(*lastTick, conn.node.drawTransmissionTick(conn.client.getSendTick(), random)+conn.client.getLatencyTicks(conn.node))
	return *lastTick
}

// transmitToServer runs handleArrival on the node, without waiting for its processor.
func (conn *connection) transmitToServer(handleArrival func()) {
	if s := conn.client.shard; !conn.isBlackholed {
		s.sendMessage(conn.node.actor, conn.drawArrivalTick(&conn.upTick, s.random), handleArrival)
	}
}

func (conn *connection) sendToServer(job func()) {
	conn.transmitToServer(func() {
		if conn.isAdmitted {
			conn.node.queueJob(job)
		}
	})
}

func (conn *connection) sendInputToClient(input clientstate.Input) {
	if near := conn.near; near != nil {
		conn.sendThroughTunnel(near, func() { near.sendInputToClient(input) })
	} else if n := conn.node; !conn.isBlackholed {
		n.sendMessage(conn.client.shard.actor, conn.drawArrivalTick(&conn.downTick, n.random), func() { conn.receiveInput(input) })
	}
}

func (conn *connection) receiveInput(input clientstate.Input) {
	if !conn.isClosedAtClient {
		conn.client.deliverInput(input)
	}
}

func (conn *connection) queueAccept() {
	n := conn.node
	if n.state != nodeLost {
		n.counts.events[clientConnections]++
	}
	if conn.isAdmitted = n.acceptQueueLength < acceptQueueCapacity; conn.isAdmitted {
		n.acceptQueueLength++
		n.queueJob(conn.acceptConnection)
	}
}

func (conn *connection) acceptConnection() {
	n := conn.node
	n.acceptQueueLength--
	n.chargeWork(clientAccept, 1)
	conn.handshakeDeadline, n.waitingHandshakes = n.simulation.tick+toTicks(tlsgate.MaxWait), append(n.waitingHandshakes, conn)
	if len(n.waitingHandshakes) == 1 {
		n.queueJob(n.runNewestHandshake)
	}
}

// runNewestHandshake does what package tlsgate does: only one handshake at a time waits among the other jobs.
func (n *node) runNewestHandshake() {
	if n.waitingHandshakes[0].handshakeDeadline-n.simulation.tick <= toTicks(tlsgate.MaxWait-tlsgate.LateWait) && n.simulation.tick >= n.nextLatenessTick {
		n.nextLatenessTick = n.simulation.tick + toTicks(cluster.TickInterval)
		n.reachability.RecordLateHandshake(n.simulation.readClock())
		n.agent.deliverInput(cluster.LateHandshake{})
	}
	for hasRun := false; !hasRun && len(n.waitingHandshakes) > 0; {
		last := len(n.waitingHandshakes) - 1
		conn := n.waitingHandshakes[last]
		n.waitingHandshakes = n.waitingHandshakes[:last]
		if hasRun = !conn.hasReceivedFIN && n.simulation.tick < conn.handshakeDeadline; hasRun {
			conn.finishHandshake()
		} else {
			conn.sendInputToClient(clientstate.Closed{Generation: conn.generation})
		}
	}
	if len(n.waitingHandshakes) > 0 {
		n.queueJob(n.runNewestHandshake)
	}
}

func (conn *connection) finishHandshake() {
	n := conn.node
	n.chargeWork(clientHandshake, 1)
	conn.id, conn.isOpen, conn.acceptedAt = replica.ConnectionID(len(n.connections)), true, n.simulation.readClock()
	n.connections = append(n.connections, conn)
	conn.sendInputToClient(clientstate.Opened{Generation: conn.generation})
}

func (n *node) sendToClient(id replica.ConnectionID, message protocol.ServerMessage) {
	conn := n.connections[id]
	if conn == nil {
		return
	}
	n.chargeWork(clientMessage, 1)
	conn.sendInputToClient(clientstate.Received{Generation: conn.generation, URL: n.self.URL, Message: message})
	if message.IsLast() {
		conn.closeAtServer()
	}
}

func (conn *connection) closeAtServer() {
	conn.isOpen, conn.node.connections[conn.id] = false, nil
	conn.sendInputToClient(clientstate.Closed{Generation: conn.generation})
}

func (conn *connection) receiveMessage(message protocol.ClientMessage) {
	n := conn.node
	n.reachability.RecordMessage(n.simulation.readClock(), conn.client.secretHash, conn.near != nil)
	switch n.chargeWork(clientMessage, 1); {
	case !conn.isOpen:
	case conn.far != nil:
		conn.sendThroughTunnel(conn.far, func() { conn.far.receiveMessage(message) })
	case conn.driver != nil:
		conn.driver.deliverInput(replica.Receive{Connection: conn.id, Message: message})
	case message.Hello != nil:
		attach := replica.Attach{Connection: conn.id, Hello: *message.Hello, Tunnel: conn.describeTunnel()}
		if message.Hello.Join != nil {
			attach.Claims, attach.AcceptedAt = conn.client.claims, conn.acceptedAt
			steerJoin(&attach, n, conn.client.shard.homeName)
		}
		n.agent.deliverInput(cluster.Route{Room: conn.client.claims.Room, Attach: attach})
	}
}

// steerJoin makes the node homeName create the room, so that the cluster starts balanced. The room must not be
// pinned there, or it would never be rebalanced.
func steerJoin(join *replica.Attach, receiver *node, homeName string) {
	if receiver.self.Name == homeName {
		join.Hello.Redirected = true
	} else {
		join.Claims.Node = homeName
	}
}

func (conn *connection) receiveClose() {
	if conn.acceptedAt.IsZero() {
		return
	}
	conn.isOpen, conn.node.connections[conn.id] = false, nil
	if conn.closeFarLeg(); conn.driver != nil {
		conn.driver.deliverInput(replica.Detach{Connection: conn.id})
	} else {
		conn.node.agent.deliverInput(cluster.Disconnect{Room: conn.client.claims.Room, Connection: conn.id})
	}
}
