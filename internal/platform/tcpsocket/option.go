//go:build linux || darwin

package tcpsocket

import "golang.org/x/sys/unix"

func setUnsentLimit(descriptor, byteCount int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}

// isWritable is also true after an error, which the next write reports.
func isWritable(descriptor uintptr) bool {
	descriptors := [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}
	readyCount, err := unix.Poll(descriptors[:], 0)
	return err != nil || readyCount > 0
}
