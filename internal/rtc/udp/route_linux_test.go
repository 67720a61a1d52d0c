package udp

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// learnRoute sends a datagram from client to destination, and returns its source at server.
func learnRoute(t *testing.T, server, client *Socket, destination netip.AddrPort) Route {
	t.Helper()
	require.NoError(t, client.WriteTo([]byte{1}, Route{AddrPort: destination}))
	for deadline := time.Now().Add(30 * time.Second); ; {
		require.True(t, time.Now().Before(deadline), "no datagram arrived at %s", destination)
		datagrams, _, err := server.ReadBatch()
		require.NoError(t, err)
		if len(datagrams) > 0 {
			return datagrams[0].Source
		}
	}
}

func TestWildcardSocketRepliesFromEachDestinationAddress(t *testing.T) {
	for name, listen := range map[string]listenFunc{"batched": Listen, "plain": ListenPlain} {
		t.Run(name, func(t *testing.T) {
			server, client := openSocket(t, listen, "0.0.0.0:0"), openSocket(t, ListenPlain, "127.0.0.1:0")
			datagrams, batch := createDatagrams(100, 700, 700), server.NewBatch()
			var destinations []netip.AddrPort
			for _, ip := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.2"} {
				destination := netip.AddrPortFrom(netip.MustParseAddr(ip), server.LocalAddress().Port())
				destinations = append(destinations, destination)
				route := learnRoute(t, server, client, destination)
				for _, datagram := range datagrams {
					batch.Add(route, datagram)
				}
			}
			require.Zero(t, batch.Flush())
			for _, destination := range destinations {
				requireDatagrams(t, client, destination, datagrams)
			}
		})
	}
}

// The loopback interface has one IPv6 address, so this also compares the control message.
func TestWildcardSocketSetsIPv6SourceAddress(t *testing.T) {
	for _, listen := range []listenFunc{Listen, ListenPlain} {
		client, server := openSocket(t, listen, "[::1]:0"), openSocket(t, listen, "[::]:0")
		destination := netip.AddrPortFrom(netip.IPv6Loopback(), server.LocalAddress().Port())
		route := learnRoute(t, server, client, destination)
		require.Equal(t, unix.PktInfo6(&unix.Inet6Pktinfo{Addr: destination.Addr().As16()}), []byte(route.getSourceControl()))
		datagrams, batch := createDatagrams(700, 700), server.NewBatch()
		for _, datagram := range datagrams {
			batch.Add(route, datagram)
		}
		require.Zero(t, batch.Flush())
		requireDatagrams(t, client, destination, datagrams)
	}
}

func TestWildcardSocketEchoesWithoutAllocation(t *testing.T) {
	socket := openSocket(t, Listen, "0.0.0.0:0")
	batch, receivedCount := socket.NewBatch(), 0
	addDatagrams(batch, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), socket.LocalAddress().Port()), createDatagrams(10))
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		batch.Flush()
		datagrams, _, _ := socket.ReadBatch()
		for _, datagram := range datagrams {
			receivedCount++
			batch.Add(datagram.Source, datagram.Data)
		}
	}))
	require.Positive(t, receivedCount)
}
