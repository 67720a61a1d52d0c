//go:build unix

package udp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketBufferBytes is the requested size of each kernel buffer. Linux caps it at net.core.rmem_max
// and net.core.wmem_max, and macOS refuses much larger values.
const socketBufferBytes = 4 << 20

// MaxQueuedDatagrams is more than a socket's receive buffer holds. Linux doubles socketBufferBytes, and charges
// over 512 bytes for each datagram.
const MaxQueuedDatagrams = 2 * socketBufferBytes / 512

type reader interface {
	readBatch() (datagrams []Datagram, hasMore bool, err error)
}

// A writer sends messages in order and skips those that fail. One socket's writers may run concurrently.
type writer interface {
	writeMessages(messages []message) (failedDatagramCount int)
}

// Socket is an unconnected UDP socket of one IP family. Only ReadBatch is limited to one goroutine.
//
// It is not registered with the Go runtime's poller, which the kernel would wake for every datagram
// that arrives or leaves; see journal/decisions/forwarding-cost.md. The caller polls it instead.
type Socket struct {
	file      *os.File
	rawConn   syscall.RawConn
	address   netip.AddrPort
	reader    reader
	newWriter func() writer
	// next is the following socket in the ring of ShareSendBuffers, or nil.
	next *Socket
}

// Listen binds a socket that uses the system's batched I/O, if it has any. Several sockets may bind one
// nonzero port, and each source address then reaches one of them.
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
	network := "udp6"
	if address.Addr().Is4() {
		network = "udp4"
	}
	var config net.ListenConfig
	if address.Port() != 0 {
		config.Control = allowSharedPort
	}
	packetConn, err := config.ListenPacket(context.Background(), network, address.String())
	if err != nil {
		return nil, err
	}
	conn := packetConn.(*net.UDPConn)
	defer conn.Close()
	if err := errors.Join(conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)); err != nil {
		return nil, err
	}
	if address.Addr().IsUnspecified() {
		if err := enableDestinationControl(conn, address.Addr().Is4()); err != nil {
			return nil, fmt.Errorf("enable destination addresses on %s: %w", address, err)
		}
	}
	s := &Socket{address: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	if s.file, err = duplicateAsBlocking(conn); err != nil {
		return nil, fmt.Errorf("duplicate the socket on %s: %w", address, err)
	}
	s.rawConn, err = s.file.SyscallConn()
	s.reader, s.newWriter = &plainReader{rawConn: s.rawConn, routes: routeCache{}}, func() writer { return plainWriter{s} }
	return s, err
}

func allowSharedPort(_, _ string, rawConn syscall.RawConn) error {
	return callWithDescriptor(rawConn, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	})
}

// duplicateAsBlocking relies on os.NewFile not registering a blocking descriptor with the poller.
func duplicateAsBlocking(conn *net.UDPConn) (file *os.File, err error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = callWithDescriptor(rawConn, func(descriptor int) error {
		if err := unix.SetNonblock(descriptor, false); err != nil {
			return err
		}
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		file = os.NewFile(uintptr(duplicate), "udp")
		return err
	})
	return file, err
}

func callWithDescriptor(rawConn syscall.RawConn, call func(descriptor int) error) (err error) {
	if controlErr := rawConn.Control(func(descriptor uintptr) { err = call(int(descriptor)) }); controlErr != nil {
		return controlErr
	}
	return err
}

// LocalAddress returns the bound address.
func (s *Socket) LocalAddress() netip.AddrPort { return s.address }

// ReadBatch returns the datagrams that are waiting, which are valid until the next call. It does not
// block. If hasMore is false, the socket was empty afterward.
func (s *Socket) ReadBatch() (datagrams []Datagram, hasMore bool, err error) {
	return s.reader.readBatch()
}

// Close makes later calls fail.
func (s *Socket) Close() error { return s.file.Close() }
