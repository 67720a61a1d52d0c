package netem

import (
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// datagramConn is a connected UDP socket. The SDK sizes and inspects the kernel's receive buffer through it.
type datagramConn interface {
	net.Conn
	syscall.Conn
	SetReadBuffer(bytes int) error
}

// gatedDatagramConn is a UDP socket on a perfect link. It drops packets while its route is blocked, and costs one
// atomic load per filter and packet.
type gatedDatagramConn struct {
	datagramConn
	arrivals udp.ArrivalReader
	datagramRoute
}

// datagramRoute is the filters between a UDP socket and its destination.
type datagramRoute struct {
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
