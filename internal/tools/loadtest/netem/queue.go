package netem

import (
	"sync"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	// maxQueuedDatagrams limits the packets in transit in one direction of one socket.
	maxQueuedDatagrams = 4096
	// maxSegmentCount datagrams fit the 64 kB of one write with UDP segmentation.
	maxSegmentCount = 32
)

// datagram is a UDP payload or an ICMP error in transit.
type datagram struct {
	next    *datagram
	arrival time.Time
	err     error
	size    int
	buffer  [udp.MaxDatagramBytes]byte
}

var datagramPool = sync.Pool{New: func() any { return new(datagram) }}

func allocateDatagram() *datagram { return datagramPool.Get().(*datagram) }

// allocateRefusal returns an ICMP error.
func allocateRefusal() *datagram {
	refusal := allocateDatagram()
	refusal.size, refusal.err = 0, syscall.ECONNREFUSED
	return refusal
}

func (d *datagram) getPayload() []byte { return d.buffer[:d.size] }

// release returns d, without its successors, to the pool.
func (d *datagram) release() {
	d.next, d.err = nil, nil
	datagramPool.Put(d)
}

// delayQueue holds one direction's datagrams until they are due, in first-in, first-out order.
type delayQueue struct {
	shaper     *shaper
	head, tail *datagram
	count      int
	// headArrival is that of head, and lastArrival that of the last datagram that was pushed. Jitter does not
	// let the next one overtake it.
	headArrival, lastArrival time.Time
	// isScheduled tells that the queue's task is in the event loop.
	isScheduled bool
}

// push takes ownership of added, which the link may drop.
func (q *delayQueue) push(sentAt time.Time, added *datagram) {
	arrival, isDelivered := q.shaper.scheduleDatagram(sentAt, added.size)
	if !isDelivered || q.count == maxQueuedDatagrams {
		added.release()
		return
	}
	if arrival.After(q.lastArrival) {
		q.lastArrival = arrival
	}
	if added.arrival = q.lastArrival; q.head == nil {
		q.head, q.headArrival = added, added.arrival
	} else {
		q.tail.next = added
	}
	q.tail = added
	q.count++
}

func (q *delayQueue) isDue(now time.Time) bool {
	return q.head != nil && !q.headArrival.After(now)
}

// pop requires a datagram in q. The caller releases it.
func (q *delayQueue) pop() *datagram {
	popped := q.head
	if q.head = popped.next; q.head == nil {
		q.tail = nil
	} else {
		q.headArrival = q.head.arrival
	}
	q.count--
	return popped
}

// popSegments appends the first datagram, which must be due, and the due ones of the same size that follow it.
func (q *delayQueue) popSegments(segments []*datagram, now time.Time) []*datagram {
	first := q.pop()
	segments = append(segments, first)
	for len(segments) < maxSegmentCount && first.size > 0 && q.isDue(now) && q.head.size == first.size {
		segments = append(segments, q.pop())
	}
	return segments
}
