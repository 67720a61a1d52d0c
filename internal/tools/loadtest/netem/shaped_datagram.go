package netem

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/pion/transport/v5/deadline"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/eventloop"
)

const (
	// maxPollInterval keeps the datagrams between two reads within the kernel's default buffer, at up to 50 Mbit/s.
	maxPollInterval = 16 * time.Millisecond
	// pollMargin leaves a tick each for the read and for the delivery.
	pollMargin = 2 * eventloop.TickInterval
)

// shapedDatagramConn is a UDP socket behind a link with delay, loss or a rate limit. It has no goroutine: its tasks run on the
// link's event loop.
//
// Nothing waits for the kernel's socket. A datagram is not due until the link's delay has passed, so the socket is polled at
// about that interval, and the kernel's timestamps give the exact arrival times. A stall of this process therefore does not
// overflow the link's buffer either.
type shapedDatagramConn struct {
	datagramRoute
	loop                  *eventloop.Loop
	localAddr, remoteAddr net.Addr
	pollInterval          time.Duration
	readDeadline          *deadline.Deadline
	// readable wakes a Read when a datagram is due.
	readable, closed chan struct{}

	mutex             sync.Mutex
	socket            rawSocket
	isClosed          bool
	outbound, inbound delayQueue
	polledAt          time.Time
	// handle is set by PushDatagrams.
	handle func(datagram []byte, arrivedAt time.Time)
}

// The tasks of a shapedDatagramConn. Each is in the event loop at most once.
type (
	pollTask    shapedDatagramConn
	deliverTask shapedDatagramConn
	sendTask    shapedDatagramConn
)

// newShapedDatagramConn closes conn, and continues with a duplicate of its descriptor.
func newShapedDatagramConn(link *Link, conn datagramConn, route datagramRoute, shapers shaperPair) (*shapedDatagramConn, error) {
	defer conn.Close()
	socket, err := duplicateSocket(conn)
	if err != nil {
		return nil, err
	}
	c := &shapedDatagramConn{
		datagramRoute: route, loop: link.loop, localAddr: conn.LocalAddr(), remoteAddr: conn.RemoteAddr(), socket: socket,
		readDeadline: deadline.New(), readable: make(chan struct{}, 1), closed: make(chan struct{}),
		outbound: delayQueue{shaper: shapers.uplink}, inbound: delayQueue{shaper: shapers.downlink}, polledAt: time.Now(),
	}
	// The sockets behind a rate limit share its queue, so they must enter it in the order of their arrival.
	if link.profile.DownKbps == 0 && !link.profile.IsRateVariable {
		c.pollInterval = min(shapers.downlink.delay-pollMargin, maxPollInterval)
	}
	c.loop.Schedule((*pollTask)(c), c.polledAt)
	return c, nil
}

// Run moves the kernel's datagrams to the inbound queue.
func (t *pollTask) Run() {
	c := (*shapedDatagramConn)(t)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	now := time.Now()
	c.socket.receiveAll(func(received *datagram, timestamp time.Time) {
		// The limits keep the result sensible after a step of the wall clock.
		c.admitDatagram(received, now.Add(-min(max(now.Sub(timestamp), 0), now.Sub(c.polledAt))))
	})
	c.polledAt = now
	c.scheduleQueue(&c.inbound, (*deliverTask)(c))
	if c.remoteLink.kbps.Load() == 0 {
		now = now.Add(c.pollInterval)
	}
	c.loop.Schedule(t, now)
}

// admitDatagram requires the mutex, and takes ownership of received.
func (c *shapedDatagramConn) admitDatagram(received *datagram, arrivedAt time.Time) {
	if c.readRoute.wasOpenAt(arrivedAt) {
		if delay, isDelivered := c.remoteLink.queueDatagram(received.size); isDelivered {
			c.inbound.push(arrivedAt.Add(delay), received)
			return
		}
	}
	received.release()
}

// scheduleQueue requires the mutex.
func (c *shapedDatagramConn) scheduleQueue(queue *delayQueue, task eventloop.Task) {
	if queue.head != nil && !queue.isScheduled {
		queue.isScheduled = true
		c.loop.Schedule(task, queue.headArrival)
	}
}

