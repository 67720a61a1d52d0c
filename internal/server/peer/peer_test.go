package peer

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/reachability"
	"github.com/wovenleaf/rsfu/internal/platform/mailbox"
	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const clusterStoreID = "store-1"

var clusterKey = auth.GenerateKey()

func newServices(deliver func(cluster.Input)) Services {
	return Services{
		Deliver: deliver, GetStatus: func() any { return "ready" },
		AnswerProbe: func(probe cluster.Probe) reachability.Reply { return reachability.Reply{Unheard: probe.ListSessions()} },
	}
}

// startPeer serves the API of the incarnation "current".
func startPeer(t *testing.T) (*httptest.Server, *mailbox.Mailbox[cluster.Input]) {
	t.Helper()
	inputs := mailbox.New[cluster.Input]()
	handler, err := NewHandler(clusterKey, "current", clusterStoreID, newServices(func(input cluster.Input) { inputs.Put(input) }))
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server, inputs
}

func newTestClient(t *testing.T, key auth.Key) *Client {
	t.Helper()
	return newTLSClient(t, key, nil)
}

// newTLSClient returns a client whose timeouts do not expire on a loaded machine.
func newTLSClient(t *testing.T, key auth.Key, config *tls.Config) *Client {
	t.Helper()
	client, err := NewClient(key, "node-1", clusterStoreID, config)
	require.NoError(t, err)
	client.timeout = 30 * time.Second
	return client
}

func newProbe(peerURL, incarnation string) cluster.SendProbe {
	return cluster.SendProbe{
		Target: store.Node{PeerURL: peerURL, Node: protocol.Node{Incarnation: incarnation}},
		Probe:  cluster.Probe{Sender: store.Node{Node: protocol.Node{Name: "node-1"}}},
	}
}

func TestProbeIsAliveOnlyForTheRunningIncarnation(t *testing.T) {
	server, inputs := startPeer(t)
	client, send := newTestClient(t, clusterKey), newProbe(server.URL, "current")
	require.Equal(t, cluster.ProbeAlive, client.SendProbe(t.Context(), send).Outcome)
	require.Equal(t, []cluster.Input{send.Probe}, inputs.TakeAll())
	require.Equal(t, cluster.ProbeCrashed, client.SendProbe(t.Context(), newProbe(server.URL, "previous")).Outcome)
}

func TestProbeOfClosedPortIsCrashed(t *testing.T) {
	server, _ := startPeer(t)
	server.Close()
	require.Equal(t, cluster.ProbeCrashed, newTestClient(t, clusterKey).SendProbe(t.Context(), newProbe(server.URL, "current")).Outcome)
}

func TestProbeThatTimesOutIsSilent(t *testing.T) {
	server := httptest.NewUnstartedServer(nil) // listens but never accepts, like a paused process
	defer server.Close()
	client, err := NewClient(clusterKey, "node-1", clusterStoreID, nil)
	require.NoError(t, err)
	require.Equal(t, cluster.ProbeSilent, client.SendProbe(t.Context(), newProbe("http://"+server.Listener.Addr().String(), "current")).Outcome)
}

func TestHandoverAndStatusRoundTrip(t *testing.T) {
	server, inputs := startPeer(t)
	client := newTestClient(t, clusterKey)
	send := cluster.SendHandover{Target: store.Node{PeerURL: server.URL}, Handover: cluster.Handover{Rooms: []cluster.RoomID{{Name: "algebra", Epoch: 9}}}}
	require.NoError(t, client.SendHandover(t.Context(), send))
	require.Equal(t, []cluster.Input{send.Handover}, inputs.TakeAll())
	var status string
	require.NoError(t, client.GetStatus(t.Context(), server.URL, &status))
	require.Equal(t, "ready", status)
}

func TestWrongKeyIsUnauthorized(t *testing.T) {
	server, inputs := startPeer(t)
	client, send := newTestClient(t, auth.GenerateKey()), newProbe(server.URL, "current")
	require.Equal(t, cluster.ProbeSilent, client.SendProbe(t.Context(), send).Outcome)
	require.ErrorContains(t, client.SendHandover(t.Context(), cluster.SendHandover{Target: send.Target}), "401 Unauthorized")
	require.ErrorContains(t, client.GetStatus(t.Context(), server.URL, new(string)), "does not match this node's key")
	require.Empty(t, inputs.TakeAll())
}

func TestEveryMessageFromAnotherStoreIsRefused(t *testing.T) {
	server, inputs := startPeer(t)
	for _, storeID := range []string{"store-2", ""} {
		client, probe := newTestClient(t, clusterKey), newProbe(server.URL, "previous")
		client.header.Set(storeHeader, storeID)
		require.Equal(t, cluster.ProbeCrashed, client.SendProbe(t.Context(), probe).Outcome)
		expected := `store id "` + storeID + `" differs`
		require.ErrorContains(t, client.SendHandover(t.Context(), cluster.SendHandover{Target: probe.Target}), expected)
		require.Equal(t, cluster.ProbeCrashed, client.SendExchange(t.Context(), cluster.SendExchange{Target: probe.Target}).Outcome)
		require.ErrorContains(t, client.SendWaitingReport(t.Context(), cluster.SendWaitingReport{Target: probe.Target}), expected)
		_, err := client.SendCommand(t.Context(), probe.Target, admin.Command{Draining: new(true)})
		require.ErrorContains(t, err, expected)
		require.NoError(t, client.GetStatus(t.Context(), server.URL, new(string)))
	}
	require.Empty(t, inputs.TakeAll())
}

func TestInvalidBodyIsNotDelivered(t *testing.T) {
	server, inputs := startPeer(t)
	for expected, body := range map[string]string{"unexpected EOF": "{", "too large": strings.Repeat(" ", maxRequestBytes) + "{}"} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, probePath, strings.NewReader(body)), httptest.NewRecorder()
		request.Header = newTestClient(t, clusterKey).header
		server.Config.Handler.ServeHTTP(response, request)
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), expected)
	}
	require.Empty(t, inputs.TakeAll())
}

func TestKeyIsAcceptedOnlyByTheRunningIncarnation(t *testing.T) {
	server, _ := startPeer(t)
	current, client := newProbe(server.URL, "current").Target, newTestClient(t, clusterKey)
	require.NoError(t, client.CheckKey(t.Context(), current))
	require.ErrorContains(t, client.CheckKey(t.Context(), newProbe(server.URL, "previous").Target), `expected "previous"`)
	require.ErrorIs(t, newTestClient(t, auth.GenerateKey()).CheckKey(t.Context(), current), ErrKeyRefused)
}
