package forward

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// suspendableSocket does not read while readMutex is held.
type suspendableSocket struct {
	*net.UDPConn
	readMutex *sync.Mutex
}

func (s suspendableSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.UDPConn.Read(buffer)
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return byteCount, err
}

func TestClientWithUnreadPacketsKeepsItsSocket(t *testing.T) {
	t.Parallel()
	for _, isInCallback := range []bool{false, true} {
		room := startRoom(t)
		publisher, subscriber := room.addPublisher(microphone), room.addSubscriber(microphone)
		var readMutex sync.Mutex
		var socketCount atomic.Int32
		subscriber.wrapSocket = func(socket *net.UDPConn) net.Conn {
			if socketCount.Add(1) > 1 {
				return socket
			}
			return suspendableSocket{socket, &readMutex}
		}
		room.connectClients()
		publisher.sendPacket(false)
		subscriber.waitForPackets(1)
		getAddress := func() (address clientAddress) {
			room.runOnWorker(func() { address = room.router.peersByUfrag[subscriber.entry.LocalUfrag].address })
			return address
		}
		address, blockingMutex := getAddress(), &readMutex
		if isInCallback {
			blockingMutex = &subscriber.mutex
		}
		blockingMutex.Lock()
		waitUntil(t, "the subscriber probes a second time, or moves", func() bool {
			publisher.sendPacket(false)
			return socketCount.Load() > 2 || getAddress() != address
		})
		blockingMutex.Unlock()
		require.Equal(t, address, getAddress(), "isInCallback %t", isInCallback)
	}
}
