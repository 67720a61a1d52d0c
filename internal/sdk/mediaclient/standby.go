package mediaclient

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/transport"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// standbyCheckInterval is just below two consent intervals, so that a standby's check shares a wakeup with the server's.
const standbyCheckInterval = 2*consentInterval - 100*time.Millisecond

// Node is a server that can continue a transport.
type Node struct {
	// Name is returned by GetSourceName. URL is only passed to the callbacks.
	Name, URL  string
	Candidates []netip.AddrPort
}

// standbyPath is a socket to the standby, with the same protocol as the transport's. That node learns the client's address from its checks. Conn.mutex guards it.
type standbyPath struct {
	node Node
	// socket is nil until a dial succeeds, and after the path has been promoted. dialAt is when it is replaced.
	socket      net.Conn
	closeSocket context.CancelFunc
	dialAt      time.Time
	// candidateIndex is that of socket, and nextIndex that of the next dial.
	candidateIndex, nextIndex int

	checker       *transport.Checker
	checkAt       time.Time
	checkTimeout  time.Duration
	roundTripTime time.Duration
	// isAnswered lasts from a response until a check has had none for rebindTimeout.
	isAnswered bool
}

// standbyStatus is what the control goroutine reports of a standbyPath.
type standbyStatus struct {
	path       *standbyPath
	isAnswered bool
}

// SetStandby keeps a path to node instead of any earlier one, or none if it has no candidates. The transport moves there
// as soon as that node sends an authentic SRTCP packet.
func (c *Conn) SetStandby(node Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby != nil && c.standby.socket != nil {
		c.standby.closeSocket()
	}
	if c.standby = nil; len(node.Candidates) > 0 {
		c.standby = &standbyPath{node: node, dialAt: time.Now()}
		c.wakeControlLoop()
	}
}

// MoveToNode is MoveTo, but it uses the path of SetStandby, and does nothing if the transport has moved to node by itself.
func (c *Conn) MoveToNode(node Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch s := c.standby; {
	case c.node.URL == node.URL:
	case s != nil && s.socket != nil && s.node.URL == node.URL:
		c.promoteStandby()
	default:
		c.node = &node
		c.dialNextNode(node.Candidates)
	}
}

// GetSourceName returns the name of the node that has sent the current packet. It may be called only in OnPacket.
func (c *Conn) GetSourceName() string { return c.reader.source.Name }

// IsFirstAfterMove reports whether the current packet is its stream's first since a node has taken the transport over. It may
// be called only in OnPacket.
func (c *Conn) IsFirstAfterMove() bool { return c.reader.followsAdvance }

// dialStandby replaces the socket of s. The caller does not hold the mutex.
func (c *Conn) dialStandby(ctx context.Context, s *standbyPath, network string, candidateIndex int) {
	socket, err := c.dialCandidate(ctx, network, s.node.Candidates[candidateIndex])
	if err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby != s {
		_ = socket.Close()
		return
	}
	if s.socket != nil {
		s.closeSocket()
	}
	now := time.Now()
	s.socket, s.closeSocket, s.candidateIndex = socket, closeWithContext(ctx, socket), candidateIndex
	s.checker = transport.NewChecker(c.config.Local, c.config.Remote, c.path.socketCount+1)
	s.checkAt, s.checkTimeout, s.dialAt = now, checkTimeoutMargin, now.Add(rebindTimeout)
	go c.readStandbySocket(s, socket)
	c.wakeControlLoop()
}

