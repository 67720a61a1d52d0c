package transport

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// maxQueuedDatagrams holds several flights. Further datagrams are dropped, and the peer retransmits them.
const maxQueuedDatagrams = 16

// handshakeConn is the net.PacketConn on which pion/dtls runs a handshake.
//
// pion/dtls does not call ReadFrom again until it has processed a datagram and written its response.
// The computation is therefore bounded by holding a limiter slot from one ReadFrom to the next.
type handshakeConn struct {
	flight  *flight
	limiter HandshakeLimiter
	inbound chan []byte
	closed  chan struct{}

	mutex               sync.Mutex
	holdsSlot, isClosed bool
}

func newHandshakeConn(flight *flight, limiter HandshakeLimiter) *handshakeConn {
	if limiter == nil {
		limiter = NewHandshakeLimiter(1)
	}
	return &handshakeConn{flight: flight, limiter: limiter, inbound: make(chan []byte, maxQueuedDatagrams), closed: make(chan struct{})}
}

func (c *handshakeConn) enqueueDatagram(datagram []byte) {
	select {
	case c.inbound <- bytes.Clone(datagram):
	default:
	}
}

func (c *handshakeConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	c.releaseSlot()
	select {
	case datagram := <-c.inbound:
		if c.acquireSlot() {
			c.flight.endFlight()
			return copy(buffer, datagram), &net.UDPAddr{}, nil
		}
	case <-c.closed:
	}
	return 0, nil, net.ErrClosed
}

func (c *handshakeConn) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	c.flight.sendDatagram(datagram)
	return len(datagram), nil
}

// Close releases the slot and the queued datagrams. Later writes are discarded.
func (c *handshakeConn) Close() error {
	c.flight.stopTimer()
	c.mutex.Lock()
	if !c.isClosed {
		c.isClosed = true
		close(c.closed)
	}
	c.mutex.Unlock()
	c.releaseSlot()
	for {
		select {
		case <-c.inbound:
		default:
			return nil
		}
	}
}

func (c *handshakeConn) LocalAddr() net.Addr { return &net.UDPAddr{} }

// SetDeadline closes c, because pion/dtls sets deadlines only to abort the handshake.
func (c *handshakeConn) SetDeadline(time.Time) error { return c.Close() }

func (c *handshakeConn) SetReadDeadline(deadline time.Time) error { return c.SetDeadline(deadline) }

func (c *handshakeConn) SetWriteDeadline(deadline time.Time) error { return c.SetDeadline(deadline) }

// acquireSlot waits for a slot. It returns false, without one, if c is closed.
func (c *handshakeConn) acquireSlot() bool {
	select {
	case c.limiter <- struct{}{}:
	case <-c.closed:
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		<-c.limiter
		return false
	}
	c.holdsSlot = true
	return true
}

func (c *handshakeConn) releaseSlot() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.holdsSlot {
		c.holdsSlot = false
		<-c.limiter
	}
}
