package netem

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pion/transport/v5/deadline"
)

// gatedStreamConn is a TCP socket behind a perfect link. While its route is blocked, it holds the data
// and the close of both directions, as relayStreams does. At other times it needs no goroutine or buffer.
type gatedStreamConn struct {
	net.Conn
	route path
	// lifetime ends, which closes the socket, with the link or with release.
	lifetime context.Context
	release  context.CancelFunc
	// closed tells that the client has called Close.
	closed chan struct{}

	readMutex    sync.Mutex
	readDeadline *deadline.Deadline
	// held is a read that has not crossed the route yet.
	held *segment

	writeMutex sync.Mutex
	// backlog has the writes that have not crossed the route yet. sendBacklog runs while isSending is set.
	backlog   []byte
	isSending bool
}

func newGatedStreamConn(ctx context.Context, socket net.Conn, route path) *gatedStreamConn {
	c := &gatedStreamConn{Conn: socket, route: route, closed: make(chan struct{}), readDeadline: deadline.New()}
	c.lifetime, c.release = context.WithCancel(ctx)
	context.AfterFunc(c.lifetime, func() { socket.Close() })
	return c
}

func (c *gatedStreamConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.held == nil && !c.isClosed() {
		size, err := c.Conn.Read(buffer)
		if !c.isClosed() && (c.route.isOpen() || errors.Is(err, os.ErrDeadlineExceeded)) {
			return size, err
		}
		c.held = &segment{data: bytes.Clone(buffer[:size]), err: err}
	}
	if err := c.waitUntilReadable(); err != nil {
		return 0, err
	}
	held := c.held
	size := copy(buffer, held.data)
	if held.data = held.data[size:]; len(held.data) > 0 {
		return size, nil
	}
	c.held = nil
	return size, held.err
}

func (c *gatedStreamConn) waitUntilReadable() error {
	for !c.isClosed() && c.lifetime.Err() == nil {
		if c.route.isOpen() {
			return nil
		}
		select {
		case <-time.After(minRetransmissionTimeout):
		case <-c.closed:
		case <-c.readDeadline.Done():
			return os.ErrDeadlineExceeded
		}
	}
	return net.ErrClosed
}

func (c *gatedStreamConn) Write(data []byte) (int, error) {
	if c.isClosed() {
		return 0, net.ErrClosed
	}
	c.writeMutex.Lock()
	isHeld := c.holdIfBlocked(data)
	c.writeMutex.Unlock()
	if isHeld {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// holdIfBlocked reports whether it has left data to sendBacklog. It requires writeMutex.
func (c *gatedStreamConn) holdIfBlocked(data []byte) bool {
	if !c.isSending && !c.route.isOpen() {
		c.isSending = true
		go c.sendBacklog()
	}
	if c.isSending {
		c.backlog = append(c.backlog, data...)
	}
	return c.isSending
}

func (c *gatedStreamConn) sendBacklog() {
	for c.route.waitUntilOpen(c.lifetime, minRetransmissionTimeout) == nil {
		data := c.takeBacklog()
		if len(data) == 0 {
			return
		}
		// The data has been accepted, so no deadline applies to it. A failed write also fails the next Read.
		_ = c.SetWriteDeadline(time.Time{})
		_, _ = c.Conn.Write(data)
	}
}

// takeBacklog ends the sending, and completes a held Close, if it finds no data.
func (c *gatedStreamConn) takeBacklog() (data []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	data, c.backlog = c.backlog, nil
	if c.isSending = len(data) > 0; !c.isSending && c.isClosed() {
		c.release()
	}
	return data
}

func (c *gatedStreamConn) Close() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	close(c.closed)
	if c.holdIfBlocked(nil) {
		return c.Conn.SetReadDeadline(time.Now()) // interrupts a pending Read
	}
	defer c.release()
	return c.Conn.Close()
}

func (c *gatedStreamConn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *gatedStreamConn) SetDeadline(t time.Time) error {
	c.readDeadline.Set(t)
	return c.Conn.SetDeadline(t)
}

func (c *gatedStreamConn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Set(t)
	return c.Conn.SetReadDeadline(t)
}
