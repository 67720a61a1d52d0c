package mediaclient

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	// consentInterval is the time from an answered check to the next one.
	consentInterval = time.Second
	// idleExtension is added to consentInterval and the silence timeouts of a transport without media,
	// such as a standby. It then checks as often as Chromium does.
	idleExtension = 1500 * time.Millisecond
	// An unanswered check is repeated after the round-trip time plus checkTimeoutMargin, and then with
	// exponential backoff. On a new socket the round-trip time counts as zero.
	checkTimeoutMargin = 25 * time.Millisecond
	maxCheckTimeout    = 200 * time.Millisecond
	// switchCheckTimeout starts the backoff instead if a connected transport moves, which waits only for that check.
	switchCheckTimeout = 10 * time.Millisecond
	// rebindTimeout is how long a socket may stay silent before it is replaced. It exceeds
	// consentInterval by several retransmissions.
	rebindTimeout = 2 * time.Second
	// redialInterval is the time from a failed dial to the next one.
	redialInterval = 50 * time.Millisecond
	// replacedSocketLifetime is how long the replaced sockets are read after the server has answered the new
	// one. If an old address works after all, it receives what the server sent before that.
	replacedSocketLifetime = 3 * time.Second
	// maxReplacedSocketCount covers a server that is silent until failureTimeout.
	maxReplacedSocketCount = 7
	// readBufferBytes holds what a member of a 40-person room receives during a process stall of 2 s.
	readBufferBytes = 4 << 20
)

// path is the socket to the server and its connectivity checks. Conn.mutex guards it.
type path struct {
	// socket is nil until the first dial succeeds.
	socket net.Conn
	// closeSocket closes socket, which the end of the Conn does too.
	closeSocket context.CancelFunc
	boundAt     time.Time
	// closeReplaced has the closeSocket of each earlier socket to which the server may still send, oldest first.
	closeReplaced []context.CancelFunc
	// socketCount numbers the nomination of socket.
	socketCount uint32
	// dialAt is when a new socket is due regardless of silence, or zero.
	dialAt time.Time
	// candidateIndex is the remote candidate of socket, which isTCP tells apart from the UDP one.
	candidateIndex int
	isTCP          bool
	// isMoving lasts from MoveTo until its socket replaces the previous one.
	isMoving bool
	// isUDPFiltered tells that UDP has answered checks, but has not carried the handshake.
	isUDPFiltered bool
	// prefersTCP tells that TCP has replaced such a socket. No check can show that the filter is gone, so UDP is
	// then used only while TCP is unanswered.
	prefersTCP bool
	// searchAt is the earliest time of the next search for another path.
	searchAt time.Time
	buffer   []byte

	// checker belongs to socket, so that a late response on a replaced socket does not validate it.
	checker      *transport.Checker
	checkAt      time.Time
	checkTimeout time.Duration
	// extension is idleExtension or 0, as of the last answered check.
	extension time.Duration
	// isValidated is true if a check was answered since the socket was bound.
	isValidated bool
	silence     silenceDetector
}

func newPath(config Config) path {
	return path{
		dialAt: time.Now(), searchAt: time.Now().Add(searchTimeout), buffer: make([]byte, 0, udp.MaxDatagramBytes),
		checker: transport.NewChecker(config.Local, config.Remote, 0), checkTimeout: checkTimeoutMargin,
	}
}

// Reserve implements transport.DatagramWriter.
func (p *path) Reserve() []byte { return p.buffer }

// WriteDatagram treats a write error as packet loss: the checks detect a path that stays broken.
func (p *path) WriteDatagram(datagram []byte) {
	if p.socket != nil {
		_, _ = p.socket.Write(datagram)
	}
}

func (p *path) writeRTP(now time.Time, class icetcp.Class, datagram []byte) {
	if connection, isTCP := p.socket.(*icetcp.Conn); isTCP {
		connection.QueueDatagram(now, class, datagram)
	} else {
		p.WriteDatagram(datagram)
	}
}

// computeDialTime returns when the socket must be replaced. The caller holds the mutex.
func (c *Conn) computeDialTime() time.Time {
	switch {
	case !c.path.dialAt.IsZero():
		return c.path.dialAt
	case c.receivedAt.After(c.path.boundAt):
		return c.receivedAt.Add(c.path.extension + rebindTimeout)
	default:
		return c.path.boundAt.Add(rebindTimeout)
	}
}

// dialIfDue replaces the socket after Rebind, a failed dial or silence. The caller does not hold the mutex.
func (c *Conn) dialIfDue(ctx context.Context) {
	address, isDue := c.selectCandidate()
	if !isDue || c.redialBesideTCP(ctx) {
		return
	}
	socket, err := c.dialCandidate(ctx, "udp", address)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, now := &c.path, time.Now()
	p.isValidated = false
	if err != nil {
		p.dialAt = now.Add(redialInterval)
		p.candidateIndex = (p.candidateIndex + 1) % len(c.config.Remote.Candidates)
		return
	}
	if !slices.Contains(c.config.Remote.Candidates, address) {
		_ = socket.Close() // The transport has moved during the dial.
		return
	}
	c.replaceSocket(ctx, socket)
}

