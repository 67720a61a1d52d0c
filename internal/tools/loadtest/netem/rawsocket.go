package netem

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// controlBytes holds the control message of SO_TIMESTAMP.
const controlBytes = 32

// rawSocket is the descriptor of a connected, non-blocking UDP socket with SO_TIMESTAMP. Go's network poller does not watch it,
// so an arriving datagram wakes no thread.
type rawSocket int

// duplicateSocket returns a descriptor that outlives conn.
func duplicateSocket(conn syscall.Conn) (rawSocket, error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	var callErr error
	err = rawConn.Control(func(descriptor uintptr) {
		if callErr = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1); callErr == nil {
			duplicate, callErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	return rawSocket(duplicate), errors.Join(err, callErr)
}

func (s rawSocket) hasDatagram() bool {
	_, _, err := unix.Recvfrom(int(s), make([]byte, 1), unix.MSG_PEEK)
	return err == nil
}

func (s rawSocket) setReadBuffer(bytes int) error {
	return os.NewSyscallError("setsockopt", unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_RCVBUF, bytes))
}

func (s rawSocket) close() error {
	return os.NewSyscallError("close", unix.Close(int(s)))
}
