package fdtable

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// maxTopDescriptor keeps the descriptor table below 1 MiB.
	maxTopDescriptor = 1<<16 - 1
	// topDescriptorCount is how many duplicates fit below the limit on open files.
	topDescriptorCount = 16
)

// DuplicateToTop returns a high descriptor of socket, which the caller must close. When the process dies, socket
// then closes before the clients' sockets: Linux releases a dead process's files from the highest descriptor down,
// and 800 sockets take 35 ms; see journal/decisions/restore-time.md.
func DuplicateToTop(socket syscall.Conn) (duplicate int, err error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, os.NewSyscallError("getrlimit", err)
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	lowest := max(int(min(limit.Cur-1, maxTopDescriptor))-topDescriptorCount, 0)
	var duplicateErr error
	err = rawConn.Control(func(descriptor uintptr) {
		duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, lowest)
		if duplicateErr != nil {
			// macOS allows fewer descriptors than its limit says.
			duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err != nil {
		return 0, err
	}
	return duplicate, os.NewSyscallError("fcntl", duplicateErr)
}
