// Package icetcp carries a transport's datagrams over TCP, for networks that block UDP (RFC 6544).
package icetcp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// lengthBytes precede each datagram (RFC 4571).
const lengthBytes = 2

// Conn makes a TCP connection behave like a connected UDP socket: Read and Write transfer one datagram,
// and Write never blocks.
type Conn struct {
	net.Conn
	// AllowMedia, if set, is called directly before an Audio or Video datagram is written, and can drop it.
	AllowMedia func(queuedAt time.Time) bool

	socket          socketReader
	reader          *bufio.Reader
	earliestArrival time.Time
	length          [lengthBytes]byte

	group     *Group
	createdAt time.Time
	// rawConn is nil unless the stream is a socket.
	rawConn syscall.RawConn

	mutex       sync.Mutex
	queues      [classCount]queue
	queuedBytes int
	drain       drainMeter
	// frames is the buffer of the current write.
	frames              []byte
	isWriting, isClosed bool
}

// NewConn takes over stream.
func NewConn(stream net.Conn, group *Group) *Conn {
	c := &Conn{Conn: stream, socket: socketReader{socket: stream}, group: group, createdAt: time.Now()}
	c.limitUnsentBytes()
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

// Close discards the queued datagrams.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.isClosed, c.queues = true, [classCount]queue{}
	c.updateGroup()
	c.mutex.Unlock()
	return c.Conn.Close()
}
