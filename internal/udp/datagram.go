// Package udp sends and receives datagrams in batches. On Linux it uses recvmmsg, sendmmsg and generic
// segmentation offload (GSO), and does not allocate. Other Unix systems make one call per datagram.
package udp

import "net/netip"

// MaxDatagramBytes is the size of the largest datagram. A longer one is received truncated.
const MaxDatagramBytes = 1500

// Datagram is one received datagram.
type Datagram struct {
	Source netip.AddrPort
	Data   []byte
}
