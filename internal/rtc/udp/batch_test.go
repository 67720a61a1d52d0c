package udp

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type listenFunc = func(netip.AddrPort) (*Socket, error)

func openSocket(t *testing.T, listen listenFunc, address string) *Socket {
	t.Helper()
	socket, err := listen(netip.MustParseAddrPort(address))
	if err != nil && address == "[::1]:0" {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func createDatagrams(sizes ...int) (datagrams [][]byte) {
	for i, size := range sizes {
		datagrams = append(datagrams, bytes.Repeat([]byte{byte(i)}, size))
	}
	return datagrams
}

func addDatagrams(batch *Batch, destination netip.AddrPort, datagrams [][]byte) {
	for _, datagram := range datagrams {
		batch.Add(Route{AddrPort: destination}, datagram)
	}
}

func requireDatagrams(t *testing.T, receiver *Socket, source netip.AddrPort, expected [][]byte) {
	t.Helper()
	var actual [][]byte
	for deadline := time.Now().Add(30 * time.Second); len(actual) < len(expected); {
		require.True(t, time.Now().Before(deadline), "received %d of %d datagrams", len(actual), len(expected))
		datagrams, _, err := receiver.ReadBatch()
		require.NoError(t, err)
		for _, datagram := range datagrams {
			require.Equal(t, Route{AddrPort: source}, datagram.Source)
			actual = append(actual, bytes.Clone(datagram.Data))
		}
	}
	require.Equal(t, expected, actual)
}

func TestFlushDeliversInOrderAroundFailingDestination(t *testing.T) {
	for name, listen := range map[string]listenFunc{"batched": Listen, "plain": ListenPlain} {
		for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
			t.Run(name+" "+address, func(t *testing.T) {
				sender, first, last := openSocket(t, listen, address), openSocket(t, listen, address), openSocket(t, listen, address)
				portZero := netip.MustParseAddrPort(address)
				datagrams := createDatagrams(1200, 1200, 300, 100, 100, MaxDatagramBytes, 1)
				batch := sender.NewBatch()
				for _, target := range []netip.AddrPort{first.LocalAddress(), portZero, last.LocalAddress()} {
					addDatagrams(batch, target, datagrams)
				}
				require.Equal(t, len(datagrams), batch.Flush())

				requireDatagrams(t, first, sender.LocalAddress(), datagrams)
				requireDatagrams(t, last, sender.LocalAddress(), datagrams)
			})
		}
	}
}

func TestLargeBatchKeepsOrderAcrossEveryLimit(t *testing.T) {
	sender, receiver := openSocket(t, Listen, "127.0.0.1:0"), openSocket(t, Listen, "127.0.0.1:0")
	sizes := slices.Concat(slices.Repeat([]int{10}, maxSegmentCount+5), slices.Repeat([]int{1400}, arenaBytes/1400+5))
	for size := range messagesPerFlush + 5 {
		sizes = append(sizes, size+1)
	}
	datagrams, batch := createDatagrams(sizes...), sender.NewBatch()
	addDatagrams(batch, receiver.LocalAddress(), datagrams)
	require.Zero(t, batch.Flush())
	requireDatagrams(t, receiver, sender.LocalAddress(), datagrams)
}

func TestEqualSizesAndOneShorterShareAMessage(t *testing.T) {
	socket := openSocket(t, Listen, "127.0.0.1:0")
	batch := socket.NewBatch()
	addDatagrams(batch, socket.LocalAddress(), createDatagrams(5, 6, 6, 4, 4, 4))
	addDatagrams(batch, netip.MustParseAddrPort("127.0.0.1:0"), createDatagrams(4))
	var messageSizes []int
	for _, m := range batch.messages {
		messageSizes = append(messageSizes, len(m.data))
	}
	require.Equal(t, []int{5, 16, 8, 4}, messageSizes)
}

func TestReadBatchDoesNotBlockAndReportsClose(t *testing.T) {
	for _, listen := range []listenFunc{Listen, ListenPlain} {
		socket := openSocket(t, listen, "127.0.0.1:0")
		datagrams, hasMore, err := socket.ReadBatch()
		require.NoError(t, err)
		require.Empty(t, datagrams)
		require.False(t, hasMore)
		require.NoError(t, socket.Close())
		_, _, err = socket.ReadBatch()
		require.Error(t, err)
	}
}
