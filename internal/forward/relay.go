package forward

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/relay"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// RelayResolver takes the ufrag of a connectivity check from client that matches no transport of this node. It returns a
// function that opens a stream to the node that has the transport, or nil. Neither may block.
type RelayResolver func(ufrag string, client netip.AddrPort) (openStream func() net.Conn)

// relayPort is the part of the media port that serves the transports of other nodes.
type relayPort struct {
	flows    *relay.Relay[clientAddress]
	resolver atomic.Pointer[RelayResolver]
}

// SetRelayResolver makes the engine relay datagrams for other nodes. That needs no permit, because their sender checks its own.
func (e *Engine) SetRelayResolver(resolve RelayResolver) { e.relay.resolver.Store(&resolve) }

// ServeRelayStream is the other end of a stream that the node at relayURL has opened for client. It returns when the stream ends.
func (e *Engine) ServeRelayStream(stream net.Conn, relayURL string, client netip.AddrPort) {
	if !containsFamily(e.config.BindIPs, client.Addr()) {
		// A worker has buffers only for the families of its sockets. The address is only reported back to the client.
		client = netip.AddrPortFrom(e.config.AdvertisedIPs[0], client.Port())
	}
	connection := e.newTCPConnection(stream)
	connection.relayURL = relayURL
	e.readConnection(connection, client)
}

// GetLastReadTime returns when a datagram last arrived other than through a relay.
func (e *Engine) GetLastReadTime() time.Time {
	return e.startedAt.Add(time.Duration(e.lastReadAt.Load()))
}

func (e *Engine) recordRead(now time.Time) { e.lastReadAt.Store(int64(now.Sub(e.startedAt))) }

// receiveDatagram passes d to its relayed flow, or else does what routeDatagram does.
func (e *Engine) receiveDatagram(d datagram, notify func(*Room)) {
	isRelayed := false
	if e.callGuarded(func() { isRelayed = e.tryRelayDatagram(&d) }); !isRelayed {
		e.routeDatagram(d, notify)
	}
}

// tryRelayDatagram leaves every check for a local transport to that transport, which may then take the address over.
func (e *Engine) tryRelayDatagram(d *datagram) (isRelayed bool) {
	if d.protocol != transport.STUN || transport.IsSuccessResponse(d.data) {
		return e.relay.flows.HasFlow(d.source) && e.index.findPeer(d.source) == nil && e.relay.flows.ForwardDatagram(d.arrivedAt, d.source, d.data)
	}
	resolve := e.relay.resolver.Load()
	if resolve == nil || d.source.getRelayURL() != "" {
		return false
	}
	ufrag := e.index.findForeignUfrag(d.data)
	if ufrag == "" {
		return false
	}
	if openStream := (*resolve)(ufrag, d.source.AddrPort); openStream != nil {
		e.relay.flows.OpenFlow(d.source, ufrag, relayClient{e, d.source}, openStream)
	}
	return e.relay.flows.ForwardDatagram(d.arrivedAt, d.source, d.data)
}

// findForeignUfrag returns the local ufrag of a check, or "" if it is malformed or belongs to a room of this node.
func (x *index) findForeignUfrag(check []byte) string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if ufrag, _, err := x.responder.ParseRequest(check); err == nil && x.byUfrag[string(ufrag)] == nil {
		return string(ufrag)
	}
	return ""
}

// getRelayURL returns the node through which the address is reached, or "".
func (a clientAddress) getRelayURL() string {
	if a.tcp == nil {
		return ""
	}
	return a.tcp.relayURL
}

// relayClient implements relay.Client.
type relayClient struct {
	engine  *Engine
	address clientAddress
}

func (c relayClient) SendDatagram(class icetcp.Class, datagram []byte) {
	if connection := c.address.tcp; connection != nil {
		connection.isPending.Store(false)
		connection.QueueDatagram(time.Now(), class, datagram)
	} else {
		c.engine.sendUnbatched(datagram, c.address)
	}
}

func (c relayClient) Close() {
	if c.address.tcp != nil {
		_ = c.address.tcp.Close()
	}
}

// relayToHolder passes a datagram of a passive peer to the replica that has the transport. The replica treats the stream as one
// more path of the browser, and answers there while the browser's media arrives there.
func (p *peer) relayToHolder(d *datagram) error {
	flows, resolve, now := p.engine.relay.flows, p.engine.relay.resolver.Load(), p.router.now
	if p.ice == nil || p.ice.lastChecks[d.source] == nil || resolve == nil {
		return transport.ErrUnauthenticated
	}
	if flows.ForwardDatagram(now, d.source, d.data) {
		return nil
	}
	openStream := (*resolve)(p.entry.RelayTicket, d.source.AddrPort)
	if openStream == nil {
		return transport.ErrUnauthenticated
	}
	flows.OpenFlow(d.source, p.entry.LocalUfrag, passiveClient{relayClient{p.engine, d.source}}, openStream)
	flows.ForwardDatagram(now, d.source, p.ice.lastChecks[d.source])
	return nil
}

func (p *peer) stopRelaying(address clientAddress) {
	if p.ice.lastChecks[address] != nil {
		delete(p.ice.lastChecks, address)
		p.engine.relay.flows.CloseFlow(address)
	}
}

// passiveClient keeps its TCP connection when the flow ends, because that belongs to a peer.
type passiveClient struct{ relayClient }

func (passiveClient) Close() {}
