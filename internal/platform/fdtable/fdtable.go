//go:build unix

// Package fdtable sizes the process's descriptor table at startup. Linux doubles the table on demand, and
// every accept and socket call of a multithreaded process then waits for an RCU grace period, about 20 ms.
package fdtable

import "golang.org/x/sys/unix"

// reservedCount covers a full node, and takes 130 KiB of kernel memory.
const reservedCount = 1 << 14

// Reserve grows the table to reservedCount descriptors, or to the process's limit. After a failure the table
// grows on demand.
func Reserve() {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedCount))-1); err == nil {
		_ = unix.Close(descriptor)
	}
}
