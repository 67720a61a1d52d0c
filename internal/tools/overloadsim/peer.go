package main

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/store"
)

const (
	// peerIdleTimeout equals that of package peer.
	peerIdleTimeout = 50 * time.Second
	// headerBytes approximates the HTTP headers and TLS framing of a request or a response.
	headerBytes = 200
)

// peerClient does what package peer does.
type peerClient struct {
	node *node
	link rateLimit
	// closeTicks has the end of each open connection, unless another call uses it.
	closeTicks map[peerConnection]int
}

// peerConnection is an HTTP/2 connection. Feeds have one of their own.
type peerConnection struct {
	peer   *node
	isFeed bool
}

// replyFunc is the Tag of a request that the receiver's agent answers.
type replyFunc func(reply any, byteCount int)

func newPeerClient(n *node) *peerClient {
	return &peerClient{node: n, link: rateLimit{unitsPerSecond: peerBytesPerSecond}, closeTicks: map[peerConnection]int{}}
}

// countPeerBytes returns the size of the body that effect sends to a peer, or 0 if it sends none.
func countPeerBytes(effect cluster.Effect) int {
	switch effect := effect.(type) {
	case cluster.SendProbe:
		return countJSONBytes(effect.Probe)
	case cluster.SendWaitingReport:
		return countJSONBytes(effect.Report)
	case cluster.SendHandover:
		return countJSONBytes(effect.Handover)
	case cluster.SendExchange:
		return countJSONBytes(effect.Exchange)
	case cluster.SendExchangeReply:
		return countJSONBytes(effect.Reply)
	case cluster.SendFeed:
		return countJSONBytes(effect.Feed)
	case cluster.SendFeedReply:
		return countJSONBytes(effect.Reply)
	}
	return 0
}

// executeEffect carries out an effect for which countPeerBytes has returned byteCount.
func (c *peerClient) executeEffect(effect cluster.Effect, byteCount int) {
	switch effect := effect.(type) {
	case cluster.SendProbe:
		peer := c.node.simulation.nodesByURL[effect.Target.PeerURL]
		c.callPeer(effect.Target, false, byteCount, func(sendReply replyFunc) cluster.Input {
			reply := peer.reachability.AnswerProbe(peer.simulation.readClock(), effect.Probe.ListSessions())
			sendReply(&reply, countJSONBytes(reply))
			return effect.Probe
		}, func(outcome cluster.ProbeOutcome, body any) cluster.Input {
			reply, _ := body.(*reachability.Reply)
			return cluster.ProbeResult{Incarnation: effect.Target.Incarnation, Outcome: outcome, Reply: reply}
		})
	case cluster.SendWaitingReport:
		c.notifyPeer(effect.Target, effect.Report, byteCount)
	case cluster.SendHandover:
		c.notifyPeer(effect.Target, effect.Handover, byteCount)
	case cluster.SendExchange:
		c.node.counts.events[voteCalls]++
		c.callPeer(effect.Target, false, byteCount, func(sendReply replyFunc) cluster.Input {
			exchange := effect.Exchange
			exchange.Tag = sendReply
			return exchange
		}, func(outcome cluster.ProbeOutcome, body any) cluster.Input {
			reply, _ := body.(cluster.ExchangeReply)
			return cluster.ExchangeResult{Request: effect, Outcome: outcome, Reply: reply}
		})
	case cluster.SendFeed:
		c.callPeer(effect.Target, true, byteCount, func(sendReply replyFunc) cluster.Input {
			feed := effect.Feed
			feed.Tag = sendReply
			return feed
		}, func(outcome cluster.ProbeOutcome, body any) cluster.Input {
			reply, _ := body.(cluster.FeedReply)
			return cluster.FeedResult{Incarnation: effect.Target.Incarnation, Outcome: outcome, Reply: reply}
		})
	case cluster.SendExchangeReply:
		effect.Tag.(replyFunc)(effect.Reply, byteCount)
	case cluster.SendFeedReply:
		effect.Tag.(replyFunc)(effect.Reply, byteCount)
	default:
		panic(fmt.Sprintf("%T is not a peer effect", effect))
	}
}

