package forward

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/icetcp"
	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	// A TCP connection is closed unless it carries an authentic check within authenticationTimeout. Above
	// maxUnauthenticatedCount the oldest such connection is closed, so that idle ones cannot keep clients out.
	authenticationTimeout   = 5 * time.Second
	maxUnauthenticatedCount = 1024
	// tcpIdleTimeout exceeds the 25 s between Chromium's checks of a backup pair.
	tcpIdleTimeout = time.Minute
	// acceptRetryInterval follows an error such as a lack of descriptors.
	acceptRetryInterval = 100 * time.Millisecond
)

// tcpConnection is an accepted ICE-TCP connection, or the stream of a relay.
type tcpConnection struct {
	*icetcp.Conn
	// isPending is true until the connection is authenticated or closed.
	isPending atomic.Bool
	// room is set before any RTP of this node is queued.
	room atomic.Pointer[Room]
	// relayURL is the node that has opened the stream, or empty.
	relayURL string
}

func (e *Engine) newTCPConnection(stream net.Conn) *tcpConnection {
	connection := &tcpConnection{Conn: icetcp.NewConn(stream, &e.tcpGroup)}
	connection.AllowMedia = func(queuedAt time.Time) bool {
		room := connection.room.Load()
		return room == nil || room.allowSend(queuedAt, 1)
	}
	connection.isPending.Store(true)
	return connection
}

func (c *tcpConnection) WriteDatagram(datagram []byte) {
	_, _ = c.Write(datagram) // It only queues.
}

// acceptConnections returns when listener is closed.
func (e *Engine) acceptConnections(listener net.Listener) {
	var pending []*tcpConnection
	for {
		stream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			e.config.Logger.Warn("media connection not accepted", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		pending = slices.DeleteFunc(pending, func(c *tcpConnection) bool { return !c.isPending.Load() })
		if len(pending) >= maxUnauthenticatedCount {
			pending[0].closeIfPending()
		}
		connection := e.newTCPConnection(stream)
		pending = append(pending, connection)
		e.goroutines.Go(func() { e.readConnection(connection, stream.RemoteAddr().(*net.TCPAddr).AddrPort()) })
	}
}

func (c *tcpConnection) closeIfPending() {
	if c.isPending.Swap(false) {
		_ = c.Close()
	}
}

func (e *Engine) readConnection(connection *tcpConnection, client netip.AddrPort) {
	defer connection.Close()
	defer connection.isPending.Store(false)
	defer context.AfterFunc(e.ctx, func() { _ = connection.Close() })()
	defer time.AfterFunc(authenticationTimeout, connection.closeIfPending).Stop()

	source := clientAddress{udp.Route{AddrPort: client}, connection}
	defer e.relay.flows.CloseFlow(source)
	buffer := make([]byte, udp.MaxDatagramBytes)
	for connection.SetReadDeadline(time.Now().Add(tcpIdleTimeout)) == nil {
		byteCount, err := connection.Read(buffer)
		if err != nil {
			return
		}
		incoming := newDatagram(time.Now(), source, buffer[:byteCount])
		incoming.socketEmptyAt = connection.GetEarliestArrival()
		if connection.relayURL == "" {
			e.recordRead(incoming.arrivedAt)
		}
		e.receiveDatagram(incoming, (*Room).schedule)
	}
}
