// Package forward is the server's media plane. An Engine forwards SRTP within each room according to
// that room's latest table.
//
// A dispatcher reads the node's one port and sorts the datagrams by room. A pool of workers runs the
// rooms that have input, one batch at a time, and shares the subscribers of a large batch.
package forward

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/relay"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// Engine forwards the media of many rooms. It is safe for concurrent use.
type Engine struct {
	config           Config
	certificate      *transport.Certificate
	handshakeLimiter transport.HandshakeLimiter
	port             *port
	dispatcher       dispatcher
	index            index
	pool             pool
	overload         overloadMonitor
	usage            usageCounters
	inputBudget      inputBudget
	tcpGroup         icetcp.Group
	permit           permit
	relay            relayPort
	// lastReadAt is the result of GetLastReadTime, as a time.Duration from startedAt.
	startedAt      time.Time
	lastReadAt     atomic.Int64
	mirrorCounts   mirrorCounts
	mirrorRegistry mirrorRegistry
	counters       [counterCount]atomic.Int64

	// ctx ends in Close, and with it the handshakes and TCP connections.
	ctx    context.Context
	cancel context.CancelFunc
	// goroutines counts all but the workers.
	goroutines sync.WaitGroup
}

// Start generates a certificate, binds the port and starts forwarding.
func Start(config Config) (*Engine, error) {
	engine, err := newEngine(config, udp.Listen)
	if err != nil {
		return nil, err
	}
	engine.startReading()
	return engine, nil
}

// Addresses returns the advertised addresses, each of which serves UDP and TCP.
func (e *Engine) Addresses() (addresses []netip.AddrPort) {
	for _, ip := range e.config.AdvertisedIPs {
		addresses = append(addresses, netip.AddrPortFrom(ip, e.port.number))
	}
	return addresses
}

// Close stops all forwarding, and returns when every goroutine has ended. It sends nothing to clients.
func (e *Engine) Close() error {
	e.cancel()
	err := e.port.closeListeners()
	e.pool.close()
	e.goroutines.Wait()
	return errors.Join(err, e.port.closeSockets())
}

func newEngine(config Config, listen listenFunc) (e *Engine, err error) {
	if err := config.resolve(); err != nil {
		return nil, err
	}
	e = &Engine{config: config, handshakeLimiter: transport.NewHandshakeLimiter(max(runtime.GOMAXPROCS(0)/2, 1))}
	e.index.initialize()
	e.relay.flows, e.startedAt = relay.New[clientAddress](relay.DefaultLimits), time.Now()
	e.pool.engine = e
	if e.certificate, err = transport.NewCertificate(); err != nil {
		return nil, err
	}
	if e.port, err = openPort(config, listen); err != nil {
		return nil, err
	}
	e.dispatcher = dispatcher{engine: e, worker: newWorker(e), tableChanged: make(chan struct{}, 1)}
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e, nil
}

func (e *Engine) startReading() {
	e.goroutines.Go(e.dispatcher.run)
	for _, listener := range e.port.listeners {
		e.goroutines.Go(func() { e.acceptConnections(listener) })
	}
}
