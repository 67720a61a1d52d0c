package clients_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// rawSocket is a WebSocket to node 0 without the SDK.
type rawSocket struct {
	*websocket.Conn
	t *testing.T
}

func (c *testCluster) dialSocket() *rawSocket {
	return c.dialSocketAt(c.Nodes[0].URL)
}

func (c *testCluster) dialSocketAt(nodeURL string) *rawSocket {
	options := &websocket.DialOptions{Subprotocols: []string{protocol.Subprotocol}}
	conn, _, err := websocket.Dial(newContext(c.t), nodeURL+protocol.Path, options) //nolint:bodyclose // Dial owns the body.
	require.NoError(c.t, err)
	conn.SetReadLimit(protocol.MaxMessageBytes)
	c.t.Cleanup(func() { _ = conn.CloseNow() })
	return &rawSocket{Conn: conn, t: c.t}
}

func (c *testCluster) buildJoin(identity string, tracks ...protocol.Track) *protocol.Hello {
	join := &protocol.Join{Token: c.signToken(identity, time.Minute), Tracks: tracks}
	return &protocol.Hello{Join: join, Secret: rand.Text(), Generation: 1}
}

// joinSocket sends hello, waits for the welcome and keeps the connection alive with pings.
func (c *testCluster) joinSocket(hello *protocol.Hello) *rawSocket {
	socket := c.dialSocket()
	socket.sendMessage(protocol.ClientMessage{Hello: hello})
	socket.readUntil(func(message protocol.ServerMessage) bool { return message.Welcome != nil })
	go func() {
		for wsjson.Write(c.t.Context(), socket.Conn, protocol.ClientMessage{Ping: &protocol.Ping{}}) == nil {
			time.Sleep(protocol.PingInterval)
		}
	}()
	return socket
}

func (s *rawSocket) sendMessage(message protocol.ClientMessage) {
	require.NoError(s.t, wsjson.Write(newContext(s.t), s.Conn, message))
}

// readUntil returns the first message that matches.
func (s *rawSocket) readUntil(matches func(protocol.ServerMessage) bool) protocol.ServerMessage {
	s.t.Helper()
	for ctx := newContext(s.t); ; {
		var message protocol.ServerMessage
		require.NoError(s.t, wsjson.Read(ctx, s.Conn, &message))
		if matches(message) {
			return message
		}
	}
}

func (s *rawSocket) readError() *protocol.Error {
	s.t.Helper()
	message := s.readUntil(protocol.ServerMessage.IsLast)
	require.NotNil(s.t, message.Error)
	return message.Error
}
