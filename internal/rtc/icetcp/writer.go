package icetcp

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/tcpsocket"
)

const (
	// maxUnsentBytes and minWriteBytes leave about two segments in the kernel, where nothing can overtake or expire.
	maxUnsentBytes = 1500
	minWriteBytes  = 1000
	// maxGroupBytes bounds the queues of a Group. Above it, only queues below maxIdleBytes accept datagrams.
	maxGroupBytes = 64 << 20
)

// Group is the state that the connections of one process share. It is safe for concurrent use.
type Group struct {
	// DropCount is the number of datagrams that exceeded a queue's size or age.
	DropCount atomic.Uint64

	queuedBytes atomic.Int64
}

// Write queues a Control datagram.
func (c *Conn) Write(datagram []byte) (int, error) {
	c.QueueDatagram(time.Now(), Control, datagram)
	return len(datagram), nil
}

// QueueDatagram queues a copy of datagram, or drops it if the queue is full. It is safe for concurrent use.
func (c *Conn) QueueDatagram(now time.Time, class Class, datagram []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return
	}
	defer c.updateGroup()
	c.dropExpired(now)
	if byteCount := c.queues[class].records.Len(); byteCount >= classLimits[class].maxBytes ||
		byteCount >= maxIdleBytes && c.group.queuedBytes.Load() >= maxGroupBytes {
		c.group.DropCount.Add(1)
		return
	}
	c.queues[class].addDatagram(now.Sub(c.createdAt), datagram)
	if !c.isWriting {
		c.isWriting = true
		c.drain.restart(now)
		go c.writeQueues()
	}
}

// writeQueues chooses the next datagrams only when the socket can take them. It closes the connection after an
// error, which ends Read.
func (c *Conn) writeQueues() {
	for {
		if c.rawConn != nil {
			tcpsocket.WaitUntilWritable(c.rawConn)
		}
		frames := c.takeFrames(time.Now())
		if len(frames) == 0 {
			return
		}
		if _, err := c.Conn.Write(frames); err != nil {
			_ = c.Close()
			return
		}
	}
}

func (c *Conn) limitUnsentBytes() {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		tcpsocket.LimitUnsentBytes(c.Conn, maxUnsentBytes)
		c.rawConn, _ = socket.SyscallConn() // The first write repeats an error.
	}
}

func (c *Conn) takeFrames(now time.Time) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer c.updateGroup()
	c.dropExpired(now)
	c.frames = c.frames[:0]
	for class := range classCount {
		for q := &c.queues[class]; !q.isEmpty() && len(c.frames) < minWriteBytes; {
			isAllowed := class == Control || c.AllowMedia == nil || c.AllowMedia(c.createdAt.Add(q.getOldestTime()))
			if frame := q.removeOldest(); isAllowed {
				c.frames = append(c.frames, frame...)
			}
		}
	}
	c.drain.addWrite(now, len(c.frames))
	c.isWriting = len(c.frames) > 0
	return c.frames
}

// The callers of dropExpired and updateGroup hold the mutex.

func (c *Conn) dropExpired(now time.Time) {
	for class, limit := range classLimits {
		for q := &c.queues[class]; !q.isEmpty() && now.Sub(c.createdAt)-q.getOldestTime() > limit.maxAge; {
			q.removeOldest()
			c.group.DropCount.Add(1)
		}
	}
}

func (c *Conn) updateGroup() {
	queuedBytes := 0
	for class := range classCount {
		queuedBytes += c.queues[class].records.Len()
	}
	c.group.queuedBytes.Add(int64(queuedBytes - c.queuedBytes))
	c.queuedBytes = queuedBytes
}
