// Package udp sends and receives datagrams in batches, without allocating per datagram. On Linux it
// uses recvmmsg, sendmmsg and generic segmentation offload (GSO). Other systems get a plain socket loop.
package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// MaxDatagramBytes is the size of the largest datagram. A longer one is received truncated.
const MaxDatagramBytes = 1500

// socketBufferBytes is the requested size of each kernel buffer. Linux caps it at net.core.rmem_max
// and net.core.wmem_max, and macOS refuses much larger values.
const socketBufferBytes = 4 << 20

// Datagram is one received datagram. An IPv4 Source is never in IPv4-mapped form.
type Datagram struct {
	Source netip.AddrPort
	Data   []byte
}

type reader interface {
	readBatch() ([]Datagram, error)
}

// A writer sends messages in order and skips those that fail. One socket's writers may run concurrently.
type writer interface {
	writeMessages(messages []message) (failedDatagramCount int)
}

// Socket is an unconnected UDP socket. Only ReadBatch is limited to one goroutine.
type Socket struct {
	conn         *net.UDPConn
	reader       reader
	maxBatchSize int
	newWriter    func() writer
}

// Listen binds a socket that uses the system's batched I/O, if it has any.
func Listen(address netip.AddrPort) (*Socket, error) {
	socket, err := ListenPlain(address)
	if err != nil {
		return nil, err
	}
	if err := socket.enableBatching(); err != nil {
		return nil, errors.Join(fmt.Errorf("enable batched I/O on %s: %w", address, err), socket.Close())
	}
	return socket, nil
}

// ListenPlain binds a socket that makes one system call per datagram.
func ListenPlain(address netip.AddrPort) (*Socket, error) {
	network := "udp"
	if address.Addr().Is4() {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &Socket{conn: conn, reader: &plainReader{conn: conn}, maxBatchSize: 1, newWriter: func() writer { return plainWriter{conn} }}, nil
}

// LocalAddress returns the bound address.
func (s *Socket) LocalAddress() netip.AddrPort {
	return unmapAddress(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

// ReadBatch waits for at least one datagram. The result is valid until the next call.
func (s *Socket) ReadBatch() ([]Datagram, error) { return s.reader.readBatch() }

// IsFullBatch reports whether more datagrams may be waiting behind a result of ReadBatch.
func (s *Socket) IsFullBatch(datagrams []Datagram) bool { return len(datagrams) == s.maxBatchSize }

// SetReadDeadline makes current and future ReadBatch calls fail with os.ErrDeadlineExceeded from deadline on.
func (s *Socket) SetReadDeadline(deadline time.Time) error { return s.conn.SetReadDeadline(deadline) }

// WriteTo sends one datagram immediately.
func (s *Socket) WriteTo(datagram []byte, address netip.AddrPort) error {
	_, err := s.conn.WriteToUDPAddrPort(datagram, address)
	return err
}

// Close makes current and future ReadBatch calls fail with net.ErrClosed.
func (s *Socket) Close() error { return s.conn.Close() }

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
