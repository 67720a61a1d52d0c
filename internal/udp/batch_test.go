package udp

import (
	"bytes"
	"net"
	"net/netip"
	"os"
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
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(30*time.Second)))
	return socket
}

func createDatagrams(sizes ...int) (datagrams [][]byte) {
	for i, size := range sizes {
		datagrams = append(datagrams, bytes.Repeat([]byte{byte(i)}, size))
	}
	return datagrams
}

func addDatagrams(batch *Batch, destination *Destination, datagrams [][]byte) {
	for _, datagram := range datagrams {
		batch.Add(destination, LargeLane, datagram)
	}
}

func requireDatagrams(t *testing.T, receiver, sender *Socket, expected [][]byte) {
	t.Helper()
	var actual [][]byte
	for len(actual) < len(expected) {
		datagrams, err := receiver.ReadBatch()
		require.NoError(t, err)
		for _, datagram := range datagrams {
			require.Equal(t, sender.LocalAddress(), datagram.Source)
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
				batch := sender.NewBatch(1)
				for _, target := range []netip.AddrPort{first.LocalAddress(), portZero, last.LocalAddress()} {
					addDatagrams(batch, &Destination{Address: target}, datagrams)
				}
				batch.Flush()

				requireDatagrams(t, first, sender, datagrams)
				requireDatagrams(t, last, sender, datagrams)
				flushedCount, failedCount := batch.Counts()
				require.EqualValues(t, 3*len(datagrams), flushedCount)
				require.EqualValues(t, len(datagrams), failedCount)
			})
		}
	}
}

func TestLargeBatchKeepsOrderAcrossShardsAndArenaFlushes(t *testing.T) {
	sender := openSocket(t, Listen, "127.0.0.1:0")
	var sizes []int
	for i := range 60 {
		sizes = append(sizes, 1400+max(i-maxSegmentCount-5, 0))
	}
	datagrams, batch := createDatagrams(sizes...), sender.NewBatch(3)
	var receivers []*Socket
	for range 30 {
		receiver := openSocket(t, Listen, "127.0.0.1:0")
		receivers = append(receivers, receiver)
		addDatagrams(batch, &Destination{Address: receiver.LocalAddress()}, datagrams)
	}
	batch.Flush()
	require.NotZero(t, cap(batch.shards[1].messages), "the second shard was not used")
	for _, receiver := range receivers {
		requireDatagrams(t, receiver, sender, datagrams)
	}
}

func TestLanesSeparateSizes(t *testing.T) {
	socket := openSocket(t, Listen, "127.0.0.1:0")
	datagrams, batch, destination := createDatagrams(50, 900, 50, 900), socket.NewBatch(1), &Destination{Address: socket.LocalAddress()}
	for i, lane := range []Lane{SmallLane, LargeLane, SmallLane, LargeLane} {
		batch.Add(destination, lane, append(batch.Reserve(), datagrams[i]...))
	}
	batch.Flush()
	requireDatagrams(t, socket, socket, [][]byte{datagrams[1], datagrams[3], datagrams[0], datagrams[2]})
}

func TestCountSegments(t *testing.T) {
	require.Equal(t, 1, countSegments(createDatagrams(5, 6)))
	require.Equal(t, 2, countSegments(createDatagrams(5, 5, 6)))
	require.Equal(t, 3, countSegments(createDatagrams(5, 5, 4, 4)))
}

func TestReadBatchReportsDeadlineAndClose(t *testing.T) {
	for _, listen := range []listenFunc{Listen, ListenPlain} {
		socket := openSocket(t, listen, "127.0.0.1:0")
		require.NoError(t, socket.SetReadDeadline(time.Now()))
		_, err := socket.ReadBatch()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, socket.Close())
		_, err = socket.ReadBatch()
		require.ErrorIs(t, err, net.ErrClosed)
	}
}
