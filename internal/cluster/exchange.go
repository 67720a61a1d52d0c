package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/internal/store"
)

// The store's fence stops a stale owner's writes, but not its forwarding. Nodes therefore also exchange
// owner records directly: a claimer with the room's predecessors, and a degraded node with any other.
// The driver delivers no message of a node with another store id.
const (
	// exchangeInterval separates the exchanges with one node.
	exchangeInterval = 100 * time.Millisecond
	// degradedExchangeInterval separates the exchanges of a degraded node, each with a different peer.
	degradedExchangeInterval = 250 * time.Millisecond
)

// Exchange is the Input with which a peer sends its owner records of some rooms. It gets one SendExchangeReply.
type Exchange struct {
	// Incarnation is the expected receiver. Another one replies without merging Ownerships: it may have started
	// after a rollback of the store, which keeps the store's id but makes revisions incomparable.
	Incarnation string            `json:"incarnation"`
	Ownerships  []store.Ownership `json:"ownerships"`
	// Tag belongs to the receiver's driver.
	Tag any `json:"-"`
}

// ExchangeReply answers an Exchange.
type ExchangeReply struct {
	// Ownerships are the receiver's records of the rooms for which it knows a different epoch.
	Ownerships []store.Ownership `json:"ownerships"`
	// Forwarding lists the receiver's owners that have lost their room and may still forward.
	Forwarding []RoomID `json:"forwarding"`
}

// ExchangeResult answers SendExchange. Reply is empty if the target did not answer.
type ExchangeResult struct {
	Request SendExchange
	Reply   ExchangeReply
}

// SendExchange calls a peer, and needs an ExchangeResult within ProbeTimeout.
type SendExchange struct {
	Target   store.Node
	Exchange Exchange
}

// SendExchangeReply answers the Exchange that had Tag.
type SendExchangeReply struct {
	Tag   any
	Reply ExchangeReply
}

func (input Exchange) applyTo(a *Agent)       { a.handleExchange(input) }
func (input ExchangeResult) applyTo(a *Agent) { a.handleExchangeResult(input) }
func (SendExchange) isEffect()                {}
func (SendExchangeReply) isEffect()           {}

// exchangeTarget is a node with which an exchange is due, in flight or recent.
type exchangeTarget struct {
	node store.Node
	call poll
	// rooms are those of the next exchange.
	rooms map[string]bool
}

func (a *Agent) queueExchange(node store.Node, roomName string) {
	if a.exchangeTargets[node.Incarnation] == nil {
		a.exchangeTargets[node.Incarnation] = &exchangeTarget{node: node, rooms: map[string]bool{}}
	}
	a.exchangeTargets[node.Incarnation].rooms[roomName] = true
}

// verifyRoomsIfDegraded asks the other nodes in turn about the running rooms, because the watch may be stalled.
func (a *Agent) verifyRoomsIfDegraded() {
	round := int(a.uptime / degradedExchangeInterval)
	if !a.degraded || round == a.exchangeRound {
		return
	}
	a.exchangeRound = round
	nodes := slices.DeleteFunc(slices.SortedFunc(maps.Values(a.directory.nodes), compareIncarnation), a.isSelf)
	if len(nodes) == 0 {
		return
	}
	for name := range a.running {
		a.queueExchange(nodes[round%len(nodes)].Node, name)
	}
}

func (a *Agent) sendExchanges() {
	for _, incarnation := range slices.Sorted(maps.Keys(a.exchangeTargets)) {
		switch target := a.exchangeTargets[incarnation]; {
		case !target.call.tryStart(a.uptime, exchangeInterval):
		case len(target.rooms) == 0:
			delete(a.exchangeTargets, incarnation)
		default:
			exchange := Exchange{Incarnation: incarnation}
			for _, name := range slices.Sorted(maps.Keys(target.rooms)) {
				exchange.Ownerships = append(exchange.Ownerships, a.directory.getOwnership(name))
			}
			clear(target.rooms)
			a.emit(SendExchange{Target: target.node, Exchange: exchange})
		}
	}
}

func (a *Agent) handleExchange(exchange Exchange) {
	if exchange.Incarnation == a.self.Incarnation {
		a.mergeOwnerships(exchange.Ownerships...)
	}
	var reply ExchangeReply
	for _, received := range exchange.Ownerships {
		if known := a.directory.getOwnership(received.Room); known.Epoch != received.Epoch {
			reply.Ownerships = append(reply.Ownerships, known)
		}
	}
	for _, lost := range a.lostRooms {
		reply.Forwarding = append(reply.Forwarding, lost.id)
	}
	a.emit(SendExchangeReply{Tag: exchange.Tag, Reply: reply})
}

func (a *Agent) handleExchangeResult(result ExchangeResult) {
	target := result.Request.Target
	a.exchangeTargets[target.Incarnation].call.finish()
	// A node that reaches the store relies on its watch: a predecessor may have revisions from before a rollback of the store.
	if a.degraded {
		a.mergeOwnerships(result.Reply.Ownerships...)
	}
	for _, sent := range result.Request.Exchange.Ownerships {
		switch running := a.findRunning(RoomID{Name: sent.Room, Epoch: sent.Epoch}); {
		case running == nil || !slices.Contains(running.predecessors, target):
		case slices.ContainsFunc(result.Reply.Forwarding, func(id RoomID) bool { return id.Name == sent.Room }):
			a.queueExchange(target, sent.Room)
		default:
			a.removePredecessor(running, target)
		}
	}
}

func (a *Agent) removePredecessor(running *runningRoom, predecessor store.Node) {
	if running.predecessors = excludeNode(running.predecessors, predecessor); len(running.predecessors) == 0 {
		a.emit(SendToRoom{Room: running.id, Input: owner.PredecessorsStopped{}})
	}
}
