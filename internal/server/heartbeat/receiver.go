package heartbeat

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/url"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// resolveInterval is how long a socket is used before the host name of its receiver is resolved again.
	resolveInterval = 10 * time.Second
	dialRetryDelay  = time.Second
)

// receiver is another node to which heartbeats are sent. Its socket is connected, so the kernel
// reports the ICMP error with which a host answers once the node's process is gone.
type receiver struct {
	// socket is nil until a dial has succeeded.
	socket        atomic.Pointer[syscall.RawConn]
	reportRefusal func()
	stop          context.CancelFunc
}

// sendDatagram bypasses the write lock of net.Conn, which a descheduled sender could hold.
func (r *receiver) sendDatagram(datagram []byte) {
	if socket := r.socket.Load(); socket != nil {
		_ = (*socket).Control(func(descriptor uintptr) {
			if _, err := syscall.Write(int(descriptor), datagram); errors.Is(err, syscall.ECONNREFUSED) {
				r.reportRefusal()
			}
		})
	}
}

// maintainSocket runs until ctx ends. It keeps the previous socket during a dial and after a failed one,
// so that an outage of DNS stops no heartbeat.
func (r *receiver) maintainSocket(ctx context.Context, peerURL string) {
	closeSocket := func() {}
	defer func() { closeSocket() }()
	for {
		delay := dialRetryDelay
		if conn, rawConn, err := dialPeer(ctx, peerURL); err == nil {
			r.socket.Store(&rawConn)
			closeSocket()
			closeSocket, delay = func() { _ = conn.Close() }, resolveInterval
			go r.readErrors(conn)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// readErrors returns when conn is closed. No datagram is expected on it.
func (r *receiver) readErrors(conn net.Conn) {
	for buffer := make([]byte, 1); ; {
		_, err := conn.Read(buffer)
		var errorNumber syscall.Errno
		if errors.Is(err, syscall.ECONNREFUSED) {
			r.reportRefusal()
		} else if err != nil && !errors.As(err, &errorNumber) {
			return
		}
	}
}

func dialPeer(ctx context.Context, peerURL string) (net.Conn, syscall.RawConn, error) {
	parsed, err := url.Parse(peerURL)
	if err != nil {
		return nil, nil, err
	}
	defaultPort := "80"
	if parsed.Scheme == "https" {
		defaultPort = "443"
	}
	conn, err := new(net.Dialer).DialContext(ctx, "udp", net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort)))
	if err != nil {
		return nil, nil, err
	}
	rawConn, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, nil, errors.Join(err, conn.Close())
	}
	return conn, rawConn, nil
}
