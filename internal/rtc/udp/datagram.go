// Package udp sends and receives datagrams in batches. On Linux it uses recvmmsg, sendmmsg and generic
// segmentation offload (GSO), and does not allocate. Other Unix systems make one call per datagram.
package udp

// MaxDatagramBytes is the size of the largest datagram. A longer one is received truncated.
const MaxDatagramBytes = 1500

// Datagram is one received datagram.
type Datagram struct {
	// Source is the route of a reply.
	Source Route
	Data   []byte
}
