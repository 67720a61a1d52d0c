package peer

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestKeysNeedTLSOrLoopback(t *testing.T) {
	for peerURL, expected := range map[string]bool{
		"https://node.example:7881": true, "http://127.0.0.1:7881": true, "http://[::1]:7881": true,
		"http://node.example:7881": false, "http://192.0.2.1:7881": false, "%": false,
	} {
		require.Equal(t, expected, CanSendKeys(store.Node{PeerURL: peerURL}), peerURL)
	}
}

func TestMirrorCallsOfManyRoomsShareRequests(t *testing.T) {
	var requestCount atomic.Int64
	services := newServices(func(cluster.Input) {})
	services.ReceiveMirror = func(roomName string, message []byte) []byte {
		if roomName == "absent" {
			return nil
		}
		return message[:1]
	}
	handler, err := NewHandler(clusterKey, "current", clusterStoreID, services)
	require.NoError(t, err)
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		<-release
		requestCount.Add(1)
		handler.ServeHTTP(response, request)
	}))
	defer server.Close()
	client, err := NewClient(clusterKey, "sender", clusterStoreID, nil)
	require.NoError(t, err)
	client.timeout = time.Minute
	sender := NewMirrorSender(t.Context(), client)
	queueCall := func(incarnation, roomName string, message []byte) chan []byte {
		replies, target := make(chan []byte, 1), store.Node{Node: protocol.Node{Incarnation: incarnation}, PeerURL: server.URL}
		sender.QueueCall(target, roomName, forward.MirrorCall{Message: message, Finish: func(reply []byte) { replies <- reply }})
		return replies
	}

	var replies []chan []byte
	for i := range 100 {
		replies = append(replies, queueCall("current", "class", []byte{byte(i), 0}))
	}
	absentReply := queueCall("current", "absent", []byte{1})
	close(release)
	for i, reply := range replies {
		require.Equal(t, []byte{byte(i)}, <-reply)
	}
	require.Nil(t, <-absentReply)
	require.LessOrEqual(t, requestCount.Load(), int64(2))
	require.Nil(t, <-queueCall("previous", "class", []byte{1}), "another incarnation has answered")
}
