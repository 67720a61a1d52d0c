package mediaclient

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	// searchTimeout is how long a new socket may be unanswered before the other paths are tried.
	searchTimeout = 500 * time.Millisecond
	// A search lasts probeTimeout. A transport on TCP looks for UDP every udpSearchInterval.
	probeTimeout      = 2 * time.Second
	udpSearchInterval = 10 * time.Second
	// filteredHandshakeTimeout, plus handshakeRoundTripCount round trips, is how long a handshake may last on a UDP
	// socket whose checks are answered. It leaves half of handshakeTimeout for TCP.
	filteredHandshakeTimeout = 4 * time.Second
	handshakeRoundTripCount  = 2
)

// searchIfDue probes the other candidates, and TCP, beside a socket that is unanswered. The caller does
// not hold the mutex.
func (c *Conn) searchIfDue(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, now := &c.path, time.Now()
	if now.Before(p.searchAt) || !p.isReplaceableBy("udp") && !c.needsTCP() {
		return
	}
	if p.searchAt = now.Add(probeTimeout); p.isValidated && !c.needsTCP() {
		p.searchAt = now.Add(udpSearchInterval)
	}
	for index := range c.config.Remote.Candidates {
		if p.isTCP || index != p.candidateIndex {
			go c.probeCandidate(ctx, "udp", index, probeTimeout, func() bool { return p.isReplaceableBy("udp") })
		}
		if isBetter := func() bool { return p.isReplaceableBy("tcp") || c.needsTCP() }; isBetter() {
			go c.probeCandidate(ctx, "tcp", index, probeTimeout, isBetter)
		}
	}
}

// detectFilteredUDP follows an answered check. The caller holds the mutex.
func (c *Conn) detectFilteredUDP(now time.Time, roundTripTime time.Duration) {
	if p := &c.path; !p.isTCP && !p.prefersTCP {
		p.isUDPFiltered = !c.session.HasKeys() && now.Sub(p.boundAt) >= filteredHandshakeTimeout+handshakeRoundTripCount*roundTripTime
	}
	if c.needsTCP() {
		c.wakeControlLoop()
	}
}

// needsTCP requires the mutex.
func (c *Conn) needsTCP() bool {
	return c.path.isUDPFiltered && !c.path.isTCP && (c.path.prefersTCP || !c.session.HasKeys())
}

// redialBesideTCP reports whether the transport is on TCP. It then keeps sending there until a new socket is
// answered, because UDP is probably still blocked. The caller does not hold the mutex.
func (c *Conn) redialBesideTCP(ctx context.Context) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, now := &c.path, time.Now()
	if !p.isTCP {
		return false
	}
	p.isValidated, p.boundAt, p.checkAt, p.searchAt = false, now, now, now.Add(searchTimeout)
	go c.probeCandidate(ctx, "udp", p.candidateIndex, probeTimeout, func() bool { return p.isTCP })
	go c.redialTCP(ctx, p.candidateIndex, p.socketCount, now)
	return true
}

// redialTCP replaces the socket with the number socketCount. It retries until a socket is answered, or boundAt changes.
func (c *Conn) redialTCP(ctx context.Context, candidateIndex int, socketCount uint32, boundAt time.Time) {
	for isDue := true; isDue && ctx.Err() == nil; {
		c.probeCandidate(ctx, "tcp", candidateIndex, probeTimeout, func() bool { return c.path.socketCount == socketCount })
		time.Sleep(redialInterval)
		c.mutex.Lock()
		isDue = !c.path.isValidated && c.path.boundAt.Equal(boundAt)
		c.mutex.Unlock()
	}
}

// isReplaceableBy reports whether a working path on network is better than the current one.
func (p *path) isReplaceableBy(network string) bool {
	return !p.isValidated && time.Since(p.boundAt) >= searchTimeout || p.isTCP && network == "udp"
}

// probeCandidate moves the transport to a new socket if the server answers it within timeout, and isBetter then
// holds under the mutex.
func (c *Conn) probeCandidate(ctx context.Context, network string, index int, timeout time.Duration, isBetter func() bool) {
	c.mutex.Lock()
	remote := c.config.Remote
	c.mutex.Unlock()
	if index >= len(remote.Candidates) {
		return // The transport has moved.
	}
	socket, err := c.dialCandidate(ctx, network, remote.Candidates[index])
	if err != nil {
		return
	}
	isAnswered := probeSocket(ctx, socket, transport.NewChecker(c.config.Local, remote, 0), network, timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isAnswered || !slices.Equal(remote.Candidates, c.config.Remote.Candidates) || !isBetter() ||
		network == "udp" && c.path.isUDPFiltered && !c.path.isReplaceableBy("tcp") {
		_ = socket.Close()
		return
	}
	c.path.candidateIndex, c.path.dialAt = index, time.Time{}
	c.replaceSocket(ctx, socket)
	c.wakeControlLoop()
}

// probeSocket reports whether the server answers a check on socket.
func probeSocket(ctx context.Context, socket net.Conn, prober *transport.Checker, network string, timeout time.Duration) (isAnswered bool) {
	retryInterval := maxCheckTimeout
	if network == "tcp" {
		retryInterval = timeout // A read that times out loses the framing.
	}
	buffer := make([]byte, udp.MaxDatagramBytes)
	for range timeout / retryInterval {
		request, err := prober.BuildRequest(time.Now())
		if err != nil || ctx.Err() != nil || socket.SetReadDeadline(time.Now().Add(retryInterval)) != nil {
			return false
		}
		for _, err = socket.Write(request); err == nil; {
			var byteCount int
			byteCount, err = socket.Read(buffer)
			if _, responseErr := prober.ReceiveResponse(time.Now(), buffer[:byteCount]); responseErr == nil {
				return socket.SetReadDeadline(time.Time{}) == nil
			}
		}
	}
	return false
}
