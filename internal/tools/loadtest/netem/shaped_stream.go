package netem

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/pion/transport/v5/deadline"
	"golang.org/x/sys/unix"
)

// shapedStreamConn is a TCP socket behind a link with delay, loss or a rate limit. A close travels like data, so it does not
// cross a blocked gate. The socket's errors reach the client as io.EOF.
type shapedStreamConn struct {
	socket           *net.TCPConn
	route            path
	uplink, downlink *shaper
	// lifetime ends, which closes the socket, with the link or when the client's close has been delivered or has crossed the server's.
	lifetime context.Context
	release  context.CancelFunc
	// closed tells that the client has called Close, at closedAt.
	closed    chan struct{}
	closedAt  time.Time
	closeOnce sync.Once

	inbound, outbound           chan *segment
	readDeadline, writeDeadline *deadline.Deadline

	readMutex sync.Mutex
	readTimer *time.Timer
	// head has left inbound. It hasCrossed the route once it has arrived while that was open.
	head       *segment
	hasCrossed bool

	writeMutex sync.Mutex
}

var streamBufferPool = sync.Pool{New: func() any { return new([streamReadBytes]byte) }}

func newShapedStreamConn(link *Link, socket *net.TCPConn, route path, shapers shaperPair) *shapedStreamConn {
	c := &shapedStreamConn{
		socket: socket, route: route, uplink: shapers.uplink, downlink: shapers.downlink, closed: make(chan struct{}),
		inbound: make(chan *segment, maxQueuedSegments), outbound: make(chan *segment, maxQueuedSegments),
		readDeadline: deadline.New(), writeDeadline: deadline.New(), readTimer: time.NewTimer(0),
	}
	c.lifetime, c.release = context.WithCancel(link.lifetime)
	context.AfterFunc(c.lifetime, func() { socket.Close() })
	go c.receiveSegments()
	go c.sendSegments()
	return c
}

func (c *shapedStreamConn) receiveSegments() {
	for {
		data, err := readWithoutBuffer(c.socket)
		select {
		case c.inbound <- &segment{data, err, c.downlink.scheduleSegment(time.Now(), len(data))}:
		case <-c.closed:
		case <-c.lifetime.Done():
			return
		}
		if err != nil {
			break
		}
	}
	// Once both ends have closed, nothing is left to deliver, even across a route that stays blocked.
	select {
	case <-c.closed:
		c.release()
	case <-c.lifetime.Done():
	}
}

// readWithoutBuffer holds no buffer while it waits. Its only error is io.EOF.
func readWithoutBuffer(socket syscall.Conn) (data []byte, err error) {
	rawConn, err := socket.SyscallConn()
	if err == nil {
		err = rawConn.Read(func(descriptor uintptr) (isDone bool) {
			buffer := streamBufferPool.Get().(*[streamReadBytes]byte)
			defer streamBufferPool.Put(buffer)
			size, readErr := unix.Read(int(descriptor), buffer[:]) // does not block, so no signal interrupts it
			data = bytes.Clone(buffer[:max(size, 0)])
			return readErr != unix.EAGAIN
		})
	}
	if err != nil || len(data) == 0 {
		return nil, io.EOF
	}
	return data, nil
}

func (c *shapedStreamConn) sendSegments() {
	defer c.release()
	for next := c.takeOutbound(); waitForArrival(c.lifetime, next.arrival, c.route, c.uplink) == nil && next.err == nil; next = c.takeOutbound() {
		_, _ = c.socket.Write(next.data) // A failed write also fails the socket's reader.
	}
}

// takeOutbound returns a segment with an error after the last one with data.
func (c *shapedStreamConn) takeOutbound() *segment {
	select {
	case next := <-c.outbound:
		return next
	case <-c.lifetime.Done():
		return &segment{err: io.EOF}
	case <-c.closed:
		if len(c.outbound) > 0 {
			return <-c.outbound
		}
		return &segment{err: io.EOF, arrival: c.uplink.scheduleSegment(c.closedAt, 0)}
	}
}

func (c *shapedStreamConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if err := c.waitForHead(); err != nil {
		return 0, err
	}
	size := copy(buffer, c.head.data)
	if c.head.data = c.head.data[size:]; c.head.err != nil {
		return 0, c.head.err
	} else if len(c.head.data) == 0 {
		c.head, c.hasCrossed = nil, false
	}
	return size, nil
}

// waitForHead returns once hasCrossed is set. It probes a blocked route as a TCP sender retransmits.
func (c *shapedStreamConn) waitForHead() error {
	for !c.isClosed() {
		incoming := c.inbound
		if c.head != nil {
			if now := time.Now(); c.hasCrossed || !c.head.arrival.After(now) && c.route.isOpen() {
				c.hasCrossed = true
				return nil
			} else if !c.head.arrival.After(now) {
				c.head.arrival = now.Add(c.downlink.getRetransmissionTimeout())
			}
			incoming = nil
			c.readTimer.Reset(time.Until(c.head.arrival))
		}
		select {
		case c.head = <-incoming:
		case <-c.readTimer.C:
		case <-c.closed:
		case <-c.readDeadline.Done():
			return os.ErrDeadlineExceeded
		case <-c.lifetime.Done():
			if !c.isClosed() {
				return io.EOF
			}
		}
	}
	return net.ErrClosed
}

// Write blocks while maxQueuedSegments are in transit.
func (c *shapedStreamConn) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for writtenBytes < len(data) {
		if c.isClosed() || c.lifetime.Err() != nil {
			return writtenBytes, net.ErrClosed
		}
		part := bytes.Clone(data[writtenBytes:min(len(data), writtenBytes+streamReadBytes)])
		select {
		case c.outbound <- &segment{data: part, arrival: c.uplink.scheduleSegment(time.Now(), len(part))}:
			writtenBytes += len(part)
		case <-c.closed:
		case <-c.lifetime.Done():
		case <-c.writeDeadline.Done():
			return writtenBytes, os.ErrDeadlineExceeded
		}
	}
	return writtenBytes, nil
}

func (c *shapedStreamConn) Close() error {
	c.closeOnce.Do(func() {
		c.closedAt = time.Now()
		close(c.closed)
	})
	return nil
}

func (c *shapedStreamConn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *shapedStreamConn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

func (c *shapedStreamConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *shapedStreamConn) SetDeadline(t time.Time) error {
	c.readDeadline.Set(t)
	return c.SetWriteDeadline(t)
}

func (c *shapedStreamConn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Set(t)
	return nil
}

func (c *shapedStreamConn) SetWriteDeadline(t time.Time) error {
	c.writeDeadline.Set(t)
	return nil
}
