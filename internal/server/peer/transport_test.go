package peer

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

// tlsPeer answers probes, and delivers the feeds and exchanges, which it never answers.
type tlsPeer struct {
	*httptest.Server
	node       store.Node
	client     *Client
	unanswered chan cluster.Input
}

// startTLSPeer serves only HTTP/1.1, as release 0.3.0 does, unless hasHTTP2 is set.
func startTLSPeer(t *testing.T, hasHTTP2 bool) *tlsPeer {
	host, p := generateHost(t), &tlsPeer{unanswered: make(chan cluster.Input, 100)}
	handler, err := NewHandler(clusterKey, "current", clusterStoreID, newServices(func(input cluster.Input) {
		if _, isProbe := input.(cluster.Probe); !isProbe {
			p.unanswered <- input
		}
	}))
	require.NoError(t, err)
	config := host.NewServerConfig()
	if hasHTTP2 {
		config = EnableHTTP2(config)
	}
	p.Server = httptest.NewUnstartedServer(handler)
	p.Listener = tls.NewListener(p.Listener, config)
	p.Start()
	t.Cleanup(p.Close)
	p.node, p.client = newProbe("https://"+p.Listener.Addr().String(), "current").Target, newTLSClient(t, clusterKey, host.NewClientConfig())
	return p
}

func (p *tlsPeer) sendProbe(t *testing.T) cluster.ProbeOutcome {
	return p.client.SendProbe(t.Context(), cluster.SendProbe{Target: p.node}).Outcome
}

func TestConcurrentAndCanceledCallsShareOneConnection(t *testing.T) {
	p := startTLSPeer(t, true)
	require.Equal(t, cluster.ProbeAlive, p.sendProbe(t))
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() {
			assert.Equal(t, cluster.ProbeSilent, p.client.SendExchange(ctx, cluster.SendExchange{Target: p.node}).Outcome)
		})
		<-p.unanswered
	}
	cancel()
	calls.Wait()
	require.Equal(t, cluster.ProbeAlive, p.sendProbe(t))
	require.EqualValues(t, 1, p.client.Stats().DialCount)
}

func TestCallsToANodeWithoutHTTP2ReuseAFewConnections(t *testing.T) {
	p := startTLSPeer(t, false)
	var calls sync.WaitGroup
	for range 250 {
		calls.Go(func() { assert.Equal(t, cluster.ProbeAlive, p.sendProbe(t)) })
	}
	calls.Wait()
	require.LessOrEqual(t, p.client.Stats().DialCount, uint64(maxControlConnections))
}

func TestProbeDoesNotUseTheConnectionOfAFeed(t *testing.T) {
	for _, hasHTTP2 := range []bool{false, true} {
		p := startTLSPeer(t, hasHTTP2)
		go p.client.SendFeed(t.Context(), cluster.SendFeed{Target: p.node})
		<-p.unanswered
		require.Equal(t, cluster.ProbeAlive, p.sendProbe(t))
		require.EqualValues(t, 2, p.client.Stats().DialCount)
	}
}

func TestCrashDuringACallIsReported(t *testing.T) {
	p := startTLSPeer(t, true)
	go func() {
		<-p.unanswered
		_ = p.Listener.Close()
		p.CloseClientConnections()
	}()
	require.Equal(t, cluster.ProbeCrashed, p.client.SendExchange(t.Context(), cluster.SendExchange{Target: p.node}).Outcome)
}

func resetConnection(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetLinger(0)
	_ = conn.Close()
}

func TestResetsOfIdleConnectionsAreNoCrash(t *testing.T) {
	var resetCount atomic.Int64
	var arrivals sync.WaitGroup
	var callCount atomic.Int64
	arrivals.Add(maxControlConnections)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		switch count := callCount.Add(1); {
		case count <= maxControlConnections:
			arrivals.Done()
			arrivals.Wait()
		case count <= 2*maxControlConnections:
			conn, _, _ := http.NewResponseController(response).Hijack()
			resetCount.Add(1)
			resetConnection(conn)
			return
		}
		response.Header().Set(incarnationHeader, "current")
		response.WriteHeader(http.StatusNoContent) // This is the answer of release 0.3.0.
	}))
	defer server.Close()
	client := newTestClient(t, clusterKey)
	var calls sync.WaitGroup
	for range maxControlConnections {
		calls.Go(func() { client.SendProbe(t.Context(), newProbe(server.URL, "current")) })
	}
	calls.Wait()
	require.Equal(t, cluster.ProbeAlive, client.SendProbe(t.Context(), newProbe(server.URL, "current")).Outcome)
	require.EqualValues(t, maxControlConnections, resetCount.Load())
}

func TestProxyThatResetsEveryConnectionShowsACrash(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Read(make([]byte, 4096))
			resetConnection(conn)
		}
	}()
	for _, scheme := range []string{"http://", "https://"} {
		require.Equal(t, cluster.ProbeCrashed, newTestClient(t, clusterKey).SendProbe(t.Context(), newProbe(scheme+listener.Addr().String(), "current")).Outcome)
	}
}

func TestFailedHandshakesAreRepeatedWithBackoff(t *testing.T) {
	p := startTLSPeer(t, true)
	p.client = newTLSClient(t, clusterKey, generateHost(t).NewClientConfig())
	const probeCount = 100
	for range probeCount {
		require.Equal(t, cluster.ProbeSilent, p.sendProbe(t))
	}
	require.Less(t, p.client.Stats().DialCount, uint64(probeCount/2))
}
