package udp

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBatchWriterDelivers(t *testing.T) {
	// A closed fallback socket fails every datagram that sendmmsg did not send.
	closedSocket := openSocket(t, Listen, "127.0.0.1:0")
	require.NoError(t, closedSocket.Close())
	noFallback := plainWriter{closedSocket.conn}

	for name, createWriter := range map[string]func(*Socket, syscall.RawConn) writer{
		"with GSO":    func(_ *Socket, rawConn syscall.RawConn) writer { return newBatchWriter(rawConn, noFallback, true) },
		"without GSO": func(_ *Socket, rawConn syscall.RawConn) writer { return newBatchWriter(rawConn, noFallback, false) },
		"when the kernel refuses GSO": func(socket *Socket, rawConn syscall.RawConn) writer {
			require.NoError(t, rawConn.Control(func(fd uintptr) {
				require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
			}))
			return socket.newWriter()
		},
	} {
		t.Run(name, func(t *testing.T) {
			socket := openSocket(t, Listen, "127.0.0.1:0")
			rawConn, err := socket.conn.SyscallConn()
			require.NoError(t, err)
			datagrams := createDatagrams(700, 700, 20)
			require.Zero(t, createWriter(socket, rawConn).writeMessages([]message{{socket.LocalAddress(), datagrams}}))
			requireDatagrams(t, socket, socket, datagrams)
		})
	}
}
