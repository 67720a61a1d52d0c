package udp

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBatchWriterDelivers(t *testing.T) {
	// A closed fallback socket fails every datagram that sendmmsg did not send.
	closedSocket := openSocket(t, Listen, "127.0.0.1:0")
	require.NoError(t, closedSocket.Close())
	createWithoutFallback := func(socket *Socket, useGSO bool) writer {
		w := newBatchWriter(socket, useGSO)
		w.plain = plainWriter{closedSocket}
		return w
	}

	for name, createWriter := range map[string]func(*Socket) writer{
		"with GSO":    func(socket *Socket) writer { return createWithoutFallback(socket, true) },
		"without GSO": func(socket *Socket) writer { return createWithoutFallback(socket, false) },
		"when the kernel refuses GSO": func(socket *Socket) writer {
			require.NoError(t, socket.rawConn.Control(func(fd uintptr) {
				require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, 1))
			}))
			return socket.newWriter()
		},
	} {
		t.Run(name, func(t *testing.T) {
			socket := openSocket(t, Listen, "127.0.0.1:0")
			datagrams := createDatagrams(700, 700, 20)
			require.Zero(t, createWriter(socket).writeMessages([]message{{Route{AddrPort: socket.LocalAddress()}, slices.Concat(datagrams...), 700}}))
			requireDatagrams(t, socket, socket.LocalAddress(), datagrams)
		})
	}
}
