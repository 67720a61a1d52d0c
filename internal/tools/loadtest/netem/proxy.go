package netem

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// ProxyConfig describes a Proxy.
type ProxyConfig struct {
	// Target is the TCP address to which connections are relayed.
	Target string
	// ListenAddress defaults to a free loopback port.
	ListenAddress string
	// Gate is that of Target. Every connection crosses it.
	Gate *Gate
	// RTT is added to every round trip, half in each direction.
	RTT time.Duration
	// SourceGates, if set, makes the proxy expect HTTP. A connection also crosses the gate that
	// the User-Agent of its first request selects.
	SourceGates map[string]*Gate
	// FindDistantLink, if set, makes the proxy expect HTTP too. It takes the X-PeerURLs header of a Raft request, or else the
	// User-Agent, and returns the link that this source also crosses, or nil.
	FindDistantLink func(source string) *DistantLink
	// RelaysDatagrams also relays UDP to Target, at the same port numbers, in that direction only and without RTT.
	// The first line of a datagram names its source, for SourceGates and FindDistantLink.
	RelaysDatagrams bool
	// RelaysMedia also relays UDP, but in both directions and with RTT.
	RelaysMedia bool
	// InterceptData, if set, gets each read from a source. The target does not get those for which it returns true.
	InterceptData func(data []byte) bool
}

// DistantLink connects two sites. Unlike ProxyConfig.RTT, its RTT also applies to the TCP handshake and to datagrams.
type DistantLink struct {
	Filter
	RTT time.Duration
}

// Proxy relays TCP connections from a loopback port. A connection hangs while one of its gates is
// blocked, and is reset if the target refuses it.
type Proxy struct {
	config     ProxyConfig
	listener   net.Listener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// StartProxy starts to listen.
func StartProxy(config ProxyConfig) (*Proxy, error) {
	listener, socket, err := listenOnPort(cmp.Or(config.ListenAddress, "127.0.0.1:0"), config.RelaysDatagrams || config.RelaysMedia)
	if err != nil {
		return nil, fmt.Errorf("start proxy for %s: %w", config.Target, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{config: config, listener: listener, cancel: cancel}
	if config.RelaysMedia {
		p.goroutines.Go(func() { p.relayFlows(ctx, socket) })
	} else if socket != nil {
		p.goroutines.Go(func() { p.relayDatagrams(ctx, socket) })
	}
	p.goroutines.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.serveConn(ctx, conn) })
		}
	})
	return p, nil
}

// Address returns the address to dial instead of the target.
func (p *Proxy) Address() string {
	return p.listener.Addr().String()
}

// Close closes the listener and every connection.
func (p *Proxy) Close() {
	p.cancel()
	p.listener.Close()
	p.goroutines.Wait()
}

func (p *Proxy) serveConn(ctx context.Context, conn net.Conn) {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	route, distantRTT, reader := p.selectRoute(conn)
	delay := (p.config.RTT + distantRTT) / 2
	if p.config.InterceptData != nil {
		reader = interceptedReader{reader, p.config.InterceptData}
	}
	source := readStream(conn, reader, newDelayShaper(delay))
	defer source.close()
	defer context.AfterFunc(ctx, source.close)()
	// A source that cancels its dial during a partition never reaches the target, as with a lost SYN.
	if route.waitUntilOpen(source.reading, minRetransmissionTimeout) != nil {
		return
	}
	// The first data leaves after the handshake's round trip.
	if sleepUntil(ctx, time.Now().Add(distantRTT*3/2)) != nil {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", p.config.Target)
	if err != nil {
		resetConn(conn)
		return
	}
	relayStreams(ctx, route, source, readStream(target, target, newDelayShaper(delay)))
}

// selectRoute returns the results of findRoute for conn, and a reader of all its data, including what was inspected.
func (p *Proxy) selectRoute(conn net.Conn) (route path, distantRTT time.Duration, reader io.Reader) {
	if p.config.SourceGates == nil && p.config.FindDistantLink == nil {
		return path{&p.config.Gate.Incoming}, 0, conn
	}
	var inspected bytes.Buffer
	source := ""
	if request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(conn, &inspected))); err == nil {
		source = cmp.Or(request.Header.Get("X-PeerURLs"), request.UserAgent())
	}
	route, distantRTT = p.findRoute(source)
	return route, distantRTT, io.MultiReader(&inspected, conn)
}

// findRoute returns the filters that the traffic of source crosses, and the RTT of its DistantLink or 0.
func (p *Proxy) findRoute(source string) (route path, distantRTT time.Duration) {
	route = path{&p.config.Gate.Incoming}
	if gate := p.config.SourceGates[source]; gate != nil {
		route = append(route, &gate.Outgoing)
	}
	if p.config.FindDistantLink != nil {
		if link := p.config.FindDistantLink(source); link != nil {
			return append(route, &link.Filter), link.RTT
		}
	}
	return route, 0
}

// interceptedReader applies ProxyConfig.InterceptData.
type interceptedReader struct {
	source        io.Reader
	interceptData func(data []byte) bool
}

func (r interceptedReader) Read(buffer []byte) (int, error) {
	for {
		if size, err := r.source.Read(buffer); err != nil || !r.interceptData(buffer[:size]) {
			return size, err
		}
	}
}
