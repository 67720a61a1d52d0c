package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/store"
)

// exchangeInterval separates the exchanges with one node. Nodes exchange owner records to announce a claim, and
// to vote on a permit. The driver delivers no message of a node with another store id.
const exchangeInterval = 100 * time.Millisecond

// Exchange is the Input with which a peer sends its owner records of some rooms. It gets one SendExchangeReply.
type Exchange struct {
	// Incarnation is the expected receiver. Another one replies without merging Ownerships: it may have started
	// after a rollback of the store, which keeps the store's id but makes revisions incomparable.
	Incarnation string            `json:"incarnation"`
	Ownerships  []store.Ownership `json:"ownerships"`
	// Sender is the caller's incarnation, and Revision that of its watch.
	Sender   string `json:"sender"`
	Revision int64  `json:"revision"`
	// ListsChanges asks for the records of all rooms that have changed since Revision. A vote then needs no Ownerships.
	ListsChanges bool `json:"lists_changes,omitzero"`
	// ListedRevision is the receiver's last ExchangeReply.ListedRevision, or 0. The changes up to it need not be listed again.
	ListedRevision int64 `json:"listed_revision,omitzero"`
	// Tag belongs to the receiver's driver.
	Tag any `json:"-"`
}

// ExchangeReply answers an Exchange.
type ExchangeReply struct {
	// Ownerships are the receiver's records of the rooms for which it knows a different epoch.
	Ownerships []store.Ownership `json:"ownerships"`
	// HasAllChanges tells that Ownerships includes what Exchange.ListsChanges asks for. It is not set if that is
	// too much, or by release 0.3.0.
	HasAllChanges bool `json:"has_all_changes,omitzero"`
	// ListedRevision, with HasAllChanges, is that of the receiver's watch.
	ListedRevision int64 `json:"listed_revision,omitzero"`
	// Forwarding lists the receiver's replicas that may still forward under an earlier epoch.
	Forwarding []RoomID `json:"forwarding"`
	// IsVoteRefused tells that the sender has been swept, and needs the store to extend its permit.
	IsVoteRefused bool `json:"vote_refused"`
	// HasStore tells that the receiver can write the sender's reports. Release 0.3.0 does not set it.
	HasStore bool `json:"has_store,omitzero"`
}

