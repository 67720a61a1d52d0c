// Package icetcp carries a transport's datagrams over TCP, for networks that block UDP (RFC 6544).
package icetcp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// lengthBytes precede each datagram (RFC 4571).
	lengthBytes = 2
	// maxQueuedBytes holds a keyframe of every camera in a large room.
	maxQueuedBytes = 512 << 10
)

// Conn makes a TCP connection behave like a connected UDP socket: Read and Write transfer one datagram,
// and Write never blocks.
type Conn struct {
	net.Conn
	socket          socketReader
	reader          *bufio.Reader
	earliestArrival time.Time
	length          [lengthBytes]byte

	mutex sync.Mutex
	// queued is what the next write sends, and spare is the buffer of the previous one.
	queued, spare []byte
	isWriting     bool
}

// NewConn takes over stream.
func NewConn(stream net.Conn) *Conn {
	c := &Conn{Conn: stream, socket: socketReader{socket: stream}}
	c.reader = bufio.NewReader(&c.socket)
	return c
}

// GetEarliestArrival returns a time at which the datagram of the last Read had not yet reached this host.
func (c *Conn) GetEarliestArrival() time.Time { return c.earliestArrival }

// Read returns the next datagram. After an error the connection is unusable.
func (c *Conn) Read(buffer []byte) (int, error) {
	if _, err := io.ReadFull(c.reader, c.length[:]); err != nil {
		return 0, err
	}
	c.earliestArrival = c.socket.emptyAt
	byteCount := int(binary.BigEndian.Uint16(c.length[:]))
	if byteCount > len(buffer) {
		return 0, fmt.Errorf("datagram has %d bytes, the limit is %d", byteCount, len(buffer))
	}
	return io.ReadFull(c.reader, buffer[:byteCount])
}

// Write queues datagram, or drops it if the queue is full. It is safe for concurrent use.
func (c *Conn) Write(datagram []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queued) < maxQueuedBytes {
		c.queued = append(binary.BigEndian.AppendUint16(c.queued, uint16(len(datagram))), datagram...)
	}
	if !c.isWriting {
		c.isWriting = true
		go c.writeQueue()
	}
	return len(datagram), nil
}

// writeQueue closes the connection after an error, which ends Read.
func (c *Conn) writeQueue() {
	for data := c.takeQueue(); len(data) > 0; data = c.takeQueue() {
		if _, err := c.Conn.Write(data); err != nil {
			_ = c.Close()
			return
		}
	}
}

func (c *Conn) takeQueue() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued, c.spare, c.isWriting = c.spare[:0], c.queued, len(c.queued) > 0
	return c.spare
}
