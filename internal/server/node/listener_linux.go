package node

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// maxReservedDescriptor keeps the descriptor table below 1 MiB.
const maxReservedDescriptor = 1<<16 - 1

// closeFirstOnCrash makes the kernel close listener before the clients' sockets when the process dies,
// so that the first client to notice already finds the peer port refusing. Linux releases a dead
// process's files from the highest descriptor down, and 800 sockets take 35 ms; see
// journal/restore-time.md. The caller must call release before it closes listener.
func closeFirstOnCrash(listener *net.TCPListener) (release func(), err error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return nil, os.NewSyscallError("getrlimit", err)
	}
	rawConn, err := listener.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	var duplicateErr error
	err = rawConn.Control(func(descriptor uintptr) {
		duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur-1, maxReservedDescriptor)))
	})
	if err != nil {
		return nil, err
	}
	return func() { _ = unix.Close(duplicate) }, os.NewSyscallError("fcntl", duplicateErr)
}
