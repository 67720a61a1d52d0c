package netem

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

const (
	deliveryTimeout = 30 * time.Second
	// silenceTimeout is how long a test waits to see that nothing arrives.
	silenceTimeout = 100 * time.Millisecond
	testRTT        = 40 * time.Millisecond
)

func newTestLink(t testing.TB, profile Profile, destination *Gate) *Link {
	link := NewLink(profile, rand.New(rand.NewPCG(1, 2)), func(string, string) *Gate { return destination })
	t.Cleanup(link.Close)
	return link
}

func listenTCP(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// replyingConn lets an unconnected UDP socket write to one peer.
type replyingConn struct {
	*net.UDPConn
	peer net.Addr
}

func (c replyingConn) Write(payload []byte) (int, error) { return c.WriteTo(payload, c.peer) }

func connectPair(t testing.TB, link *Link, network string) (client, server net.Conn) {
	var err error
	if network == "tcp" {
		listener := listenTCP(t)
		client, err = link.Dial(t.Context(), network, listener.Addr().String())
		require.NoError(t, err)
		server, err = listener.Accept()
		require.NoError(t, err)
	} else {
		socket, err := net.ListenUDP(network, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		client, err = link.Dial(t.Context(), network, socket.LocalAddr().String())
		require.NoError(t, err)
		server = replyingConn{socket, client.LocalAddr()}
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func writeText(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := conn.Write([]byte(text))
	require.NoError(t, err)
}

func readText(conn net.Conn, timeout time.Duration) (string, error) {
	_ = conn.SetReadDeadline(time.Now().Add(timeout)) // on a closed pipe, Read reports the reason
	buffer := make([]byte, 100)
	size, err := conn.Read(buffer)
	return string(buffer[:size]), err
}

func requireText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	text, err := readText(conn, deliveryTimeout)
	require.NoError(t, err)
	require.Equal(t, expected, text)
}

func requireSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := readText(conn, silenceTimeout)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func runForEachSocketType(t *testing.T, test func(t *testing.T, profile Profile, network string)) {
	for _, network := range []string{"tcp", "udp"} {
		for _, profile := range []Profile{{}, {RTT: testRTT}} {
			t.Run(network+"/"+profile.RTT.String(), func(t *testing.T) {
				t.Parallel()
				test(t, profile, network)
			})
		}
	}
}

func TestRoundTripTakesRTT(t *testing.T) {
	runForEachSocketType(t, func(t *testing.T, profile Profile, network string) {
		start := time.Now()
		client, server := connectPair(t, newTestLink(t, profile, nil), network)
		writeText(t, client, "request")
		requireText(t, server, "request")
		writeText(t, server, "reply")
		requireText(t, client, "reply")
		roundTripCount := map[string]time.Duration{"udp": 1, "tcp": 2}[network]
		assert.GreaterOrEqual(t, time.Since(start), roundTripCount*profile.RTT)
	})
}

func TestNetworkSwitchSilencesOldSocketsForever(t *testing.T) {
	runForEachSocketType(t, func(t *testing.T, profile Profile, network string) {
		link := newTestLink(t, profile, nil)
		client, server := connectPair(t, link, network)
		link.Detach(false)
		_, err := link.Dial(t.Context(), network, server.LocalAddr().String())
		require.ErrorIs(t, err, syscall.ENETUNREACH)
		link.Attach()

		writeText(t, server, "lost")
		requireSilence(t, client)
		writeText(t, client, "lost")
		client.Close()
		requireSilence(t, server)

		client, server = connectPair(t, link, network)
		writeText(t, client, "new address")
		requireText(t, server, "new address")
	})
}

func TestBlockedTCPDeliversDataAndCloseOnlyAfterLastUnblock(t *testing.T) {
	for _, profile := range []Profile{{}, {RTT: testRTT}} {
		link := newTestLink(t, profile, nil)
		client, server := connectPair(t, link, "tcp")
		link.Block()
		link.Block()
		writeText(t, server, "delayed")
		server.Close()
		link.Unblock()
		_, err := readText(client, 2*minRetransmissionTimeout)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		link.Unblock()
		requireText(t, client, "delayed")
		_, err = readText(client, deliveryTimeout)
		assert.ErrorIs(t, err, io.EOF)
	}
}

func TestBlockedDestinationDropsDatagrams(t *testing.T) {
	var destination Gate
	client, server := connectPair(t, newTestLink(t, Profile{}, &destination), "udp")
	destination.Block()
	writeText(t, client, "lost")
	destination.Unblock()
	writeText(t, client, "delivered")
	requireText(t, server, "delivered")
}

func TestBlockedDestinationHidesRefusal(t *testing.T) {
	var destination Gate
	link, listener := newTestLink(t, Profile{}, &destination), listenTCP(t)
	listener.Close()
	_, err := link.Dial(t.Context(), "tcp", listener.Addr().String())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	destination.Block()
	ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout)
	defer cancel()
	_, err = link.Dial(ctx, "tcp", listener.Addr().String())
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

func BenchmarkReceiveDatagram(b *testing.B) {
	for name, profile := range map[string]Profile{"bare": {}, "perfect": {}, "shaped": {RTT: time.Nanosecond}} {
		b.Run(name, func(b *testing.B) {
			client, server := connectPair(b, newTestLink(b, profile, &Gate{}), "udp")
			if name == "bare" {
				client = client.(*gatedDatagramConn).datagramConn
			}
			buffer := make([]byte, 600)
			b.ReportAllocs()
			for b.Loop() {
				_, writeErr := server.Write(buffer)
				if _, readErr := client.Read(buffer); writeErr != nil || readErr != nil {
					b.Fatal(writeErr, readErr)
				}
			}
		})
	}
}

func TestOneDirectionOfADestinationCanBeBlocked(t *testing.T) {
	var destination Gate
	link := newTestLink(t, Profile{}, &destination)
	client, server := connectPair(t, link, "udp")
	destination.Outgoing.Block()
	writeText(t, server, "lost")
	_, err := readText(client, silenceTimeout)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	writeText(t, client, "delivered")
	requireText(t, server, "delivered")
	streamClient, streamServer := connectPair(t, link, "tcp")
	writeText(t, streamServer, "a reply on an accepted connection")
	requireText(t, streamClient, "a reply on an accepted connection")

	destination.Outgoing.Unblock()
	destination.Incoming.Block()
	writeText(t, client, "lost")
	writeText(t, server, "delivered")
	requireText(t, client, "delivered")
	_, err = readText(server, silenceTimeout)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestRateLimitOfADestinationIsSharedByAllLinks(t *testing.T) {
	var destination Gate
	first, firstServer := connectPair(t, newTestLink(t, Profile{}, &destination), "udp")
	second, secondServer := connectPair(t, newTestLink(t, Profile{}, &destination), "udp")
	// One datagram fills the link for 8 s.
	destination.Outgoing.SetRateLimit(1)
	writeText(t, firstServer, string(make([]byte, 1000)))
	_, err := first.Read(make([]byte, udp.MaxDatagramBytes))
	require.NoError(t, err)
	writeText(t, secondServer, "lost")
	_, err = readText(second, silenceTimeout)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	destination.Outgoing.SetRateLimit(0)
	writeText(t, secondServer, "delivered")
	requireText(t, second, "delivered")
}

func TestDistantDestinationAddsToTheRTT(t *testing.T) {
	const addedRTT = 60 * time.Millisecond
	runForEachSocketType(t, func(t *testing.T, profile Profile, network string) {
		link := newTestLink(t, profile, &Gate{})
		link.FindAddedRTT = func(*Gate) time.Duration { return addedRTT }
		client, server := connectPair(t, link, network)
		sentAt := time.Now()
		writeText(t, client, "request")
		requireText(t, server, "request")
		writeText(t, server, "reply")
		requireText(t, client, "reply")
		require.GreaterOrEqual(t, time.Since(sentAt), profile.RTT+addedRTT)
	})
}
