package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/storecall"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// modelTick is also the latency of every store call, peer call and redirect.
	modelTick = 100 * time.Millisecond
	// modelConnectTime is how long a room's clients take to connect to a handover's target.
	modelConnectTime = 500 * time.Millisecond
)

// model runs real Agents on one memstore and a virtual clock. A room is only its size.
type model struct {
	tb     testing.TB
	random *rand.Rand
	now    time.Time
	store  *memstore.Store
	nodes  []*modelNode // the running ones
	rooms  map[string]*modelRoom
	// timers has the functions of the next ticks, the nearest first.
	timers        [][]func()
	watchRevision int64
	startCount    int
	// hellos are indexed by connection id.
	hellos []replica.Attach
	modelCounters
}

type modelCounters struct {
	claimCounts map[store.ClaimReason]int
	// moveCounts has the number of planned handovers of each room.
	moveCounts map[string]int
	// reassignedSessionCount is the number of handshakes that a new standby under the same owner caused.
	reassignedSessionCount int
	recordWriteCount       int
}

type modelNode struct {
	replicaIDs map[string]cluster.ReplicaID
	store.Node
	agent *cluster.Agent
	inbox []cluster.Input
}

type modelRoom struct {
	id         cluster.RoomID
	node       *modelNode
	size       replica.Size
	standbyURL string
	// target is the node for which a handover is being prepared.
	target *store.Node
}

func newModel(tb testing.TB, seed uint64) *model {
	m := &model{
		tb: tb, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0),
		store: memstore.New(), rooms: map[string]*modelRoom{},
	}
	m.resetCounters()
	return m
}

func (m *model) resetCounters() {
	m.modelCounters = modelCounters{claimCounts: map[store.ClaimReason]int{}, moveCounts: map[string]int{}}
}

func (m *model) startNode(name string, nodeCapacity int64) {
	m.startCount++
	node := &modelNode{replicaIDs: map[string]cluster.ReplicaID{}, Node: buildNode(name), inbox: []cluster.Input{cluster.DecodeWatchUpdate(m.store.ListRecords())}}
	node.Incarnation = fmt.Sprint(name, ".", m.startCount)
	node.agent = cluster.New(cluster.Config{Node: node.Node, Capacity: nodeCapacity})
	m.nodes = append(m.nodes, node)
}

func (m *model) stopNode(node *modelNode) {
	m.nodes = slices.DeleteFunc(m.nodes, func(other *modelNode) bool { return other == node })
}

// findNode returns the running node at url, or nil.
func (m *model) findNode(url string) *modelNode {
	if index := slices.IndexFunc(m.nodes, func(node *modelNode) bool { return node.URL == url }); index >= 0 {
		return m.nodes[index]
	}
	return nil
}

func (n *modelNode) sendInput(input cluster.Input) {
	n.inbox = append(n.inbox, input)
}

func (m *model) scheduleCall(delay time.Duration, call func()) {
	index := int(delay / modelTick)
	m.timers = append(m.timers, make([][]func(), max(index+1-len(m.timers), 0))...)
	m.timers[index] = append(m.timers[index], call)
}

// sendHello sends hello to the node at url or, if none runs there, to a random one.
func (m *model) sendHello(url, name string, hello protocol.Hello) {
	node := m.findNode(url)
	if node == nil {
		node = m.nodes[m.random.IntN(len(m.nodes))]
	}
	m.routeHello(node, hello, auth.Claims{Room: name})
}

func (m *model) routeHello(node *modelNode, hello protocol.Hello, claims auth.Claims) {
	claims.ExpiresAt = m.now.Add(time.Hour)
	m.hellos = append(m.hellos, replica.Attach{Connection: replica.ConnectionID(len(m.hellos)), Hello: hello, Claims: claims})
	node.sendInput(cluster.Route{Room: claims.Room, Attach: m.hellos[len(m.hellos)-1]})
}

