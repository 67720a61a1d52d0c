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
)

const (
	maxDatagramBytes = 2048
	// maxQueuedDatagrams limits the packets in transit in one direction of one socket.
	maxQueuedDatagrams = 4096
)

// datagramConn is a connected UDP socket. The SDK sizes and inspects the kernel's receive buffer through it.
type datagramConn interface {
	net.Conn
	syscall.Conn
	SetReadBuffer(bytes int) error
}

// gatedDatagramConn is a UDP socket that drops packets while its route is blocked. It costs one
// atomic load per filter and packet.
type gatedDatagramConn struct {
	datagramConn
	arrivals              udp.ArrivalReader
	writeRoute, readRoute path
	// remoteLink may limit the rate of what the socket receives. Its delay takes effect only in a shapedDatagramConn.
	remoteLink *Filter
}

func (c *gatedDatagramConn) Read(buffer []byte) (int, error) {
	size, _, err := c.ReadWithArrival(buffer)
	return size, err
}

// ReadWithArrival implements udp.ArrivalReader.
func (c *gatedDatagramConn) ReadWithArrival(buffer []byte) (int, time.Time, error) {
	for {
		size, arrivedAt, err := c.arrivals.ReadWithArrival(buffer)
		if isLocalError(err) {
			return size, arrivedAt, err
		}
		if !c.readRoute.isOpen() {
			continue
		}
		if delay, isDelivered := c.remoteLink.queueDatagram(size); isDelivered {
			return size, arrivedAt.Add(delay), err
		}
	}
}

func (c *gatedDatagramConn) Write(payload []byte) (int, error) {
	if !c.writeRoute.isOpen() {
		return len(payload), nil
	}
	return c.datagramConn.Write(payload)
}

// isLocalError excludes ECONNREFUSED, which is an ICMP packet and must cross the link.
func isLocalError(err error) bool {
	return err != nil && !errors.Is(err, syscall.ECONNREFUSED)
}

// datagram is a UDP payload or an ICMP error in transit.
type datagram struct {
	payload []byte
	err     error
	arrival time.Time
}

var datagramPool = sync.Pool{New: func() any { return new(datagram) }}

// delayQueue holds one direction's datagrams until they are due, in first-in, first-out order.
type delayQueue struct {
	shaper    *shaper
	datagrams chan *datagram
	closed    <-chan struct{}

	popMutex sync.Mutex
	timer    *time.Timer
	// head is the datagram for which an interrupted pop was waiting.
	head *datagram
	// lastArrival is that of the last datagram that was popped. Jitter does not let the next one overtake it.
	lastArrival time.Time
}

func newDelayQueue(shaper *shaper, closed <-chan struct{}) *delayQueue {
	return &delayQueue{
		shaper: shaper, datagrams: make(chan *datagram, maxQueuedDatagrams), closed: closed, timer: time.NewTimer(0),
	}
}

func (q *delayQueue) push(sentAt time.Time, payload []byte, err error) {
	arrival, isDelivered := q.shaper.scheduleDatagram(sentAt, len(payload))
	if !isDelivered {
		return
	}
	next := datagramPool.Get().(*datagram)
	*next = datagram{payload: append(next.payload[:0], payload...), err: err, arrival: arrival}
	select {
	case q.datagrams <- next:
	default:
		datagramPool.Put(next)
	}
}

// pop waits for the next due datagram, which the caller returns to datagramPool.
func (q *delayQueue) pop(timeout <-chan struct{}) (*datagram, error) {
	q.popMutex.Lock()
	defer q.popMutex.Unlock()
	for {
		incoming := q.datagrams
		if head := q.head; head != nil {
			delay := time.Until(head.arrival)
			if delay <= 0 {
				if head.arrival.Before(q.lastArrival) {
					head.arrival = q.lastArrival
				}
				q.head, q.lastArrival = nil, head.arrival
				return head, nil
			}
			incoming = nil
			q.timer.Reset(delay)
		}
		select {
		case q.head = <-incoming:
		case <-q.timer.C:
		case <-timeout:
			return nil, os.ErrDeadlineExceeded
		case <-q.closed:
			return nil, net.ErrClosed
		}
	}
}

// shapedDatagramConn is a UDP socket behind a link with delay, loss or a rate limit.
type shapedDatagramConn struct {
	datagramConn
	outbound, inbound *delayQueue
	readDeadline      *deadline.Deadline
	closed            chan struct{}
	closeOnce         sync.Once
}

func newShapedDatagramConn(socket datagramConn, uplink, downlink *shaper) *shapedDatagramConn {
	closed := make(chan struct{})
	c := &shapedDatagramConn{
		datagramConn: socket, readDeadline: deadline.New(), closed: closed,
		outbound: newDelayQueue(uplink, closed), inbound: newDelayQueue(downlink, closed),
	}
	go c.sendDatagrams()
	go c.receiveDatagrams()
	return c
}

func (c *shapedDatagramConn) sendDatagrams() {
	for {
		next, err := c.outbound.pop(nil)
		if err != nil {
			return
		}
		_, _ = c.datagramConn.Write(next.payload) // to the sender, a failure in transit is a lost packet
		datagramPool.Put(next)
	}
}

// receiveDatagrams schedules by the kernel's arrival times, so a stall of this process does not overflow the link's buffer.
func (c *shapedDatagramConn) receiveDatagrams() {
	defer c.Close()
	buffer, arrivals := make([]byte, maxDatagramBytes), udp.NewArrivalReader(c.datagramConn)
	for {
		size, arrivedAt, err := arrivals.ReadWithArrival(buffer)
		if isLocalError(err) {
			return
		}
		c.inbound.push(arrivedAt, buffer[:size], err)
	}
}

func (c *shapedDatagramConn) Read(buffer []byte) (int, error) {
	size, _, err := c.ReadWithArrival(buffer)
	return size, err
}

// ReadWithArrival implements udp.ArrivalReader.
func (c *shapedDatagramConn) ReadWithArrival(buffer []byte) (int, time.Time, error) {
	next, err := c.inbound.pop(c.readDeadline.Done())
	if err != nil {
		return 0, time.Time{}, err
	}
	defer datagramPool.Put(next)
	return copy(buffer, next.payload), next.arrival, next.err
}

func (c *shapedDatagramConn) Write(payload []byte) (int, error) {
	select {
	case <-c.closed:
		return 0, net.ErrClosed
	default:
		c.outbound.push(time.Now(), payload, nil)
		return len(payload), nil
	}
}

func (c *shapedDatagramConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.datagramConn.Close()
}

func (c *shapedDatagramConn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

func (c *shapedDatagramConn) SetReadDeadline(t time.Time) error {
	c.readDeadline.Set(t)
	return nil
}

// SetWriteDeadline has no effect, because Write never blocks.
func (c *shapedDatagramConn) SetWriteDeadline(time.Time) error { return nil }
