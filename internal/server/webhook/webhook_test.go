package webhook_test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
)

var key = auth.GenerateKey()

func buildMessage(number uint64) webhook.Message {
	return webhook.NewMessage("algebra.1", 7, room.Webhook{
		Number: number, Sequence: 5, Time: time.Unix(1_800_000_000, 0), Type: room.ParticipantLeft, Identity: "alice", SessionID: "s", Reason: "banned",
	})
}

func startReceiver(t *testing.T, handler http.HandlerFunc) *webhook.Sender {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	sender, err := webhook.NewSender(server.URL+"/hook?credential=hunter2", key)
	require.NoError(t, err)
	return sender
}

func TestRequestIsSignedAsSpecified(t *testing.T) {
	secret, err := webhook.DeriveSecret(key)
	require.NoError(t, err)
	secretBytes, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
	require.NoError(t, err)
	sender := startReceiver(t, func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mac := hmac.New(sha256.New, secretBytes)
		_, _ = fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("Webhook-Id"), request.Header.Get("Webhook-Timestamp"), body)
		assert.Equal(t, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), request.Header.Get("Webhook-Signature"))
		assert.JSONEq(t, `{"type": "participant.left", "timestamp": "2027-01-15T08:00:00Z", "data": {"room": "algebra.1",
			"room_instance": 7, "number": 3, "sequence": 5, "identity": "alice", "session_id": "s", "reason": "banned"}}`, string(body))
	})
	require.NoError(t, sender.Send(t.Context(), buildMessage(3)))
}

func TestIDIdentifiesTheWebhook(t *testing.T) {
	ids := make(chan string, 3)
	sender := startReceiver(t, func(_ http.ResponseWriter, request *http.Request) { ids <- request.Header.Get("Webhook-Id") })
	for _, number := range []uint64{1, 1, 2} {
		require.NoError(t, sender.Send(t.Context(), buildMessage(number)))
	}
	firstID := <-ids
	require.Regexp(t, `^msg_[0-9a-f]{32}$`, firstID)
	require.Equal(t, firstID, <-ids)
	require.NotEqual(t, firstID, <-ids)
}

func TestRedirectIsAFailure(t *testing.T) {
	sender := startReceiver(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/hook" {
			http.Redirect(response, request, "/other", http.StatusTemporaryRedirect)
		}
	})
	require.ErrorContains(t, sender.Send(t.Context(), buildMessage(1)), "status 307")
}

func TestErrorsDoNotQuoteTheURL(t *testing.T) {
	sendErr := startReceiver(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }).Send(t.Context(), buildMessage(1))
	parseErr := webhook.ValidateURL("ftp://user:hunter2@127.0.0.1")
	for _, err := range []error{sendErr, parseErr} {
		require.Error(t, err)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
