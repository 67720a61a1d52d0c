package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

func newContext(t *testing.T) context.Context {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

func newAudioTrack() *client.LocalTrack {
	return client.NewLocalTrack(client.TrackConfig{Kind: protocol.KindAudio})
}

func newConfig(server *httptest.Server, tracks ...*client.LocalTrack) client.Config {
	return client.Config{URLs: []string{"ws://" + server.Listener.Addr().String()}, Token: "token", Tracks: tracks}
}

// startMockNode returns a server that answers each hello with reply and ignores other messages.
func startMockNode(t *testing.T, reply protocol.ServerMessage) *httptest.Server {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(response, request, &websocket.AcceptOptions{Subprotocols: []string{protocol.Subprotocol}})
		if err != nil {
			return
		}
		for err == nil {
			var message protocol.ClientMessage
			if err = wsjson.Read(request.Context(), socket, &message); message.Hello != nil {
				err = wsjson.Write(request.Context(), socket, reply)
			}
		}
		_ = socket.CloseNow()
	}))
	t.Cleanup(server.Close)
	return server
}

func joinMockNode(t *testing.T, tracks ...*client.LocalTrack) *client.Session {
	t.Helper()
	server := startMockNode(t, protocol.ServerMessage{Epoch: 1, Welcome: &protocol.Welcome{
		Room: "algebra", Identity: "alice", TransportID: 1, Sequence: 1, Participants: []protocol.Participant{{Identity: "alice"}},
	}})
	session, err := client.Join(newContext(t), newConfig(server, tracks...))
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session
}

func TestJoinRejectsInvalidConfig(t *testing.T) {
	server, track := startMockNode(t, protocol.ServerMessage{}), newAudioTrack()
	for expected, config := range map[string]client.Config{
		"URLs is empty":             {Token: "token"},
		`URL "` + server.URL + `"`:  {Token: "token", URLs: []string{server.URL}},
		`URL "127.0.0.1:`:           {Token: "token", URLs: []string{server.Listener.Addr().String()}},
		`URL "ws://"`:               {Token: "token", URLs: []string{"ws://"}},
		`track kind ""`:             newConfig(server, client.NewLocalTrack(client.TrackConfig{})),
		"has been published before": newConfig(server, track, track),
	} {
		_, err := client.Join(newContext(t), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestJoinToClosedPortRetriesUntilContextEnds(t *testing.T) {
	server := startMockNode(t, protocol.ServerMessage{})
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	// The local port of a connection refuses others. Another process could take a port that is merely closed.
	portHolder, err := new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer portHolder.Close()
	var dialCount atomic.Int32
	config := newConfig(server)
	config.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		if dialCount.Add(1) == 3 {
			cancel()
		}
		return new(net.Dialer).DialContext(ctx, network, portHolder.LocalAddr().String())
	}
	_, err = client.Join(ctx, config)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	require.ErrorContains(t, err, server.Listener.Addr().String())
}

func TestRefusedJoinReturnsTheErrorAndReleasesItsTracks(t *testing.T) {
	expected, track := protocol.Errorf(protocol.CodeRoomFull, "room has 100 participants"), newAudioTrack()
	_, err := client.Join(newContext(t), newConfig(startMockNode(t, protocol.ServerMessage{Error: expected}), track))
	var refusal *protocol.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal)
	joinMockNode(t, track)
}

func TestTrackCannotBePublishedTwice(t *testing.T) {
	track := newAudioTrack()
	requireRejected := func(session *client.Session) {
		_, err := session.Publish(track).Wait(newContext(t))
		require.ErrorContains(t, err, track.ID()+" has been published before")
	}
	session := joinMockNode(t, track)
	requireRejected(session)
	session.Unpublish(track.ID())
	requireRejected(session)
	requireRejected(joinMockNode(t))
}

func TestCloseLeavesPendingOutcomesUnknown(t *testing.T) {
	session := joinMockNode(t)
	call := session.SetSubscribed("track", true)
	session.Close()
	_, err := call.Wait(newContext(t))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, session.Err(), client.ErrClosed)
}

func TestPublishOnEndedSessionLeavesTheTrackUnpublished(t *testing.T) {
	session, track := joinMockNode(t), newAudioTrack()
	session.Close()
	<-session.Done()
	_, err := session.Publish(track).Wait(newContext(t))
	require.ErrorIs(t, err, client.ErrClosed)
	joinMockNode(t, track)
}
