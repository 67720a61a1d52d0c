package member

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// TCP doubles its retransmission timeout during an outage, so a Raft stream that survived a long one stays silent
// for about as long again. etcd 3.7 means to prevent that with read timeouts, but never applies them to the
// connections that it dials. These timeouts make the kernel close such connections; see journal/decisions/raft-streams.md.
const (
	// acceptedTimeout closes the writing end of a stream before its retransmission timeout has grown past a second.
	acceptedTimeout = 2 * time.Second
	// dialedTimeout is longer, because it also limits how long the receiver of a snapshot may stop reading.
	dialedTimeout = 5 * time.Second
	// keepAliveSeconds is how soon the reading end of a stream learns that the writing end is gone.
	keepAliveSeconds = 1
)

// setPeerSocketTimeouts applies those timeouts to each TCP connection of this process that was accepted on listenPort
// or dialed to one of peerPorts. It lists the descriptors because etcd has no hook for its dialer. Errors are
// ignored: any descriptor may be closed meanwhile.
func setPeerSocketTimeouts(listenPort string, peerPorts map[string]bool) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		remote, err := unix.Getpeername(descriptor)
		if err != nil {
			continue
		}
		if local, _ := unix.Getsockname(descriptor); formatPort(local) == listenPort {
			setSocketTimeout(descriptor, acceptedTimeout)
		} else if peerPorts[formatPort(remote)] {
			setSocketTimeout(descriptor, dialedTimeout)
		}
	}
}

func setSocketTimeout(descriptor int, timeout time.Duration) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveSeconds)
}

func formatPort(address unix.Sockaddr) string {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return strconv.Itoa(address.Port)
	case *unix.SockaddrInet6:
		return strconv.Itoa(address.Port)
	}
	return ""
}
