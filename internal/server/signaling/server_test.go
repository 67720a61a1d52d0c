package signaling

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/server/admission"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	testTimeout = 30 * time.Second
	helloPrefix = `{"hello":{"secret":"0123456789012345678901","generation":1,`
	resumeJSON  = helloPrefix + `"resume":{"room":"algebra"}}}`
	joinFormat  = helloPrefix + `"join":{"token":%q}}}`
	pingJSON    = `{"ping":{"sequence":3}}`
)

var tokenKey = auth.GenerateKey()

// fixture is a Server with one client socket.
type fixture struct {
	t      *testing.T
	ctx    context.Context
	server *Server
	url    string
	socket *websocket.Conn
	// inputs receives what the server routes and what it delivers to a bound receiver.
	inputs chan any
}

func newFixture(t *testing.T, subprotocol string, compression websocket.CompressionMode, limits admission.Limits, options ...func(*Config)) *fixture {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	inputs := make(chan any, 16)
	storeID, err := NewStoreID(tokenKey, "current")
	require.NoError(t, err)
	config := Config{
		StoreID:     storeID,
		VerifyToken: tokenKey.Verify, Route: func(input cluster.Input) { inputs <- input }, TrustedProxies: testProxies, Limits: limits,
	}
	for _, applyOption := range options {
		applyOption(&config)
	}
	server := NewServer(config)
	httpServer := httptest.NewUnstartedServer(server)
	httpServer.Config.ConnState = server.TrackConnection
	httpServer.Start()
	t.Cleanup(httpServer.Close)
	f := &fixture{t: t, ctx: ctx, server: server, url: httpServer.URL, inputs: inputs}
	f.dialServer(subprotocol, compression)
	return f
}

func (f *fixture) dialServer(subprotocol string, compression websocket.CompressionMode) {
	f.t.Helper()
	options := &websocket.DialOptions{Subprotocols: []string{subprotocol}, CompressionMode: compression}
	socket, response, err := websocket.Dial(f.ctx, f.url, options) //nolint:bodyclose // Dial owns the body.
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.CloseNow() })
	require.Equal(f.t, compression == websocket.CompressionDisabled, response.Header.Get("Sec-WebSocket-Extensions") == "")
	f.socket = socket
}

func connectClient(t *testing.T, options ...func(*Config)) *fixture {
	t.Helper()
	return newFixture(t, protocol.Subprotocol, websocket.CompressionDisabled, DefaultLimits, options...)
}

func receiveInput[T any](f *fixture) T {
	f.t.Helper()
	var received any
	select {
	case received = <-f.inputs:
	case <-f.ctx.Done():
	}
	input, matches := received.(T)
	require.True(f.t, matches, "received %#v, expected a %T", received, input)
	return input
}

func (f *fixture) deliverInput(input replica.Input) {
	f.inputs <- input
	if receive, isReceive := input.(replica.Receive); isReceive {
		f.server.ConfirmReceipt(receive.Connection)
	}
}

func (f *fixture) writeText(text string) {
	f.t.Helper()
	require.NoError(f.t, f.socket.Write(f.ctx, websocket.MessageText, []byte(text)))
}

func (f *fixture) sendResume() replica.ConnectionID {
	f.t.Helper()
	f.writeText(resumeJSON)
	return receiveInput[cluster.Route](f).Attach.Connection
}

func (f *fixture) readMessage() (message protocol.ServerMessage) {
	f.t.Helper()
	require.NoError(f.t, wsjson.Read(f.ctx, f.socket, &message))
	return message
}

func (f *fixture) requireErrorAndClose(code protocol.ErrorCode, substring string) {
	f.t.Helper()
	refusal := f.readMessage().Error
	require.NotNil(f.t, refusal)
	require.Equal(f.t, code, refusal.Code)
	require.Contains(f.t, refusal.Message, substring)
	_, _, err := f.socket.Read(f.ctx)
	require.Equal(f.t, websocket.StatusNormalClosure, websocket.CloseStatus(err), "read error: %v", err)
	f.waitUntilClosed()
}

func (f *fixture) waitUntilClosed() {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.server.Stats().Connections == 0 }, testTimeout, time.Millisecond)
}

func (f *fixture) sendJoin(key auth.Key, tokenLifetime time.Duration) {
	f.t.Helper()
	token, err := key.Sign(auth.Claims{Room: "algebra", Identity: "alice", ExpiresAt: time.Now().Add(tokenLifetime)})
	require.NoError(f.t, err)
	f.writeText(fmt.Sprintf(joinFormat, token))
}

func TestSubprotocolIsRequired(t *testing.T) {
	f := newFixture(t, "rsfu.v2", websocket.CompressionDisabled, DefaultLimits)
	_, _, err := f.socket.Read(f.ctx)
	require.Equal(t, websocket.StatusPolicyViolation, websocket.CloseStatus(err))
	require.ErrorContains(t, err, "subprotocol rsfu.v1 is required")
}

func TestInvalidMessageClosesTheConnection(t *testing.T) {
	for expected, messages := range map[string][]string{
		"decode JSON":                   {`{"hello":`},
		"secret has 0 bytes":            {`{"hello":{}}`},
		"first message must be a hello": {pingJSON},
		"before the welcome":            {resumeJSON, pingJSON},
	} {
		t.Run(expected, func(t *testing.T) {
			f := connectClient(t)
			for _, text := range messages {
				f.writeText(text)
			}
			f.requireErrorAndClose(protocol.CodeInvalidMessage, expected)
			require.Equal(t, Stats{InvalidMessages: 1}, f.server.Stats())
		})
	}
}

