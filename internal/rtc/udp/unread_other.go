//go:build !unix

package udp

import "net"

// HasUnreadDatagram is always false on this system.
func HasUnreadDatagram(net.Conn) bool { return false }
