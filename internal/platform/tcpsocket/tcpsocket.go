// Package tcpsocket has the TCP options and queries that package net lacks.
package tcpsocket

import (
	"net"
	"syscall"
)

// LimitUnsentBytes makes a write block while the kernel holds byteCount bytes that it has not transmitted. Data in
// flight does not count, so throughput is unaffected. It does nothing if conn or the system has no such option.
func LimitUnsentBytes(conn net.Conn, byteCount int) {
	controlSocket(conn, func(descriptor int) { setUnsentLimit(descriptor, byteCount) })
}

// IsClosedByPeer reports whether the next read of conn would find its end or a reset. It does not block.
func IsClosedByPeer(conn net.Conn) (isClosed bool) {
	controlSocket(conn, func(descriptor int) { isClosed = isAtEnd(descriptor) })
	return isClosed
}

// controlSocket calls control with the descriptor of conn, if it has one.
func controlSocket(conn net.Conn, control func(descriptor int)) {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		conn = wrapper.NetConn()
	}
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if rawConn, err := socket.SyscallConn(); err == nil {
			_ = rawConn.Control(func(descriptor uintptr) { control(int(descriptor)) })
		}
	}
}

// WaitUntilWritable returns when the unsent bytes are below their limit, or the socket has failed or closed.
func WaitUntilWritable(socket syscall.RawConn) { _ = socket.Write(isWritable) }