func TestSizeLimitAppliesAfterDecompression(t *testing.T) {
	largestHello := resumeJSON + strings.Repeat(" ", protocol.MaxMessageBytes-len(resumeJSON))
	for _, compression := range []websocket.CompressionMode{websocket.CompressionDisabled, websocket.CompressionNoContextTakeover} {
		for _, excessBytes := range []int{1, protocol.MaxMessageBytes} {
			f := newFixture(t, protocol.Subprotocol, compression, DefaultLimits)
			f.writeText(largestHello)
			require.Equal(t, "algebra", receiveInput[cluster.Route](f).Room)
			f.writeText(largestHello + strings.Repeat(" ", excessBytes))
			f.requireErrorAndClose(protocol.CodeInvalidMessage, "exceeds 1048576 bytes")
		}
	}
}

func TestTokenOfAnotherKeyIsNotRouted(t *testing.T) {
	f := connectClient(t)
	f.sendJoin(auth.GenerateKey(), time.Hour)
	f.requireErrorAndClose(protocol.CodeInvalidToken, "signature")
	require.Equal(t, Stats{InvalidTokens: 1}, f.server.Stats())
	require.Empty(t, f.inputs)
}

func (f *fixture) sendResumeForStore(clusterKey auth.Key, id string) {
	storeID, err := NewStoreID(clusterKey, id)
	require.NoError(f.t, err)
	f.writeText(fmt.Sprintf(helloPrefix+`"store_id":%q,"resume":{"room":"algebra"}}}`, storeID))
}

func TestResumeForAnotherStoreIsNotRouted(t *testing.T) {
	for expected, clusterKey := range map[protocol.ErrorCode]auth.Key{protocol.CodeOtherStore: tokenKey, protocol.CodeOtherCluster: auth.GenerateKey()} {
		f := connectClient(t)
		f.sendResumeForStore(clusterKey, "other")
		f.requireErrorAndClose(expected, `.other"`)
		require.Empty(t, f.inputs)
	}
}

func TestResumeFromBeforeAKeyReplacementIsRouted(t *testing.T) {
	f := connectClient(t)
	f.sendResumeForStore(auth.GenerateKey(), "current")
	require.Equal(t, "algebra", receiveInput[cluster.Route](f).Room)
}

func TestAuthenticTokenIsRoutedEvenIfExpired(t *testing.T) {
	for _, tokenLifetime := range []time.Duration{time.Hour, -time.Hour} {
		f := connectClient(t)
		f.sendJoin(tokenKey, tokenLifetime)
		route := receiveInput[cluster.Route](f)
		require.Equal(t, "algebra", route.Room)
		require.Equal(t, "alice", route.Attach.Claims.Identity)
	}
}

func TestBoundReceiverGetsMessagesAndThenDetach(t *testing.T) {
	f := connectClient(t)
	id := f.sendResume()
	f.server.Bind(id, f.deliverInput)
	f.writeText(pingJSON)
	expected := replica.Receive{Connection: id, Message: protocol.ClientMessage{Ping: &protocol.Ping{Sequence: 3}}}
	require.Equal(t, expected, receiveInput[replica.Receive](f))
	require.NoError(t, f.socket.CloseNow())
	require.Equal(t, replica.Detach{Connection: id}, receiveInput[replica.Detach](f))
}

func TestBindAfterCloseDeliversDetach(t *testing.T) {
	f := connectClient(t)
	id := f.sendResume()
	f.writeText("malformed")
	require.Equal(t, cluster.Disconnect{Room: "algebra", Connection: id}, receiveInput[cluster.Disconnect](f))
	f.server.Bind(id, f.deliverInput) // during the closing handshake
	require.Equal(t, replica.Detach{Connection: id}, receiveInput[replica.Detach](f))

	f.requireErrorAndClose(protocol.CodeInvalidMessage, "decode JSON")
	f.server.Bind(id, f.deliverInput)
	require.Equal(t, replica.Detach{Connection: id}, receiveInput[replica.Detach](f))
	require.Empty(t, f.inputs)
}

func TestClientThatDoesNotReadIsClosedAtTheQueueLimit(t *testing.T) {
	f := connectClient(t)
	id := f.sendResume()
	// This message exceeds the TCP buffers, so the writer blocks in it once its header has arrived.
	heartbeat := &protocol.Heartbeat{FallbackURLs: []string{strings.Repeat("x", 6<<20)}}
	send := replica.Send{Connection: id, Message: protocol.ServerMessage{Heartbeat: heartbeat}}
	f.server.Send(send)
	_, _, err := f.socket.Reader(t.Context())
	require.NoError(t, err)

	for range 2048 {
		f.server.Send(send)
	}
	require.Equal(t, Stats{Connections: 1}, f.server.Stats())
	f.server.Send(send)
	f.waitUntilClosed()
	f.server.Send(send)
	require.Equal(t, Stats{QueueOverflows: 1}, f.server.Stats())
	require.Equal(t, id, receiveInput[cluster.Disconnect](f).Connection)
}

func TestShutdownErrorFollowsQueuedMessages(t *testing.T) {
	f := connectClient(t)
	expected := protocol.ServerMessage{Epoch: 9, Heartbeat: &protocol.Heartbeat{}}
	f.server.Send(replica.Send{Connection: f.sendResume(), Message: expected})
	go f.server.Shutdown(f.ctx, protocol.Errorf(protocol.CodeRetry, "node is stopping"))
	require.Equal(t, expected, f.readMessage())
	f.requireErrorAndClose(protocol.CodeRetry, "node is stopping")
}
