package promises_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// webhookFailureRate is the fraction of webhooks that the receiver answers with 500.
const webhookFailureRate = 0.02

// receiver is the backend's webhook endpoint.
type receiver struct {
	run      *run
	server   *httptest.Server
	verifier *standardwebhooks.Webhook

	mutex            sync.Mutex
	random           generator
	acceptedTrackIDs map[string]bool
}

func newReceiver(run *run) *receiver {
	r := &receiver{run: run, random: newGenerator("receiver"), acceptedTrackIDs: map[string]bool{}}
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
	var message struct {
		Data struct {
			Room  string
			Track struct{ ID string }
		}
	}
	if !assert.NoError(r.run.t, json.Unmarshal(body, &message)) || !assert.NotEmpty(r.run.t, message.Data.Room, "%s", body) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	webhook := history.Webhook{
		ID: request.Header.Get("Webhook-Id"), Body: string(body),
		IsAuthentic: r.verifier.Verify(body, request.Header) == nil, IsAccepted: r.random.Float64() >= webhookFailureRate,
	}
	r.run.recorder.RecordWebhook(message.Data.Room, webhook)
	if webhook.IsAccepted {
		r.acceptedTrackIDs[message.Data.Track.ID] = true
	} else {
		response.WriteHeader(http.StatusInternalServerError)
	}
}

func (r *receiver) hasAcceptedTrack(trackID string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.acceptedTrackIDs[trackID]
}
