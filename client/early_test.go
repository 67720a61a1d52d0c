package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// earlyNode is a mock node with TLS. It passes the requests that have an early hello to handleEarly, or
// ignores that hello if handleEarly is nil.
type earlyNode struct {
	t           *testing.T
	server      *httptest.Server
	handleEarly func(http.ResponseWriter, *http.Request, protocol.EarlyHello)
	secret      atomic.Value
	// hellos has the plain ones, and closedGenerations their connections that have ended.
	hellos            chan protocol.Hello
	closedGenerations chan uint64
	attachments       chan struct{}
}

func (n *earlyNode) buildWelcome() protocol.ServerMessage {
	return protocol.ServerMessage{Epoch: 1, Welcome: &protocol.Welcome{
		Room: "algebra", Identity: "alice", TransportID: 1, Sequence: 1, Participants: []protocol.Participant{{Identity: "alice"}},
		Node: protocol.Node{Incarnation: "first", URL: "wss://" + n.server.Listener.Addr().String()},
	}}
}

func (n *earlyNode) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if early, found := protocol.FindEarlyHello(request.Header.Get("Sec-WebSocket-Protocol")); found && n.handleEarly != nil {
		n.handleEarly(response, request, early)
		return
	}
	socket, err := websocket.Accept(response, request, &websocket.AcceptOptions{Subprotocols: []string{protocol.Subprotocol}})
	var first protocol.ClientMessage
	if err != nil || wsjson.Read(request.Context(), socket, &first) != nil {
		return
	}
	n.secret.Store(first.Hello.Secret)
	n.hellos <- *first.Hello
	for err = wsjson.Write(request.Context(), socket, n.buildWelcome()); err == nil; {
		if _, _, err = socket.Read(request.Context()); err == nil {
			err = wsjson.Write(request.Context(), socket, protocol.ServerMessage{Epoch: 1, Heartbeat: &protocol.Heartbeat{}})
		}
	}
	n.closedGenerations <- first.Hello.Generation
}

// changeNetwork joins n and reports a change of network.
func (n *earlyNode) changeNetwork() {
	n.hellos, n.closedGenerations, n.attachments = make(chan protocol.Hello, 64), make(chan uint64, 64), make(chan struct{}, 64)
	n.server = httptest.NewTLSServer(n)
	n.t.Cleanup(n.server.Close)
	config := client.Config{
		URLs: []string{n.buildWelcome().Welcome.Node.URL}, Token: "token", TLS: n.server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	config.Trace = &client.Trace{Attached: func(uint64, int64, protocol.Welcome) { n.attachments <- struct{}{} }}
	session, err := client.Join(newContext(n.t), config)
	require.NoError(n.t, err)
	n.t.Cleanup(session.Close)
	receiveValue(n.t, n.hellos)
	receiveValue(n.t, n.attachments)
	session.NotifyNetworkChange()
}

func receiveValue[T any](t *testing.T, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-newContext(t).Done():
		require.FailNow(t, "timeout waiting for a value", "%T", value)
	}
	return value
}

func TestEarlyHelloIsWelcomedOnTheConnectionThatDoesNotStall(t *testing.T) {
	node := &earlyNode{t: t}
	var requestCount atomic.Int32
	node.handleEarly = func(response http.ResponseWriter, request *http.Request, early protocol.EarlyHello) {
		key := protocol.DeriveEarlyKey(node.secret.Load().(string), "first")
		hello, err := key.OpenHello(early)
		assert.NoError(t, err)
		socket, err := websocket.Accept(response, request, &websocket.AcceptOptions{Subprotocols: []string{protocol.EarlySubprotocol}})
		if err != nil {
			return
		}
		if requestCount.Add(1) == protocol.MaxEarlyConnections {
			text, _ := json.Marshal(node.buildWelcome())
			assert.NoError(t, socket.Write(request.Context(), websocket.MessageBinary, key.SealReply(text)))
		}
		var confirmation protocol.ClientMessage
		if wsjson.Read(request.Context(), socket, &confirmation) == nil {
			assert.Equal(t, hello, *confirmation.Hello)
			node.hellos <- hello
		}
	}
	node.changeNetwork()
	receiveValue(t, node.attachments)
	require.EqualValues(t, 2, receiveValue(t, node.hellos).Generation)
}

func TestNodeThatIgnoresTheEarlyHelloGetsThePlainOne(t *testing.T) {
	node := &earlyNode{t: t}
	node.changeNetwork()
	require.EqualValues(t, 2, receiveValue(t, node.hellos).Generation)
	receiveValue(t, node.attachments)
}

func TestUndeliveredEarlyHelloClosesTheConnectionThatItsReplayWouldDisplace(t *testing.T) {
	node := &earlyNode{t: t}
	node.handleEarly = func(response http.ResponseWriter, _ *http.Request, _ protocol.EarlyHello) {
		// Without another connection, only the failed early hello can close the first.
		_ = node.server.Listener.Close()
		response.WriteHeader(http.StatusBadGateway)
	}
	node.changeNetwork()
	require.EqualValues(t, 1, receiveValue(t, node.closedGenerations))
}
