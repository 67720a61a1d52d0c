package sim

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/cluster/storecall"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/simenv"
	"github.com/wovenleaf/rsfu/protocol"
)

// nodeCapacity is high enough that no room is refused.
const nodeCapacity = 1_000_000

// host is a machine on which nodes run, one after another.
type host struct {
	simulation   *simulation
	name         string
	url          string
	node         *node // the latest, which may be dead
	mediaAddress netip.AddrPort
	// region is 0 in a run without regions. restartsAt is the end of its crash.
	region     int
	restartsAt time.Duration

	pairPartitions                                                 map[*host]*faultCount
	startCount                                                     int
	storePartitions, peerPartitions, clientPartitions, watchStalls faultCount
	heartbeatPartitions                                            faultCount
	// signalingPartitions block every client's WebSockets, and not its media.
	signalingPartitions faultCount
	// storeReplyLosses let every store request commit and time out, as a link slower than storeTimeout does.
	storeReplyLosses faultCount
}

func newHost(sim *simulation, index int) *host {
	name := fmt.Sprint("node-", index)
	region := 0
	if count := sim.regions.nodesPerRegion; count > 0 {
		region = index / count
	}
	return &host{simulation: sim, region: region, name: name, url: "ws://" + name, mediaAddress: simenv.GetMediaAddress(index), pairPartitions: map[*host]*faultCount{}}
}

func (sim *simulation) findHost(url string) *host {
	for _, host := range sim.hosts {
		if host.url == url {
			return host
		}
	}
	panic("unknown URL " + url)
}

// getPairPartitions returns the faults that cut only h and other from each other.
func (h *host) getPairPartitions(other *host) *faultCount {
	if h.pairPartitions[other] == nil {
		h.pairPartitions[other] = new(faultCount)
		other.pairPartitions[h] = h.pairPartitions[other]
	}
	return h.pairPartitions[other]
}

func (h *host) isPartitionedFrom(other *host) bool {
	return other != h && h.peerPartitions+other.peerPartitions+*h.getPairPartitions(other) > 0
}

func (h *host) isRunning() bool {
	return !h.node.dead && h.node.pauses == 0
}

// node does what package node does for one incarnation.
type node struct {
	*process
	host  *host
	self  store.Node
	agent *cluster.Agent
	rooms []*runningRoom
	// connections are indexed by their id.
	connections    []*connection
	watch          pipe
	watchRevision  int64
	permitDeadline time.Time
	// hasDirectory is set by the first update of the watch. Until then the node is still starting.
	hasDirectory bool
	monitor      *monitor
	reachability reachability.Monitor

	operatorDrains faultCount
	// pendingMoveCount is the number of MoveRoom inputs without a result.
	pendingMoveCount int
}

func (h *host) startNode() {
	sim := h.simulation
	if h.node != nil && !h.node.dead {
		return
	}
	if sim.now < h.restartsAt {
		sim.schedule(h.restartsAt-sim.now, h.startNode)
		return
	}
	h.startCount++
	self := store.Node{Node: protocol.Node{Name: h.name, Incarnation: fmt.Sprint(h.name, ".", h.startCount), URL: h.url}, PeerURL: h.url}
	n := &node{
		process: newProcess(sim), host: h, self: self,
		agent: cluster.New(cluster.Config{
			Node: self, Region: sim.regions.formatRegion(h.region), Capacity: nodeCapacity, ResumeWindow: resumeWindow, MediaAddresses: []netip.AddrPort{h.mediaAddress},
		}),
	}
	n.watch = pipe{simulation: sim, delay: sim.regions.getStoreDelay(h.region), maxLatency: clusterLatency, isBlocked: func() bool { return sim.store.isUnreachable(n) || h.watchStalls > 0 }}
	h.node = n
	sim.logf("%s starts", self.Incarnation)
	n.startMonitor()
	n.sendWatchUpdate(sim.store.ListRecords())
	n.startTicker(simenv.WatchProgressInterval, func() bool {
		n.sendWatchProgress()
		return true
	})
	n.startTicker(cluster.TickInterval, func() bool {
		n.stepAgent()
		return true
	})
}

// exit ends the process, whose sockets the kernel closes, and starts the next one after a while.
func (n *node) exit() {
	if n.dead {
		return
	}
	n.simulation.logf("%s exits", n.self.Incarnation)
	n.dead, n.watch.isBlackholed = true, true
	for _, conn := range n.connections {
		if conn.closeAtServer(); conn.far != nil {
			conn.far.closeAtClient()
		}
	}
	if n.simulation.restartsImmediately {
		n.simulation.schedule(0, n.host.startNode)
	} else {
		n.simulation.schedule(n.simulation.drawFaultDuration(), n.host.startNode)
	}
}

func (n *node) sendToAgent(input cluster.Input) {
	n.simulation.schedule(0, func() { n.execute(func() { n.stepAgent(input) }) })
}

func (n *node) stepAgent(inputs ...cluster.Input) {
	for _, effect := range n.agent.Step(n.readClock(), inputs...) {
		n.execute(func() { n.executeAgentEffect(effect) })
	}
	if n.agent.CanExit() {
		n.execute(func() {
			n.executeAgentEffect(cluster.RemoveNode{Lapse: store.Lapse{Incarnation: n.self.Incarnation, Revision: math.MaxInt64}})
			n.exit()
		})
	}
}