func (m *model) runTick() {
	m.now = m.now.Add(modelTick)
	if len(m.timers) > 0 {
		calls := m.timers[0]
		m.timers = m.timers[1:]
		for _, call := range calls {
			call()
		}
	}
	for _, node := range m.nodes {
		inputs := node.inbox
		node.inbox = nil
		for _, effect := range node.agent.Step(m.now, inputs...) {
			m.executeEffect(node, effect)
		}
	}
	if update := m.store.ReadUpdates(m.watchRevision); update.Revision > m.watchRevision {
		m.watchRevision = update.Revision
		m.recordWriteCount += len(update.Nodes)
		for _, node := range m.nodes {
			node.sendInput(cluster.DecodeWatchUpdate(update))
		}
	}
}

func (m *model) executeEffect(node *modelNode, effect cluster.Effect) {
	switch effect := effect.(type) {
	case cluster.StartReplica:
		node.replicaIDs[effect.Replica.Room] = effect.Replica
	case cluster.SendFeed: // The model's rooms commit nothing, so every feed is empty.
		node.sendInput(cluster.FeedResult{Incarnation: effect.Target.Incarnation, Outcome: cluster.ProbeAlive})
	case cluster.RoomClaimed:
		m.startRoom(node, effect)
	case cluster.SendToRoom:
		m.deliverToRoom(node, effect)
	case cluster.SendToClient:
		if effect.Message.Error != nil {
			m.tb.Fatalf("%s refused a Hello: %v", node.Name, effect.Message.Error)
		}
		if redirect := effect.Message.Redirect; redirect != nil {
			attach := m.hellos[effect.Connection]
			attach.Hello.Redirected = true
			m.sendHello(redirect.Node.URL, attach.Claims.Room, attach.Hello)
		}
	case cluster.SendProbe:
		// Only the clients of a killed node suspect their owner.
		node.sendInput(cluster.ProbeResult{Incarnation: effect.Target.Incarnation, Outcome: cluster.ProbeCrashed})
	case cluster.SendExchange:
		node.sendInput(cluster.ExchangeResult{Request: effect})
	case cluster.PermitForwarding, cluster.LimitForwarding, cluster.SendWaitingReport, cluster.MonitorNodes: // The model has no media, expiry or heartbeats.
	case cluster.SendHandover:
		if target := m.findNode(effect.Target.URL); target != nil {
			target.sendInput(effect.Handover)
		}
	default:
		result, err := storecall.Execute(m.tb.Context(), m.store, effect)
		if err != nil {
			m.tb.Fatal(err)
		}
		if result != nil {
			node.sendInput(result)
		}
	}
}

func (m *model) startRoom(node *modelNode, start cluster.RoomClaimed) {
	m.claimCounts[start.Reason]++
	if start.Reason == store.ClaimHandover || start.Reason == store.ClaimRebalance {
		m.moveCounts[start.Room.Name]++
	}
	started := &modelRoom{id: start.Room, node: node}
	if previous := m.rooms[start.Room.Name]; previous != nil {
		started.size = previous.size
	}
	m.rooms[start.Room.Name] = started
}

func (r *modelRoom) reportSize() {
	report := replica.Report{Position: replica.Position{Epoch: r.id.Epoch}, IsOwner: true, Size: r.size}
	r.node.sendInput(cluster.ReplicaReport{Replica: r.node.replicaIDs[r.id.Name], Report: report})
}

func (m *model) deliverToRoom(node *modelNode, send cluster.SendToRoom) {
	room := m.rooms[send.Room]
	if attach, isAttach := send.Input.(replica.Attach); isAttach && attach.Hello.Join != nil {
		room.size = buildSize(room.size.ParticipantCount + 1)
		room.reportSize()
	}
	if room.node != node {
		return
	}
	switch input := send.Input.(type) {
	case replica.Promote:
		room.reportSize()
	case replica.Status:
		if room.standbyURL != "" && room.standbyURL != input.FallbackURLs[0] {
			m.reassignedSessionCount += room.size.ParticipantCount
		}
		room.standbyURL = input.FallbackURLs[0]
	case replica.PrepareHandover:
		room.target = &input.Target
		m.scheduleCall(modelConnectTime, func() { m.reportPrepared(room, &input.Target) })
	case replica.CancelHandover:
		room.target = nil
	}
}

func (m *model) reportPrepared(room *modelRoom, target *store.Node) {
	if m.rooms[room.id.Name] == room && room.target == target {
		room.node.sendInput(buildPrepared(room.id, *target))
		m.scheduleCall(0, func() { m.reportPrepared(room, target) })
	}
}
