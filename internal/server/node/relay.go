package node

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/relay"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// relayPurpose derives the secrets of the relay.Signer from the cluster's key.
const relayPurpose = "relay"

// relayDriver connects a node's signaling server and media port to those of the other nodes.
type relayDriver struct {
	node   *node
	signer relay.Signer
	// targets are the other nodes that the agent knows.
	targets atomic.Pointer[[]health.Member]

	mutex   sync.Mutex
	monitor reachability.Monitor
}

func newRelayDriver(n *node) (*relayDriver, error) {
	secrets, err := n.config.Key.DeriveSecrets(relayPurpose)
	d := &relayDriver{node: n, signer: secrets}
	d.targets.Store(new([]health.Member))
	return d, err
}

func (d *relayDriver) signUfrag(ufrag string) string {
	return d.signer.SignUfrag(d.node.self.Incarnation, ufrag)
}

// resolveUfrag implements forward.RelayResolver.
func (d *relayDriver) resolveUfrag(ufrag string, client netip.AddrPort) func() net.Conn {
	incarnation, isValid := d.signer.VerifyUfrag(ufrag)
	for _, member := range *d.targets.Load() {
		if n := d.node; isValid && member.Incarnation == incarnation {
			target := store.Node{Node: protocol.Node{Incarnation: incarnation}, PeerURL: member.PeerURL}
			return func() net.Conn { return n.peers.OpenMediaStream(n.ctx, target, n.self.URL, client) }
		}
	}
	return nil
}

func (d *relayDriver) runTunnel(open cluster.OpenTunnel) {
	n := d.node
	n.signaling.RunTunnel(open.Attach, replica.Relay{URL: n.self.URL, MediaAddresses: n.engine.Addresses()}, n.peers.OpenTunnel(n.ctx, open.Target))
}

func (d *relayDriver) recordMessage(hash room.SecretHash, isTunneled bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.monitor.RecordMessage(time.Now(), hash, isTunneled)
}

func (d *relayDriver) recordPackets(hashes []room.SecretHash) {
	for _, hash := range hashes {
		d.mutex.Lock()
		d.monitor.RecordPacket(time.Now(), hash)
		d.mutex.Unlock()
	}
}

func (d *relayDriver) recordLateHandshake() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.monitor.RecordLateHandshake(time.Now())
}

func (d *relayDriver) recordOverload() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.monitor.RecordOverload(time.Now())
}

func (d *relayDriver) tryGrantRelay() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.monitor.TryGrantRelay(time.Now())
}

func (d *relayDriver) answerProbe(probe cluster.Probe) reachability.Reply {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.monitor.RecordDatagram(d.node.engine.GetLastReadTime())
	return d.monitor.AnswerProbe(time.Now(), probe.ListSessions())
}
