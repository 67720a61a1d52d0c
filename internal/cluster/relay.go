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

// relayState is what a node keeps for relayed media.
type relayState struct {
	// ownAddresses is this node's store.NodeRecord.MediaAddresses.
	ownAddresses string
	// nodes is the value of replica.Attach.Relays.
	nodes []replica.Relay
	// relayedSince has the running rooms with a replica.Size.RelayURL, by name.
	relayedSince map[string]time.Duration
}

func newRelayState(ownAddresses []netip.AddrPort) relayState {
	fields := make([]string, len(ownAddresses))
	for index, address := range ownAddresses {
		fields[index] = address.String()
	}
	return relayState{ownAddresses: strings.Join(fields, " "), relayedSince: map[string]time.Duration{}}
}

func (r *relayState) setNodes(others []*nodeEntry, ownURL string) {
	r.nodes = nil
	for _, node := range others {
		relay := replica.Relay{URL: node.URL}
		for field := range strings.FieldsSeq(node.MediaAddresses) {
			if address, err := netip.ParseAddrPort(field); err == nil {
				relay.MediaAddresses = append(relay.MediaAddresses, address)
			}
		}
		// A restarted node has several records until the sweep.
		isListed := slices.ContainsFunc(r.nodes, func(other replica.Relay) bool { return other.URL == relay.URL })
		if len(relay.MediaAddresses) > 0 && relay.URL != ownURL && !isListed {
			r.nodes = append(r.nodes, relay)
		}
	}
}

func (r *relayState) recordRoomSize(now time.Duration, name string, size replica.Size) {
	if _, isKnown := r.relayedSince[name]; size.RelayURL == "" {
		delete(r.relayedSince, name)
	} else if !isKnown {
		r.relayedSince[name] = now
	}
}

// wasRecentlyOverloaded reports whether packet loss explains why clients or probes do not reach the node. n may be nil.
func (n *nodeEntry) wasRecentlyOverloaded(now time.Duration) bool {
	return n != nil && (n.Overloaded || now < n.overloadHoldUntil)
}

// mayLoseProbes reports whether an overload that owner shares with many nodes explains its late probes, which a move
// would not cure. It does not if the owner's heartbeats tell that its media port is silent.
func (a *Agent) mayLoseProbes(owner *suspect) bool {
	nodes, overloadedCount := a.directory.nodes, 0
	if !nodes[owner.node.Incarnation].wasRecentlyOverloaded(a.uptime) || a.uptime < owner.cutOff.watchedUntil {
		return false
	}
	for _, node := range nodes {
		if node.wasRecentlyOverloaded(a.uptime) {
			overloadedCount++
		}
	}
	return planner.IsCommon(overloadedCount, len(nodes))
}

// tunnelIfUnheard tunnels held if owner has named its session. A connection passes at most one tunnel.
func (a *Agent) tunnelIfUnheard(owner store.Node, held *heldHello) (isTunneled bool) {
	suspect := a.suspects[owner.Incarnation]
	if isTunneled = suspect != nil && suspect.unheard[held.secretHash] && held.Tunnel.URL == ""; isTunneled {
		a.emit(OpenTunnel{Target: owner, Attach: held.Attach})
	}
	return isTunneled
}

// tunnelToSuspect serves a Hello whose owner record this node cannot read. The client's last suspect is the owner, or redirects.
func (a *Agent) tunnelToSuspect(roomName string, held *heldHello) (isTunneled bool) {
	for _, incarnation := range slices.Backward(held.Hello.Suspects) {
		if node := a.directory.nodes[incarnation]; node != nil && !a.isSelf(node) {
			a.addWaitingSession(store.Ownership{Room: roomName, Owner: node.Node}, held.waitingClient)
			return a.tunnelIfUnheard(node.Node, held)
		}
	}
	return false
}

// referLinksToRelay follows an answer of owner. A client with a link here sends no Hello that could be tunneled, until that link closes.
func (a *Agent) referLinksToRelay(owner *suspect) {
	for _, waiting := range owner.answered {
		if local := a.replicas[waiting.Room]; local != nil && len(owner.unheard) > 0 && local.claimReason == "" {
			if sessions := slices.DeleteFunc(slices.Clone(local.report.Waiting), func(hash room.SecretHash) bool { return !owner.unheard[hash] }); len(sessions) > 0 {
				a.emit(SendToRoom{Room: waiting.Room, Input: replica.ReferToRelay{Sessions: sessions}})
			}
		}
	}
}
