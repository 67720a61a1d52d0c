package netem

import (
	"bufio"
	"bytes"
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
	// Gate is that of Target. Every connection crosses it.
	Gate *Gate
	// RTT is added to every round trip, half in each direction.
	RTT time.Duration
	// SourceGates, if set, makes the proxy expect HTTP. A connection also crosses the gate that
	// the User-Agent of its first request selects.
	SourceGates map[string]*Gate
	// RelaysDatagrams also relays UDP to Target, at the same port numbers, in that direction only and without RTT.
	// The first line of a datagram selects among SourceGates.
	RelaysDatagrams bool
	// InterceptData, if set, gets each read from a source. The target does not get those for which it returns true.
	InterceptData func(data []byte) bool
}

// Proxy relays TCP connections from a loopback port. A connection hangs while one of its gates is
// blocked, and is reset if the target refuses it.
type Proxy struct {
	config     ProxyConfig
	listener   net.Listener
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// StartProxy listens on a free loopback port.
func StartProxy(config ProxyConfig) (*Proxy, error) {
	listener, socket, err := listenOnFreePort(config.RelaysDatagrams)
	if err != nil {
		return nil, fmt.Errorf("start proxy for %s: %w", config.Target, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{config: config, listener: listener, cancel: cancel}
	if socket != nil {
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
	route, reader := p.selectRoute(conn)
	if p.config.InterceptData != nil {
		reader = interceptedReader{reader, p.config.InterceptData}
	}
	source := readStream(conn, reader, &shaper{delay: p.config.RTT / 2})
	defer source.close()
	defer context.AfterFunc(ctx, source.close)()
	// A source that cancels its dial during a partition never reaches the target, as with a lost SYN.
	if route.waitUntilOpen(source.reading, minRetransmissionTimeout) != nil {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", p.config.Target)
	if err != nil {
		resetConn(conn)
		return
	}
	relayStreams(ctx, route, source, readStream(target, target, &shaper{delay: p.config.RTT / 2}))
}

// selectRoute returns the gates of conn, and a reader of all its data, including what was inspected.
func (p *Proxy) selectRoute(conn net.Conn) (path, io.Reader) {
	route := path{&p.config.Gate.Incoming}
	if p.config.SourceGates == nil {
		return route, conn
	}
	var inspected bytes.Buffer
	if request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(conn, &inspected))); err == nil {
		if gate := p.config.SourceGates[request.UserAgent()]; gate != nil {
			route = append(route, &gate.Outgoing)
		}
	}
	return route, io.MultiReader(&inspected, conn)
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
