package cluster

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster/planner"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// A node relays a client that reaches it but not the room's owner. That needs neither the store nor a permit, because the
// owner decides everything: by its reply to a Probe whether to tunnel the connection, and by its ICE candidates whether
// datagrams come here.

// relayedMoveDelay is how long most of a room must be relayed before the owner tries to move it. The SDKs have by
// then tried twice to return to the owner.
const relayedMoveDelay = 10 * time.Second

// OpenTunnel is the Effect that passes Attach.Hello, and all later messages of its connection, to and from Target.
type OpenTunnel struct {
	Target store.Node
	Attach replica.Attach
}

func (OpenTunnel) isEffect() {}

func formatAddresses(addresses []netip.AddrPort) string {
	fields := make([]string, len(addresses))
	for index, address := range addresses {
		fields[index] = address.String()
	}
	return strings.Join(fields, " ")
}

// updateRelays runs after every change of the nodes.
func (r *router) updateRelays() {
	r.relays = nil
	for _, node := range r.listOtherNodes() {
		relay := replica.Relay{URL: node.URL}
		for field := range strings.FieldsSeq(node.MediaAddresses) {
			if address, err := netip.ParseAddrPort(field); err == nil {
				relay.MediaAddresses = append(relay.MediaAddresses, address)
			}
		}
		// A restarted node has several records until the sweep.
		isListed := slices.ContainsFunc(r.relays, func(other replica.Relay) bool { return other.URL == relay.URL })
		if len(relay.MediaAddresses) > 0 && relay.URL != r.self.URL && !isListed {
			r.relays = append(r.relays, relay)
		}
	}
}

// wasRecentlyOverloaded reports whether packet loss explains why clients or probes do not reach the node. n may be nil.
func (n *nodeEntry) wasRecentlyOverloaded(now time.Duration) bool {
	return n != nil && (n.Overloaded || now < n.overloadHoldUntil)
}

// mayLoseProbes reports whether an overload that owner shares with many nodes explains its late probes, which a move
// would not cure. It does not if the owner's heartbeats tell that its media port is silent.
func (t *takeovers) mayLoseProbes(owner *suspect) bool {
	return t.directory.nodes[owner.node.Incarnation].wasRecentlyOverloaded(t.uptime) && t.uptime >= owner.cutOff.watchedUntil && t.isOverloadCommon()
}

func (t *takeovers) isOverloadCommon() bool {
	nodes, overloadedCount := t.directory.nodes, 0
	for _, node := range nodes {
		if node.wasRecentlyOverloaded(t.uptime) {
			overloadedCount++
		}
	}
	return planner.IsCommon(overloadedCount, len(nodes))
}

// needsRelay reports whether owner has named the session with hash in its last answer.
func (t *takeovers) needsRelay(owner store.Node, hash room.SecretHash) bool {
	return t.suspects[owner.Incarnation] != nil && t.suspects[owner.Incarnation].unheard[hash]
}

// tunnelIfUnheard tunnels held if owner has named its session. A connection passes at most one tunnel.
func (r *router) tunnelIfUnheard(owner store.Node, held *heldHello) (isTunneled bool) {
	if isTunneled = r.takeovers.needsRelay(owner, held.secretHash) && held.Tunnel.URL == ""; isTunneled {
		r.emit(OpenTunnel{Target: owner, Attach: held.Attach})
	}
	return isTunneled
}

// tunnelToSuspect serves a Hello whose owner record this node cannot read. The client's last suspect is the owner, or redirects.
func (r *router) tunnelToSuspect(roomName string, held *heldHello) (isTunneled bool) {
	for _, incarnation := range slices.Backward(held.Hello.Suspects) {
		if node := r.directory.nodes[incarnation]; node != nil && !r.isSelf(node) {
			r.takeovers.addWaitingSession(store.Ownership{Room: roomName, Owner: node.Node}, held.waitingClient)
			return r.tunnelIfUnheard(node.Node, held)
		}
	}
	return false
}

// referLinksToRelay follows an answer of owner. A client with a link here sends no Hello that could be tunneled, until that link closes.
func (t *takeovers) referLinksToRelay(owner *suspect) {
	for _, waiting := range owner.probed {
		if local := t.replicas[waiting.Room]; local != nil && len(owner.unheard) > 0 && local.claimReason == "" {
			if sessions := slices.DeleteFunc(slices.Clone(local.report.Waiting), func(hash room.SecretHash) bool { return !owner.unheard[hash] }); len(sessions) > 0 {
				t.emit(SendToRoom{Room: waiting.Room, Input: replica.ReferToRelay{Sessions: sessions}})
			}
		}
	}
}