func (c *Conn) dialCandidate(ctx context.Context, network string, address netip.AddrPort) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, rebindTimeout)
	defer cancel()
	socket, err := c.config.Dial(ctx, network, address.String())
	if err != nil {
		return nil, err
	}
	if network == "tcp" {
		return icetcp.NewConn(socket, &icetcp.Group{}), nil
	}
	if udpSocket, ok := socket.(interface{ SetReadBuffer(int) error }); ok {
		_ = udpSocket.SetReadBuffer(readBufferBytes) // NACKs repair what a smaller buffer loses.
	}
	return socket, nil
}

// replaceSocket makes the transport send on socket. The caller holds the mutex.
func (c *Conn) replaceSocket(ctx context.Context, socket net.Conn) {
	c.adoptSocket(socket, closeWithContext(ctx, socket))
	go c.reader.readSocket(socket, c.node)
	if !c.path.isMoving {
		c.requestEarlyKeyframes()
	}
	if c.path.isMoving = false; c.standby != nil {
		c.standby.dialAt = time.Now() // The client may have another address.
	}
}

// closeWithContext returns the function that closes socket, which the end of ctx does too.
func closeWithContext(ctx context.Context, socket net.Conn) context.CancelFunc {
	ctx, closeSocket := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return closeSocket
}

// adoptSocket is replaceSocket for a socket that has a reader.
func (c *Conn) adoptSocket(socket net.Conn, closeSocket context.CancelFunc) {
	p, now := &c.path, time.Now()
	_, p.isTCP = socket.(*icetcp.Conn)
	p.prefersTCP = p.prefersTCP || p.isTCP && p.isUDPFiltered
	p.isValidated, p.searchAt = false, now.Add(searchTimeout)
	if p.socket != nil {
		p.closeReplaced = append(p.closeReplaced, p.closeSocket)
	}
	if len(p.closeReplaced) > maxReplacedSocketCount {
		p.closeReplaced[0]()
		p.closeReplaced = p.closeReplaced[1:]
	}
	p.socketCount++
	c.session.Estimator.Reset() // The new path may have another delay and capacity.
	p.checker = transport.NewChecker(c.config.Local, c.config.Remote, p.socketCount)
	p.socket, p.closeSocket, p.boundAt, p.checkAt, p.checkTimeout = socket, closeSocket, now, now, checkTimeoutMargin
	if p.silence = (silenceDetector{}); c.state == Connected {
		p.checkTimeout = switchCheckTimeout
	}
}

// replaceBrokenSocket dials again if socket is still the current one, as when the system has closed it.
func (c *Conn) replaceBrokenSocket(socket net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.path.socket == socket {
		c.path.dialAt = c.path.boundAt.Add(redialInterval)
		c.wakeControlLoop()
	}
}

// selectCandidate returns the address to dial, if a dial is due.
func (c *Conn) selectCandidate() (address netip.AddrPort, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, candidates := &c.path, c.config.Remote.Candidates
	if len(candidates) == 0 {
		c.state = Failed
	}
	if c.state == Failed || time.Now().Before(c.computeDialTime()) {
		return netip.AddrPort{}, false
	}
	p.dialAt = time.Time{}
	return candidates[p.candidateIndex], true
}

// sendCheck sends a connectivity check and schedules its retransmission. The caller holds the mutex.
func (c *Conn) sendCheck(now time.Time) {
	p := &c.path
	request, err := p.checker.BuildRequest(now)
	if err != nil {
		c.state = Failed
		return
	}
	p.WriteDatagram(request)
	p.silence.recordCheck(now, c.session.RoundTripTime)
	p.checkAt = now.Add(p.checkTimeout)
	p.checkTimeout = min(2*p.checkTimeout, maxCheckTimeout)
}

func (c *Conn) receiveSTUN(datagram []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	p, now := &c.path, time.Now()
	roundTripTime, err := p.checker.ReceiveResponse(now, datagram)
	if err != nil {
		return
	}
	for _, closeSocket := range p.closeReplaced {
		time.AfterFunc(replacedSocketLifetime, closeSocket)
	}
	p.closeReplaced = nil
	p.silence.recordResponse()
	c.session.UsesPacketIDs = c.session.UsesPacketIDs || p.checker.ServerUsesPacketIDs()
	c.detectFilteredUDP(now, roundTripTime)
	if p.extension = 0; c.isIdle() {
		p.extension = idleExtension
	}
	p.isValidated, p.checkAt, p.checkTimeout = true, now.Add(p.extension+consentInterval-roundTripTime), roundTripTime+checkTimeoutMargin
	c.session.RoundTripTime = roundTripTime
	c.handshake.SetRoundTripTime(roundTripTime)
	c.recordActivity(now)
}
