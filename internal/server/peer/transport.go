package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

// With TLS, the calls of one pool to one node share an HTTP/2 connection, which a canceled call does not close.
// Without TLS, and to a node of release 0.3.0, they use a limited number of HTTP/1.1 connections.
const (
	// idleTimeout closes a connection that is not in use. It is below the server's.
	idleTimeout = 50 * time.Second
	// dialTimeout is short, because a new SYN finds a repaired path sooner than the kernel's retransmissions.
	dialTimeout = cluster.ProbeTimeout
	// handshakeTimeout outlasts the call that started the dial, so that the work of a busy node is not wasted.
	handshakeTimeout = 5 * time.Second
	// A connection that has been silent for pingInterval gets a ping, and is closed after pingTimeout without an answer.
	pingInterval = time.Second
	pingTimeout  = 2 * time.Second

	// The delay after a failed dial doubles from minDialBackoff to maxDialBackoff.
	minDialBackoff = 50 * time.Millisecond
	maxDialBackoff = 400 * time.Millisecond
)

var applicationProtocols = []string{"h2", "http/1.1"}

// EnableHTTP2 returns a copy of config for the listener of the peer port, or nil if config is nil.
func EnableHTTP2(config *tls.Config) *tls.Config {
	if config = config.Clone(); config != nil {
		config.NextProtos = applicationProtocols
	}
	return config
}

// Stats counts the traffic of a Client's calls, with TLS and HTTP framing.
type Stats struct {
	DialCount, SentBytes, ReceivedBytes uint64
}

type counters struct {
	dialCount, sentBytes, receivedBytes atomic.Uint64
}

// newPool returns a client with at most connectionLimit connections to each node.
func newPool(connectionLimit int, tlsConfig *tls.Config, counters *counters) *http.Client {
	if tlsConfig == nil {
		tlsConfig = &tls.Config{}
	}
	d := &dialer{tlsConfig: EnableHTTP2(tlsConfig), counters: counters, failures: map[string]dialFailure{}}
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return d.dialWithBackoff(ctx, address, d.dialTCP)
		},
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return d.dialWithBackoff(ctx, address, d.dialTLS)
		},
		MaxConnsPerHost: connectionLimit, MaxIdleConnsPerHost: connectionLimit, IdleConnTimeout: idleTimeout,
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}}
}

type dialer struct {
	tlsConfig *tls.Config
	counters  *counters

	mutex    sync.Mutex
	failures map[string]dialFailure // by address
}

type dialFailure struct {
	err     error
	retryAt time.Time
	backoff time.Duration
}

func (d *dialer) dialWithBackoff(ctx context.Context, address string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	d.mutex.Lock()
	failure := d.failures[address]
	d.mutex.Unlock()
	if time.Now().Before(failure.retryAt) {
		return nil, fmt.Errorf("waiting %s after a failed dial: %w", failure.backoff, failure.err)
	}
	d.counters.dialCount.Add(1)
	conn, err := dial(ctx, address)
	d.recordOutcome(address, err)
	return conn, err
}

func (d *dialer) recordOutcome(address string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// A refusal costs no handshake. It is evidence of a crash, so it must never be repeated for a node that has started since.
	if err == nil || errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET) {
		delete(d.failures, address)
		return
	}
	maps.DeleteFunc(d.failures, func(_ string, failure dialFailure) bool { return time.Since(failure.retryAt) > idleTimeout })
	backoff := min(max(2*d.failures[address].backoff, minDialBackoff), maxDialBackoff)
	d.failures[address] = dialFailure{err: err, retryAt: time.Now().Add(backoff), backoff: backoff}
}

func (d *dialer) dialTCP(ctx context.Context, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &countedConn{Conn: conn, counters: d.counters}, nil
}

func (d *dialer) dialTLS(ctx context.Context, address string) (net.Conn, error) {
	conn, err := d.dialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	config := d.tlsConfig.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tlsConn := tls.Client(conn, config)
	if err := tlsConn.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return tlsConn, nil
}

type countedConn struct {
	net.Conn
	counters *counters
}

func (c *countedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.counters.receivedBytes.Add(uint64(size))
	return size, err
}

func (c *countedConn) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.counters.sentBytes.Add(uint64(size))
	return size, err
}
