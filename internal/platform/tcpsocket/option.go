//go:build linux || darwin

package tcpsocket

import (
	"errors"

	"golang.org/x/sys/unix"
)

func setUnsentLimit(descriptor, byteCount int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

// isWritable is also true after an error, which the next write reports.
func isWritable(descriptor uintptr) bool {
	descriptors := [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
	readyCount, err := unix.Poll(descriptors[:], 0)
	return err != nil || readyCount > 0
}

func isAtEnd(descriptor int) bool {
	size, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err == nil && size == 0 || errors.Is(err, unix.ECONNRESET)
}
