package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/protocol"
)

// joinRejectingNode returns a session whose node confirms a leave, and rejects every other request.
func joinRejectingNode(t *testing.T) *client.Session {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(response, request, &websocket.AcceptOptions{Subprotocols: []string{protocol.Subprotocol}})
		if err != nil {
			return
		}
		for err == nil {
			var message protocol.ClientMessage
			err = wsjson.Read(request.Context(), socket, &message)
			for _, reply := range buildRejectingReplies(message) {
				err = wsjson.Write(request.Context(), socket, reply)
			}
		}
		_ = socket.CloseNow()
	}))
	t.Cleanup(server.Close)
	session, err := client.Join(newContext(t), newConfig(server))
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session
}

func buildRejectingReplies(message protocol.ClientMessage) (replies []protocol.ServerMessage) {
	var requests []protocol.Request
	if message.Request != nil {
		requests = append(requests, *message.Request)
	}
	if hello := message.Hello; hello != nil {
		replies = append(replies, protocol.ServerMessage{Epoch: 1, Welcome: &protocol.Welcome{
			Room: "algebra", Identity: "alice", TransportID: hello.Generation, Sequence: 1, Participants: []protocol.Participant{{Identity: "alice"}},
		}})
		if hello.Resume != nil {
			requests = hello.Resume.Requests
		}
	}
	for _, request := range requests {
		reply := protocol.ServerMessage{Epoch: 1, Error: &protocol.Error{Code: protocol.CodeSessionLeft}}
		if request.Action != protocol.ActionLeave {
			reply.Error, reply.Outcome = nil, &protocol.Outcome{RequestID: request.ID, Error: &protocol.Error{Code: protocol.CodeRateLimited}}
		}
		replies = append(replies, reply)
	}
	return replies
}

func newCanceledContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestRejectedPublishReleasesItsTrack(t *testing.T) {
	session, track := joinRejectingNode(t), newAudioTrack()
	for range 2 {
		_, err := session.Publish(track).Wait(newContext(t))
		require.ErrorContains(t, err, string(protocol.CodeRateLimited))
	}
}

func TestWaitPrefersTheOutcomeToAnEndedContext(t *testing.T) {
	call := joinRejectingNode(t).SetSubscribed("track", true)
	_, expected := call.Wait(newContext(t))
	for range 100 {
		_, err := call.Wait(newCanceledContext())
		require.Equal(t, expected, err)
	}
}

func TestLeaveContinuesAfterItsContextHasEnded(t *testing.T) {
	session := joinRejectingNode(t)
	if err := session.Leave(newCanceledContext()); err != nil {
		require.ErrorIs(t, err, context.Canceled)
	}
	<-session.Done()
	for range 100 {
		require.NoError(t, session.Leave(newCanceledContext()))
	}
}
