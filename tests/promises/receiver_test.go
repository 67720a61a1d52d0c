package promises_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/tests/promises/history"
)

// webhookFailureRate is the fraction of webhooks that the receiver answers with 500.
const webhookFailureRate = 0.02

// receiver is the backend's webhook endpoint.
type receiver struct {
	run      *run
	server   *httptest.Server
	verifier *standardwebhooks.Webhook

	mutex          sync.Mutex
	random         generator
	webhooksByRoom map[string][]history.Webhook
}

func newReceiver(run *run) *receiver {
	r := &receiver{run: run, random: newGenerator("receiver"), webhooksByRoom: map[string][]history.Webhook{}}
	r.server = httptest.NewUnstartedServer(r)
	run.t.Cleanup(r.server.Close)
	return r
}

func (r *receiver) getURL() string {
	return "http://" + r.server.Listener.Addr().String()
}

func (r *receiver) startServing(secret string) {
	var err error
	r.verifier, err = standardwebhooks.NewWebhook(secret)
	require.NoError(r.run.t, err)
	r.server.Start()
}

func (r *receiver) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		response.WriteHeader(http.StatusInternalServerError)
		return
	}
	var message struct{ Data struct{ Room string } }
	assert.NoError(r.run.t, json.Unmarshal(body, &message))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	webhook := history.Webhook{
		At: r.run.readClock(), ID: request.Header.Get("Webhook-Id"), Body: string(body),
		IsAuthentic: r.verifier.Verify(body, request.Header) == nil, IsAccepted: r.random.Float64() >= webhookFailureRate,
	}
	r.webhooksByRoom[message.Data.Room] = append(r.webhooksByRoom[message.Data.Room], webhook)
	if !webhook.IsAccepted {
		response.WriteHeader(http.StatusInternalServerError)
	}
}

func (r *receiver) listWebhooks(roomName string) []history.Webhook {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.webhooksByRoom[roomName])
}