func (n *node) executeAgentEffect(effect cluster.Effect) {
	switch effect := effect.(type) {
	case cluster.RoomClaimed:
		n.simulation.logf("%s claims %v: %s", n.self.Incarnation, effect.Room, effect.Reason)
		n.simulation.counts["claim: "+string(effect.Reason)]++
	case cluster.RegionsChanged:
	case cluster.StartReplica:
		n.startReplica(effect.Replica)
	case cluster.LimitForwarding:
		n.findRoom(effect.Room).deadline = effect.Deadline
		n.checkConfirmedRestrictions()
	case cluster.HedgeAudio:
		n.checkHedgedRooms(effect)
	case cluster.SendToRoom:
		n.findRoom(effect.Room).deliver(effect.Input)
	case cluster.SendToClient:
		n.connections[effect.Connection].sendToClient(effect.Message)
	case cluster.MoveFinished:
		n.recordMoveResult(effect)
	case cluster.SendProbe:
		n.callPeer(effect.Target, effect.Probe, func(outcome cluster.ProbeOutcome) {
			result := cluster.ProbeResult{Incarnation: effect.Target.Incarnation, Outcome: outcome}
			if peer := n.simulation.findHost(effect.Target.PeerURL).node; outcome == cluster.ProbeAlive {
				result.Reply = new(peer.reachability.AnswerProbe(peer.readClock(), effect.Probe.ListSessions()))
			}
			n.sendToAgent(result)
		})
	case cluster.OpenTunnel:
		n.openTunnel(effect)
	case cluster.SendExchange:
		n.sendExchange(effect)
	case cluster.SendFeed:
		n.sendFeed(effect)
	case cluster.SendFeedReply:
		effect.Tag.(func(cluster.FeedReply))(effect.Reply)
	case cluster.SendExchangeReply:
		effect.Tag.(func(cluster.ExchangeReply))(effect.Reply)
	case cluster.SendConfirmation:
		effect.Tag.(func([]string))(effect.ForwardingNodes)
	case cluster.SendCommandResult:
		if errors.Is(effect.Err, cluster.ErrStaleCommand) {
			n.simulation.counts["moderation: stale attempt refused"]++
		}
	case cluster.PermitForwarding:
		n.permitDeadline = effect.Deadline
		n.checkConfirmedRestrictions()
	case cluster.MonitorNodes:
		n.monitor.detector.SetMembers(effect.Members)
	case cluster.SendWaitingReport:
		n.callPeer(effect.Target, effect.Report, func(cluster.ProbeOutcome) {})
	case cluster.SendHandover:
		n.simulation.counts["handover requested: "+string(effect.Handover.Reason)]++
		n.callPeer(effect.Target, effect.Handover, func(cluster.ProbeOutcome) {})
	default:
		n.simulation.store.call(n, func(target store.Store) func() {
			result, _ := storecall.Execute(context.Background(), target, effect)
			return func() {
				if result != nil {
					n.stepAgent(result)
				}
			}
		})
	}
}

// callPeer delivers input to whatever runs at the address of target, and reports the outcome once.
func (n *node) callPeer(target store.Node, input cluster.Input, report func(cluster.ProbeOutcome)) {
	sim, targetHost, reported := n.simulation, n.simulation.findHost(target.PeerURL), false
	reportOnce := func(outcome cluster.ProbeOutcome) {
		if !reported {
			reported = true
			report(outcome)
		}
	}
	sim.schedule(cluster.ProbeTimeout, func() { reportOnce(cluster.ProbeSilent) })
	// The reply takes no time, so the request takes the whole round trip.
	path := pipe{simulation: sim, delay: 2 * sim.regions.getDelay(n.host.region, targetHost.region), maxLatency: clusterLatency, isBlocked: func() bool {
		return n.host.isPartitionedFrom(targetHost)
	}}
	path.send(func() {
		peer := targetHost.node
		if peer.dead {
			reportOnce(cluster.ProbeCrashed)
		}
		peer.execute(func() {
			peer.sendToAgent(input)
			if peer.self != target {
				reportOnce(cluster.ProbeCrashed)
			}
			reportOnce(cluster.ProbeAlive)
		})
	})
}

func (n *node) receiveMessage(conn *connection, message protocol.ClientMessage) {
	n.reachability.RecordMessage(n.readClock(), conn.client.secretHash, conn.near != nil)
	switch {
	case conn.serverClosed:
	case conn.far != nil:
		conn.far.sendToServer(message)
	case conn.room != nil:
		conn.room.deliver(replica.Receive{Connection: conn.id, Message: message})
	case message.Hello != nil:
		attach := replica.Attach{Connection: conn.id, Hello: *message.Hello, Tunnel: conn.describeTunnel()}
		if message.Hello.Join != nil {
			attach.Claims, attach.AcceptedAt = conn.client.claims, conn.acceptedAt
		}
		n.sendToAgent(cluster.Route{Room: conn.client.claims.Room, Attach: attach})
	default:
		failf("%s sent %+v before its welcome", conn.client, message)
	}
}

func (n *node) receiveClose(conn *connection) {
	conn.serverClosed = true
	switch {
	case conn.far != nil:
		conn.far.closeAtClient()
	case conn.room != nil:
		conn.room.deliver(replica.Detach{Connection: conn.id})
	default:
		n.sendToAgent(cluster.Disconnect{Room: conn.client.claims.Room, Connection: conn.id})
	}
}