// Run passes the due datagrams to the handler, or else wakes Read.
func (t *deliverTask) Run() {
	c, now := (*shapedDatagramConn)(t), time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.handle != nil && !c.isClosed && c.inbound.isDue(now) {
		due := c.inbound.pop()
		if due.err == nil {
			c.mutex.Unlock()
			c.handle(due.getPayload(), due.arrival)
			c.mutex.Lock()
		}
		due.release()
	}
	if c.inbound.isScheduled = false; !c.inbound.isDue(now) {
		c.scheduleQueue(&c.inbound, t)
		return
	}
	select {
	case c.readable <- struct{}{}:
	default:
	}
}

// Run writes the due datagrams to the kernel.
func (t *sendTask) Run() {
	c, now := (*shapedDatagramConn)(t), time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isClosed && c.outbound.isDue(now) {
		var buffer [maxSegmentCount]*datagram
		segments := c.outbound.popSegments(buffer[:0], now)
		// To the sender, a failure in transit is a lost packet. A write also reports the ICMP error of an earlier one.
		if c.writeRoute.isOpen() && errors.Is(c.socket.send(segments), syscall.ECONNREFUSED) {
			c.admitDatagram(allocateRefusal(), now)
		}
		for _, sent := range segments {
			sent.release()
		}
	}
	if c.outbound.isScheduled = false; !c.isClosed {
		c.scheduleQueue(&c.outbound, t)
	}
}

func (c *shapedDatagramConn) Read(buffer []byte) (int, error) {
	size, _, err := c.ReadWithArrival(buffer)
	return size, err
}

// ReadWithArrival implements udp.ArrivalReader.
func (c *shapedDatagramConn) ReadWithArrival(buffer []byte) (int, time.Time, error) {
	for {
		if due := c.popDueDatagram(); due != nil {
			defer due.release()
			return copy(buffer, due.getPayload()), due.arrival, due.err
		}
		select {
		case <-c.readable:
		case <-c.readDeadline.Done():
			return 0, time.Time{}, os.ErrDeadlineExceeded
		case <-c.closed:
			return 0, time.Time{}, net.ErrClosed
		}
	}
}

// popDueDatagram returns nil if no datagram is due. readable is then signaled when one is.
func (c *shapedDatagramConn) popDueDatagram() *datagram {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed && c.inbound.isDue(time.Now()) {
		return c.inbound.pop()
	}
	c.scheduleQueue(&c.inbound, (*deliverTask)(c))
	return nil
}

// HasUnreadDatagram implements udp.BacklogReporter. A datagram in transit does not count.
func (c *shapedDatagramConn) HasUnreadDatagram() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	isPollOverdue := now.Sub(c.polledAt) > max(c.inbound.shaper.delay, pollMargin)
	return !c.isClosed && (c.inbound.isDue(now) || isPollOverdue && c.socket.hasDatagram())
}

func (c *shapedDatagramConn) Write(payload []byte) (int, error) {
	if len(payload) > udp.MaxDatagramBytes {
		return 0, syscall.EMSGSIZE
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	added := allocateDatagram()
	added.size = copy(added.buffer[:], payload)
	c.outbound.push(time.Now(), added)
	c.scheduleQueue(&c.outbound, (*sendTask)(c))
	return len(payload), nil
}

// Close discards the datagrams in transit.
func (c *shapedDatagramConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	close(c.closed)
	return c.socket.close()
}

// SetReadBuffer sizes the kernel's buffer, which holds what arrives during a stall of the process.
func (c *shapedDatagramConn) SetReadBuffer(bytes int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	return c.socket.setReadBuffer(bytes)
}

func (c *shapedDatagramConn) LocalAddr() net.Addr { return c.localAddr }

func (c *shapedDatagramConn) RemoteAddr() net.Addr { return c.remoteAddr }

func (c *shapedDatagramConn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

func (c *shapedDatagramConn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Set(t)
	return nil
}

// SetWriteDeadline has no effect, because Write never blocks.
func (c *shapedDatagramConn) SetWriteDeadline(time.Time) error { return nil }

// pushingDatagramConn is the socket of a link with Profile.PushesDatagrams.
type pushingDatagramConn struct{ *shapedDatagramConn }

// PushDatagrams implements udp.Pusher. handle runs on the event loop, and gets no ICMP errors.
func (c pushingDatagramConn) PushDatagrams(handle func(datagram []byte, arrivedAt time.Time)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handle = handle
	c.scheduleQueue(&c.inbound, (*deliverTask)(c.shapedDatagramConn))
}