// checkStandbyIfDue dials and checks, and returns the time until it must run again. The caller holds the mutex.
func (c *Conn) checkStandbyIfDue(ctx context.Context, now time.Time) (timeout time.Duration) {
	s := c.standby
	if s == nil {
		return consentInterval + idleExtension
	}
	if !now.Before(s.dialAt) {
		network := "udp"
		if c.path.isTCP {
			network = "tcp"
		}
		go c.dialStandby(ctx, s, network, s.nextIndex)
		s.dialAt, s.nextIndex = now.Add(rebindTimeout), (s.nextIndex+1)%len(s.node.Candidates)
	}
	if s.socket == nil {
		return s.dialAt.Sub(now)
	}
	if !now.Before(s.checkAt) {
		if request, err := s.checker.BuildRequest(now); err == nil {
			_, _ = s.socket.Write(request)
		}
		s.checkAt, s.checkTimeout = now.Add(s.checkTimeout), min(2*s.checkTimeout, consentInterval)
		if !s.checkAt.Before(s.dialAt) {
			s.isAnswered = false
		}
	}
	if s.isAnswered && s.checkAt.Sub(now) > consentInterval {
		return consentInterval + idleExtension
	}
	return min(s.checkAt.Sub(now), s.dialAt.Sub(now))
}

// readStandbySocket reads socket until it is closed, and then continues as readSocket if it has been promoted.
func (c *Conn) readStandbySocket(s *standbyPath, socket net.Conn) {
	buffer, arrivals := make([]byte, udp.MaxDatagramBytes), udp.NewArrivalReader(socket)
	var deferred [][]byte
	for {
		byteCount, arrivedAt, err := arrivals.ReadWithArrival(buffer)
		if err != nil && !isICMPError(err) {
			c.replaceBrokenSocket(socket)
			return
		}
		if err != nil {
			continue
		}
		datagram := buffer[:byteCount]
		isHandled, isPromoted := c.receiveStandbyDatagram(s, socket, datagram)
		if !isHandled && len(deferred) < maxDeferredDatagrams {
			deferred = append(deferred, bytes.Clone(datagram))
		}
		if isPromoted {
			for _, early := range deferred {
				c.reader.handleDatagram(&s.node, early, arrivedAt)
			}
			c.reader.readSocket(socket, &s.node)
			return
		}
	}
}

// receiveStandbyDatagram handles responses and SRTCP. RTP must wait for the promotion, which prepares the streams for it.
func (c *Conn) receiveStandbyDatagram(s *standbyPath, socket net.Conn, datagram []byte) (isHandled, isPromoted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby != s || s.socket != socket {
		return false, c.path.socket == socket
	}
	now := time.Now()
	switch transport.Classify(datagram) {
	case transport.STUN:
		if roundTripTime, err := s.checker.ReceiveResponse(now, datagram); err == nil {
			if !s.isAnswered {
				c.wakeControlLoop()
			}
			s.isAnswered, s.roundTripTime, s.checkTimeout = true, roundTripTime, roundTripTime+checkTimeoutMargin
			s.checkAt, s.nextIndex = now.Add(standbyCheckInterval-roundTripTime), s.candidateIndex
			s.dialAt = s.checkAt.Add(idleExtension + rebindTimeout)
		}
	case transport.SRTCP:
		c.handleRTCP(now, datagram, c.promoteStandby)
	default:
		return false, false
	}
	return true, c.path.socket == socket
}

// promoteStandby makes the standby's socket the transport's. The caller holds the mutex.
func (c *Conn) promoteStandby() {
	s, p, now := c.standby, &c.path, time.Now()
	c.standby, c.node = nil, &s.node
	c.config.Remote.Candidates, p.candidateIndex, p.dialAt = s.node.Candidates, s.candidateIndex, time.Time{}
	c.keepPathMeasurements(now, func() { c.adoptSocket(s.socket, s.closeSocket) })
	for _, inbound := range c.receivers {
		if inbound.RepeatRequests(now); inbound.IsRepairing() {
			c.feedbackAt = now
		}
	}
	if s.isAnswered {
		c.session.RoundTripTime = s.roundTripTime
	}
	c.wakeControlLoop()
}

// reportStandby calls the callbacks for what has changed since reported.
func (c *Conn) reportStandby(effects, reported controlEffects) {
	if effects.node != reported.node && reported.node != nil && c.config.OnMove != nil {
		c.config.OnMove(effects.node.URL)
	}
	if status := effects.standby; status != reported.standby && status.path != nil && c.config.OnStandbyChange != nil {
		c.config.OnStandbyChange(status.path.node.URL, status.isAnswered)
	}
}