// resultFunc returns the input that tells the caller's agent of the end of a call. reply is nil unless the peer sent one.
type resultFunc func(outcome cluster.ProbeOutcome, reply any) cluster.Input

// notifyPeer makes a call that the peer answers without waiting for its agent.
func (c *peerClient) notifyPeer(target store.Node, input cluster.Input, byteCount int) {
	c.callPeer(target, false, byteCount, func(sendReply replyFunc) cluster.Input {
		sendReply(nil, 0)
		return input
	}, nil)
}

// callPeer passes the result of buildRequest to the agent of target. buildResult may be nil.
func (c *peerClient) callPeer(target store.Node, isFeed bool, byteCount int, buildRequest func(replyFunc) cluster.Input, buildResult resultFunc) {
	n, sim := c.node, c.node.simulation
	peer, deadlineTick, isFinished := sim.nodesByURL[target.PeerURL], sim.tick+toTicks(cluster.ProbeTimeout), false
	finishCall := func(outcome cluster.ProbeOutcome, reply any, replyByteCount int) {
		if isFinished {
			return
		}
		isFinished = true
		if n.chargeWork(jsonByte, replyByteCount); buildResult != nil {
			n.agent.deliverInput(buildResult(outcome, reply))
		}
	}
	n.counts.events[peerCalls]++
	if peer.state == nodeCrashed || peer.self != target {
		n.scheduleCall(2*sim.getDelayTicks(n.region, peer.region), func() { n.queueJob(func() { finishCall(cluster.ProbeCrashed, nil, 0) }) })
		return
	}
	n.scheduleCall(deadlineTick-sim.tick, func() { n.queueJob(func() { finishCall(cluster.ProbeSilent, nil, 0) }) })
	n.queueJob(func() {
		if sim.tick >= deadlineTick {
			return
		}
		handshakeCount := c.acquireConnection(peerConnection{peer, isFeed})
		n.chargeWork(peerCall, 1)
		// TCP and TLS take two round trips.
		setupTicks := 4 * handshakeCount * sim.getDelayTicks(n.region, peer.region)
		c.transmitMessage(peer, byteCount, setupTicks, deadlineTick, func() {
			peer.chargeWork(peerHandshake, handshakeCount)
			peer.chargeWork(peerCall, 1)
			peer.chargeWork(jsonByte, byteCount)
			peer.agent.deliverInput(buildRequest(func(reply any, replyByteCount int) {
				peer.peers.transmitMessage(n, replyByteCount, 0, deadlineTick, func() { finishCall(cluster.ProbeAlive, reply, replyByteCount) })
			}))
		})
	})
}

// acquireConnection returns the number of handshakes that a call needs. A connection to a node that does not run is never
// kept, which overstates the dials: a real one stays open for 3 s, and a failed dial delays the next.
func (c *peerClient) acquireConnection(connection peerConnection) (handshakeCount int) {
	n := c.node
	if connection.peer.state != nodeRunning {
		n.counts.events[peerDials]++
		delete(c.closeTicks, connection)
		return 0
	}
	if n.simulation.tick >= c.closeTicks[connection] {
		n.counts.events[peerDials]++
		handshakeCount = 1
	}
	c.closeTicks[connection] = n.simulation.tick + toTicks(peerIdleTimeout)
	n.chargeWork(peerHandshake, handshakeCount)
	return handshakeCount
}

// transmitMessage encodes byteCount bytes, and runs job on peer when they arrive, unless the link is busy until deadlineTick.
func (c *peerClient) transmitMessage(peer *node, byteCount, setupTicks, deadlineTick int, job func()) {
	n := c.node
	if n.chargeWork(jsonByte, byteCount); c.link.idleAt >= toDuration(deadlineTick) {
		return
	}
	n.counts.events[peerBytes] += headerBytes + byteCount
	tick := c.link.reserve(n.simulation.tick, headerBytes+byteCount)
	n.sendMessage(peer.actor, n.getArrivalTick(peer, peer.drawTransmissionTick(n.drawTransmissionTick(tick, n.random), n.random))+setupTicks+1, func() { peer.queueJob(job) })
}
