package admin_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// delivery is one request to the receiver, which waits for the test to choose its status.
type delivery struct {
	header http.Header
	body   []byte
	status chan int
}

// receiver is a backend that answers only while the test calls receiveUntil.
type receiver struct {
	url        string
	deliveries chan delivery
	bodiesByID map[string]string
	// lines summarize the distinct webhooks, in the order of their first arrival.
	lines []string
	// isDown answers every request with 503.
	isDown atomic.Bool
}

func startReceiver(t *testing.T) *receiver {
	r := &receiver{deliveries: make(chan delivery), bodiesByID: map[string]string{}}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || r.isDown.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		received := delivery{header: request.Header, body: body, status: make(chan int, 1)}
		select {
		case r.deliveries <- received:
			response.WriteHeader(<-received.status)
		case <-request.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

// receiveUntil verifies webhooks and answers them with status, until it has seen count distinct ones.
func (r *receiver) receiveUntil(c *testCluster, count, status int) {
	verifier, err := standardwebhooks.NewWebhook(strings.TrimSpace(c.runCommand("secret", "webhook")))
	require.NoError(c.t, err)
	for ctx := newContext(c.t); len(r.lines) < count; {
		select {
		case received := <-r.deliveries:
			received.status <- status
			require.NoError(c.t, verifier.Verify(received.body, received.header))
			r.recordDelivery(c.t, received)
		case <-ctx.Done():
			require.FailNow(c.t, "timed out waiting for webhooks", "received %q", r.lines)
		}
	}
}

func (r *receiver) recordDelivery(t *testing.T, received delivery) {
	id := received.header.Get("Webhook-Id")
	if expected, repeated := r.bodiesByID[id]; repeated {
		require.Equal(t, expected, string(received.body))
		return
	}
	var message webhook.Message
	require.NoError(t, json.Unmarshal(received.body, &message))
	require.Equal(t, roomName, message.Data.Room)
	r.bodiesByID[id] = string(received.body)
	r.lines = append(r.lines, strings.Join(strings.Fields(fmt.Sprintln(message.Data.Number, message.Type, message.Data.Identity, message.Data.Reason)), " "))
}

func TestWebhooksArriveInOrderDespiteAFailingReceiverAndACrash(t *testing.T) {
	r := startReceiver(t)
	c := startCluster(t, "--webhook-url", r.url)
	tutor := c.joinParticipant("tutor")
	r.receiveUntil(c, 2, http.StatusNoContent)
	r.receiveUntil(c, 3, http.StatusInternalServerError)
	c.joinParticipant("student")
	c.runCommand("room", "mute", roomName, "student")
	r.receiveUntil(c, 4, http.StatusOK)
	for range 70 { // enough commits to trim the log, with one webhook
		tutor.setMuted(true)
	}

	c.Nodes[0].Kill()
	c.runCommand("room", "ban", roomName, "student")
	require.NoError(t, tutor.Leave(newContext(t)))
	r.receiveUntil(c, 12, http.StatusOK)
	require.Equal(t, []string{
		"1 room.started", "2 participant.joined tutor", "3 track.published tutor", "4 participant.joined student",
		"5 track.published student", "6 track.muted student", "7 track.muted tutor",
		"8 track.unpublished student", "9 participant.left student banned",
		"10 track.unpublished tutor", "11 participant.left tutor session_left", "12 room.finished session_left",
	}, r.lines)
}

func TestRefusedWebhookDoesNotBlockLaterOnes(t *testing.T) {
	var lastNumber atomic.Uint64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var message webhook.Message
		if json.NewDecoder(request.Body).Decode(&message) != nil || message.Data.Number == 1 {
			response.WriteHeader(http.StatusBadRequest)
			return
		}
		lastNumber.Store(message.Data.Number)
	}))
	t.Cleanup(server.Close)
	startCluster(t, "--webhook-url", server.URL).joinParticipant("tutor")
	waitUntil(t, "the join's last webhook arrives", func() bool { return lastNumber.Load() == 3 })
}

func TestWebhooksOfAnEndedLessonOutlastItsRoomAndEveryNode(t *testing.T) {
	r := startReceiver(t)
	r.isDown.Store(true)
	c := startCluster(t, "--webhook-url", r.url)
	tutor := c.joinWithToken(clustertest.SignToken(t, c.Cluster, "tutor", time.Now(), time.Minute))
	require.NoError(t, tutor.Leave(newContext(t)))
	// An empty room archives its webhooks after a minute. Its token has expired by then, so it is deleted.
	clustertest.Waiter{Timeout: 3 * time.Minute, PollInterval: time.Second}.WaitUntil(t, "the room has no owner", func() bool {
		return len(runJSONCommand[[]admin.Room](c, "room", "list")) == 0
	})
	for _, node := range c.Nodes {
		node.Kill()
		require.NoError(t, node.Start(newContext(t)))
	}

	r.isDown.Store(false)
	r.receiveUntil(c, 6, http.StatusOK)
	require.Equal(t, []string{
		"1 room.started", "2 participant.joined tutor", "3 track.published tutor",
		"4 track.unpublished tutor", "5 participant.left tutor session_left", "6 room.finished session_left",
	}, r.lines)
}
