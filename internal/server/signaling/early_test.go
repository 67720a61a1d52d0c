package signaling

import (
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

const testSecret = "0123456789012345678901"

var (
	testEarlyKey = protocol.DeriveEarlyKey(testSecret, "first")
	earlyHello   = protocol.Hello{Secret: testSecret, Generation: 2, Resume: &protocol.Resume{Room: "algebra", Sequence: 7}}
)

func (f *fixture) sendWelcome(id replica.ConnectionID, incarnation string) {
	f.server.Bind(id, f.deliverInput)
	f.server.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{
		Epoch: 1, Welcome: &protocol.Welcome{Identity: "alice", Node: protocol.Node{Incarnation: incarnation}},
	}})
}

// startWelcomedClient returns a server that has welcomed generation 1.
func startWelcomedClient(t *testing.T, incarnation string) *fixture {
	f := connectClient(t)
	f.sendWelcome(f.sendResume(), incarnation)
	require.NotNil(t, f.readMessage().Welcome)
	return f
}

func sealHello(t *testing.T, key protocol.EarlyKey) string {
	subprotocol, err := key.SealHello(earlyHello)
	require.NoError(t, err)
	return subprotocol
}

// dialEarly returns a fixture with another socket to the same server.
func (f *fixture) dialEarly(sealed, expectedSubprotocol string) *fixture {
	f.t.Helper()
	options := &websocket.DialOptions{Subprotocols: []string{protocol.Subprotocol, protocol.EarlySubprotocol, sealed}}
	socket, _, err := websocket.Dial(f.ctx, f.url, options) //nolint:bodyclose // Dial owns the body.
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = socket.CloseNow() })
	require.Equal(f.t, expectedSubprotocol, socket.Subprotocol())
	dialed := *f
	dialed.socket = socket
	return &dialed
}

func (f *fixture) readSealedMessage() (message protocol.ServerMessage) {
	f.t.Helper()
	messageType, payload, err := f.socket.Read(f.ctx)
	require.NoError(f.t, err)
	require.Equal(f.t, websocket.MessageBinary, messageType)
	require.NotContains(f.t, string(payload), "alice")
	text, err := testEarlyKey.OpenReply(payload)
	require.NoError(f.t, err)
	require.NoError(f.t, json.Unmarshal(text, &message))
	return message
}

func (f *fixture) writeHello(hello protocol.Hello) {
	require.NoError(f.t, wsjson.Write(f.ctx, f.socket, protocol.ClientMessage{Hello: &hello}))
}

// welcomeEarlyHello returns the first member of an earlyEndpoint, which has read the welcome.
func (f *fixture) welcomeEarlyHello(sealed string) (member *fixture, id replica.ConnectionID) {
	member = f.dialEarly(sealed, protocol.EarlySubprotocol)
	route := receiveInput[cluster.Route](f)
	require.Equal(f.t, earlyHello, route.Attach.Hello)
	f.sendWelcome(route.Attach.Connection, "first")
	require.NotNil(f.t, member.readSealedMessage().Welcome)
	return member, route.Attach.Connection
}

func TestEarlyHelloIsRoutedOnceAndEitherConnectionConfirmsIt(t *testing.T) {
	f, sealed := startWelcomedClient(t, "first"), sealHello(t, testEarlyKey)
	stalled, id := f.welcomeEarlyHello(sealed)
	selected := f.dialEarly(sealed, protocol.EarlySubprotocol)
	require.NotNil(t, selected.readSealedMessage().Welcome)
	f.dialEarly(sealed, protocol.Subprotocol)

	large := protocol.ServerMessage{Paused: &protocol.Paused{TrackIDs: []string{strings.Repeat("a", maxSealedBytes)}}}
	f.server.Send(replica.Send{Connection: id, Message: large}, replica.Send{Connection: id, Message: protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}}})
	selected.writeHello(earlyHello)
	selected.writeText(pingJSON)
	require.Equal(t, id, receiveInput[replica.Receive](f).Connection)
	require.Equal(t, large, selected.readMessage())
	require.NotNil(t, selected.readMessage().Heartbeat)
	_, _, err := stalled.socket.Read(f.ctx)
	require.Error(t, err)

	require.NoError(t, selected.socket.CloseNow())
	require.Equal(t, replica.Detach{Connection: id}, receiveInput[replica.Detach](f))
	f.dialEarly(sealed, protocol.Subprotocol)
	require.Empty(t, f.inputs)
	require.EqualValues(t, 1, f.server.Stats().EarlyHellos)
}

func TestCapturedRequestWithoutTheSecretDeliversNothingAndExpires(t *testing.T) {
	t.Parallel()
	f, sealed := startWelcomedClient(t, "first"), sealHello(t, testEarlyKey)
	first, id := f.welcomeEarlyHello(sealed)
	second := f.dialEarly(sealed, protocol.EarlySubprotocol)
	second.readSealedMessage()

	first.writeText(pingJSON)
	require.Equal(t, protocol.CodeInvalidMessage, first.readMessage().Error.Code)
	guess := earlyHello
	guess.Secret = strings.Repeat("0", protocol.MinSecretBytes)
	second.writeHello(guess)
	second.writeText(pingJSON)
	require.Equal(t, protocol.CodeRetry, second.readMessage().Error.Code)

	require.Equal(t, replica.Detach{Connection: id}, receiveInput[replica.Detach](f))
	require.Nil(t, f.server.findEndpoint(id))
	f.dialEarly(sealed, protocol.Subprotocol)
	require.Empty(t, f.inputs)
}

func TestUnusableEarlyHelloLeavesAnOrdinaryConnection(t *testing.T) {
	sealed, forgedKey := sealHello(t, testEarlyKey), protocol.DeriveEarlyKey("another secret", "first")
	forgedKey.ID = testEarlyKey.ID
	resumedAgain := startWelcomedClient(t, "first")
	later := resumedAgain.dialEarly("none", protocol.Subprotocol)
	later.writeHello(protocol.Hello{Secret: testSecret, Generation: 3, Resume: earlyHello.Resume})
	later.sendWelcome(receiveInput[cluster.Route](later).Attach.Connection, "first")

	for name, test := range map[string]struct {
		node   *fixture
		sealed string
	}{
		"node without the session": {connectClient(t), sealed},
		"standby of the session":   {startWelcomedClient(t, "second"), sealed},
		"outdated generation":      {resumedAgain, sealed},
		"wrong key":                {startWelcomedClient(t, "first"), sealHello(t, forgedKey)},
		"truncated":                {startWelcomedClient(t, "first"), sealed[:len(sealed)-4]},
		"empty":                    {startWelcomedClient(t, "first"), "hello."},
	} {
		connection := test.node.dialEarly(test.sealed, protocol.Subprotocol)
		require.Empty(t, connection.inputs, name)
		connection.sendResume()
	}
}