// ExchangeResult answers SendExchange. Reply counts only if Outcome is ProbeAlive.
type ExchangeResult struct {
	Request SendExchange
	Outcome ProbeOutcome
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

func (input Exchange) applyTo(a *Agent)       { a.voter.handleExchange(input) }
func (input ExchangeResult) applyTo(a *Agent) { a.voter.handleExchangeResult(input) }
func (SendExchange) isEffect()                {}
func (SendExchangeReply) isEffect()           {}

// exchangeTarget is a node with which an exchange is due, in flight or recent.
type exchangeTarget struct {
	node store.Node
	call poll
	// rooms are those of the next exchange.
	rooms map[string]bool
	// isVoteDue makes the next exchange request a vote.
	isVoteDue bool
	// voteRequestedAt is when the exchange in flight started, or zero if it requests no vote.
	voteRequestedAt time.Time
	// hasNamedVotedRooms tells that the exchange in flight has every room that this node forwards.
	hasNamedVotedRooms bool
}

func (v *voter) getExchangeTarget(node store.Node) *exchangeTarget {
	if v.exchangeTargets[node.Incarnation] == nil {
		v.exchangeTargets[node.Incarnation] = &exchangeTarget{node: node, rooms: map[string]bool{}}
	}
	return v.exchangeTargets[node.Incarnation]
}

// requestOwnerOfUnknownNode asks a peer that has the store for the owner record of the room name, if the last of a client's suspects
// has started since this node lost the store. That record has the peer URL that a relay needs.
func (v *voter) requestOwnerOfUnknownNode(name string, suspects []string) {
	peer, hasStore := v.reporter.getPeerWithStore()
	if !hasStore || len(suspects) == 0 || v.directory.findKnownNode(suspects[len(suspects)-1]) != nil {
		return
	}
	// A resume needs no token, so its room may be invented.
	if target := v.getExchangeTarget(peer); len(target.rooms) < maxListedChanges {
		target.rooms[name], target.isVoteDue = true, true
	}
}

// announceClaim sends node this node's owner record of the room name.
func (v *voter) announceClaim(node store.Node, name string) {
	v.getExchangeTarget(node).rooms[name] = true
}

func (v *voter) sendExchanges() {
	for _, incarnation := range slices.Sorted(maps.Keys(v.exchangeTargets)) {
		target := v.exchangeTargets[incarnation]
		if target.call.tryStart(v.uptime, exchangeInterval) {
			v.sendExchange(target)
		}
	}
}

// sendExchange forgets target if nothing is due.
func (v *voter) sendExchange(target *exchangeTarget) {
	target.voteRequestedAt, target.hasNamedVotedRooms = time.Time{}, false
	exchange := Exchange{Incarnation: target.node.Incarnation, Sender: v.self.Incarnation, Revision: v.directory.revision}
	if voter := v.directory.nodes[target.node.Incarnation]; voter != nil && target.isVoteDue {
		target.voteRequestedAt, target.hasNamedVotedRooms = v.now, voter.needsVotedRooms
		if voter.listedRevision > exchange.Revision {
			exchange.ListedRevision = voter.listedRevision
		}
		if voter.needsVotedRooms {
			for _, name := range v.listVotedRooms() {
				target.rooms[name] = true
			}
		}
	} else if len(target.rooms) == 0 {
		delete(v.exchangeTargets, target.node.Incarnation)
		return
	}
	exchange.ListsChanges, target.isVoteDue = !target.voteRequestedAt.IsZero(), false
	for _, name := range slices.Sorted(maps.Keys(target.rooms)) {
		exchange.Ownerships = append(exchange.Ownerships, v.directory.getOwnership(name))
	}
	clear(target.rooms)
	v.emit(SendExchange{Target: target.node, Exchange: exchange})
}

func (v *voter) handleExchange(exchange Exchange) {
	if exchange.Incarnation == v.self.Incarnation {
		v.mergeOwnerships(exchange.Ownerships...)
	}
	reply := ExchangeReply{Forwarding: v.listRetiringRooms(), IsVoteRefused: v.directory.refusesVote(exchange.Sender, exchange.Revision)}
	reply.HasStore = v.isDirectoryCurrent()
	if exchange.ListsChanges {
		reply.Ownerships, reply.HasAllChanges = v.directory.listChanges(max(exchange.Revision, exchange.ListedRevision))
	}
	if reply.HasAllChanges && len(reply.Ownerships) > 0 {
		reply.ListedRevision = v.directory.revision
	}
	for _, received := range exchange.Ownerships {
		if known := v.directory.getOwnership(received.Room); known.Epoch != received.Epoch {
			reply.Ownerships = append(reply.Ownerships, known)
		}
	}
	v.emit(SendExchangeReply{Tag: exchange.Tag, Reply: reply})
}

func (v *voter) handleExchangeResult(result ExchangeResult) {
	target := v.exchangeTargets[result.Request.Target.Incarnation]
	target.call.finish()
	v.isolation.recordOutcome(v.uptime, target.node.Incarnation, result.Outcome)
	v.reporter.recordExchange(result)
	// Outside a vote this node relies on its watch: an earlier owner may have revisions from before a rollback of the store.
	if !target.voteRequestedAt.IsZero() {
		v.handleVoteResult(target, result)
	}
	for _, sent := range result.Request.Exchange.Ownerships {
		if running := v.findRunning(RoomID{Name: sent.Room, Epoch: sent.Epoch}); running != nil {
			running.confirmation.recordExchange(sent.Room, result)
		}
	}
}
