package icetcp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadConnectionDropsWholeDatagramsInsteadOfBlocking(t *testing.T) {
	local, remote := net.Pipe()
	sender, receiver := NewConn(local), NewConn(remote)
	defer sender.Close()
	const datagramBytes = 1000
	for range 3 * maxQueuedBytes / datagramBytes {
		_, err := sender.Write(make([]byte, datagramBytes))
		require.NoError(t, err)
	}
	sender.mutex.Lock()
	require.LessOrEqual(t, len(sender.queued), maxQueuedBytes+lengthBytes+datagramBytes)
	sender.mutex.Unlock()

	for range maxQueuedBytes/datagramBytes - 2 {
		byteCount, err := receiver.Read(make([]byte, 1500))
		require.NoError(t, err)
		require.Equal(t, datagramBytes, byteCount)
	}
	_, err := receiver.Read(make([]byte, 999))
	require.ErrorContains(t, err, "1000 bytes, the limit is 999")
}
