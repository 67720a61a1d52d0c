package udp

import (
	"net"
	"time"
)

// ArrivalReader reads the datagrams of a connected socket with the times at which they reached this host. Unlike the
// time of the read, those do not include a stall of the process. It is not safe for concurrent use.
type ArrivalReader interface {
	ReadWithArrival(buffer []byte) (byteCount int, arrivedAt time.Time, err error)
}

// Pusher is a connected socket whose datagrams can be handled without a goroutine that reads them.
type Pusher interface {
	// PushDatagrams passes each datagram that has not been read to handle, one at a time, until the socket is closed.
	// The socket must not be read afterward. handle must neither block nor retain datagram.
	PushDatagrams(handle func(datagram []byte, arrivedAt time.Time))
}

// BacklogReporter is a socket that knows better than the kernel whether a datagram is waiting for its reader.
type BacklogReporter interface {
	HasUnreadDatagram() bool
}

// NewArrivalReader returns conn itself if it is an ArrivalReader, and uses the kernel's timestamps for a *net.UDPConn.
// Where neither is possible, the arrival time is the time of the read.
func NewArrivalReader(conn net.Conn) ArrivalReader {
	switch conn := conn.(type) {
	case ArrivalReader:
		return conn
	case *net.UDPConn:
		if reader, err := newTimestampReader(conn); err == nil {
			return reader
		}
	}
	return clockReader{conn}
}

type clockReader struct{ conn net.Conn }

func (r clockReader) ReadWithArrival(buffer []byte) (byteCount int, arrivedAt time.Time, err error) {
	byteCount, err = r.conn.Read(buffer)
	return byteCount, time.Now(), err
}
