//go:build unix

package udp

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasUnreadDatagram reports whether the kernel holds a datagram for conn. It may be called during a read, and is
// false unless conn is a syscall.Conn or a BacklogReporter.
func HasUnreadDatagram(conn net.Conn) bool {
	if reporter, isReporter := conn.(BacklogReporter); isReporter {
		return reporter.HasUnreadDatagram()
	}
	socket, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	rawConn, err := socket.SyscallConn()
	return err == nil && callWithDescriptor(rawConn, func(descriptor int) error {
		_, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK)
		return err
	}) == nil
}
