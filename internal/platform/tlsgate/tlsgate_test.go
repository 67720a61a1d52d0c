package tlsgate

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNewestWaiterEntersFirstAndOldOnesTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		require.True(t, g.enter(MaxWait))
		entered := make(chan int, 3)
		for index := range 3 {
			go func() {
				if g.enter(MaxWait) {
					entered <- index
					g.leave()
				}
			}()
			time.Sleep(MaxWait * 2 / 5)
		}
		g.leave()
		synctest.Wait()
		close(entered)
		require.Len(t, entered, 2)
		require.Equal(t, []int{2, 1}, []int{<-entered, <-entered})
		require.True(t, g.enter(0))
	})
}

func TestOnlyALongWaitIsLateness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		require.True(t, g.enter(MaxWait))
		require.False(t, g.enter(LateWait/2))
		time.Sleep(LateWait)
		require.False(t, g.TakeLateness())
		require.False(t, g.enter(2*LateWait))
		require.True(t, g.TakeLateness())
		require.False(t, g.TakeLateness())
	})
}

// newServerConfig returns a configuration with the certificate of package httptest.
func newServerConfig() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return &tls.Config{Certificates: server.TLS.Certificates}
}

// recordClientHello returns the first flight of a Go client.
func recordClientHello(t testing.TB) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, &tls.Config{ServerName: "example.com"}).HandshakeContext(t.Context()) }()
	buffer := make([]byte, 4096)
	size, err := server.Read(buffer)
	require.NoError(t, err)
	return buffer[:size]
}

// connectPairs returns both ends of count TCP connections.
func connectPairs(t testing.TB, count int) (clients, servers []net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for range count {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		clients, servers = append(clients, client), append(servers, server)
	}
	return clients, servers
}

func TestConcurrentHandshakesAllSucceed(t *testing.T) {
	config := new(Gate).WrapConfig(newServerConfig())
	clients, servers := connectPairs(t, 10)
	var handshakes sync.WaitGroup
	for index := range clients {
		for _, conn := range []*tls.Conn{tls.Server(servers[index], config), tls.Client(clients[index], &tls.Config{InsecureSkipVerify: true})} {
			handshakes.Go(func() { assert.NoError(t, conn.HandshakeContext(t.Context())) })
		}
	}
	handshakes.Wait()
}

func TestHandshakeOfAClosedConnectionIsSkipped(t *testing.T) {
	clients, servers := connectPairs(t, 1)
	_, err := clients[0].Write(recordClientHello(t))
	require.NoError(t, err)
	require.NoError(t, clients[0].Close())
	require.ErrorIs(t, tls.Server(servers[0], new(Gate).WrapConfig(newServerConfig())).HandshakeContext(t.Context()), errClientClosed)
}

// BenchmarkFlood sends 2,000 ClientHellos at once, and reports the longest round trip of another connection meanwhile.
func BenchmarkFlood(b *testing.B) {
	for name, config := range map[string]*tls.Config{"plain": newServerConfig(), "gate": new(Gate).WrapConfig(newServerConfig())} {
		b.Run(name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				b.StopTimer()
				clients, servers := connectPairs(b, 2001)
				b.StartTimer()
				longest = max(longest, measureFlood(b, config, clients, servers))
			}
			b.ReportMetric(longest.Seconds()*1000, "max-ms/round-trip")
		})
	}
}

// measureFlood uses the first connection for the round trips.
func measureFlood(b *testing.B, config *tls.Config, clients, servers []net.Conn) (longest time.Duration) {
	hello, done := recordClientHello(b), make(chan struct{})
	var replies sync.WaitGroup
	for index := 1; index < len(clients); index++ {
		_, err := clients[index].Write(hello)
		require.NoError(b, err)
		replies.Go(func() { _, _ = clients[index].Read(make([]byte, 1)) })
	}
	go func() { _, _ = io.Copy(servers[0], struct{ io.Reader }{servers[0]}) }()
	go func() {
		for _, server := range servers[1:] {
			go func() { _ = tls.Server(server, config).HandshakeContext(b.Context()) }()
		}
		replies.Wait()
		close(done)
	}()
	for buffer := make([]byte, 1); ; {
		start := time.Now()
		_, _ = clients[0].Write(buffer)
		_, _ = clients[0].Read(buffer)
		select {
		case <-done:
			return max(longest, time.Since(start))
		case <-time.After(5 * time.Millisecond):
			longest = max(longest, time.Since(start)-5*time.Millisecond)
		}
	}
}
