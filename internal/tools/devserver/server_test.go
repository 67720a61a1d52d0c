package devserver_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/tools/devserver"
)

type fakeProcess struct{ stopped, paused atomic.Bool }

func (p *fakeProcess) Start(context.Context) error     { p.stopped.Store(false); return nil }
func (p *fakeProcess) Terminate(context.Context) error { p.Kill(); return nil }
func (p *fakeProcess) Kill()                           { p.stopped.Store(true) }
func (p *fakeProcess) Pause()                          { p.paused.Store(true) }
func (p *fakeProcess) Resume()                         { p.paused.Store(false) }
func (p *fakeProcess) IsRunning() bool                 { return !p.stopped.Load() }
func (p *fakeProcess) IsActive() bool                  { return p.IsRunning() && !p.paused.Load() }

type fixture struct {
	t       *testing.T
	url     string
	process fakeProcess
}

// startServer returns once the server has seen the room "algebra", and the creation and deletion of another.
func startServer(t *testing.T) *fixture {
	f, watched, served := &fixture{t: t}, make(chan struct{}), make(chan error)
	server, err := devserver.Listen(0, devserver.Config{
		Key:   auth.GenerateKey(),
		Nodes: []devserver.Node{{Name: "node-0", URL: "ws://node-0", Process: &f.process}},
		Watches: []devserver.Watch{func(ctx context.Context, handle func(store.Update)) error {
			algebra := store.Ownership{Room: "algebra", Epoch: 7, Reason: "create"}
			algebra.Owner.Name = "node-0"
			handle(store.Update{Reset: true, Ownerships: []store.Ownership{algebra, {Room: "biology", Epoch: 8}}})
			handle(store.Update{Ownerships: []store.Ownership{{Room: "biology"}}})
			close(watched)
			<-ctx.Done()
			return ctx.Err()
		}},
	})
	require.NoError(t, err)
	go func() { served <- server.Serve(t.Context()) }()
	t.Cleanup(func() { assert.NoError(t, <-served) })
	<-watched
	f.url = server.URL()
	return f
}

func (f *fixture) sendRequest(method, path, body string, header http.Header) (status int, responseBody string) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header, request.Host = header, header.Get("Host")
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

func TestClusterStatusFollowsNodeActions(t *testing.T) {
	f := startServer(t)
	for _, step := range []struct{ action, state string }{{"pause", "paused"}, {"resume", "running"}, {"kill", "stopped"}, {"restart", "running"}} {
		status, _ := f.sendRequest(http.MethodPost, "/api/nodes/node-0/"+step.action, "", nil)
		require.Equal(t, http.StatusOK, status)
		_, body := f.sendRequest(http.MethodGet, "/api/cluster", "", nil)
		assert.JSONEq(t, `{"nodes": [{"name": "node-0", "state": "`+step.state+`"}],
			"rooms": [{"name": "algebra", "owner": "node-0", "epoch": 7, "reason": "create"}]}`, body)
	}
}

func TestRequestsFromOtherOriginsAreRefused(t *testing.T) {
	f := startServer(t)
	for _, header := range []http.Header{
		{"Sec-Fetch-Site": {"cross-site"}},
		{"Sec-Fetch-Site": {"same-site"}},
		{"Origin": {"http://localhost:1"}},
		{"Sec-Fetch-Site": {"same-origin"}, "Host": {"other.test"}},
	} {
		for _, path := range []string{"/api/nodes/node-0/kill", "/api/token"} {
			status, _ := f.sendRequest(http.MethodPost, path, `{"room": "algebra", "identity": "ada"}`, header)
			assert.Equal(t, http.StatusForbidden, status, "%s with %v", path, header)
		}
	}
	assert.True(t, f.process.IsRunning())
}

func TestTokenComesWithTheNodeURLs(t *testing.T) {
	_, body := startServer(t).sendRequest(http.MethodPost, "/api/token", `{"room": "algebra", "identity": "ada"}`, nil)
	var document struct {
		Token string
		URLs  []string
	}
	require.NoError(t, json.Unmarshal([]byte(body), &document))
	assert.Len(t, strings.Split(document.Token, "."), 3)
	assert.Equal(t, []string{"ws://node-0"}, document.URLs)
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	f := startServer(t)
	for _, test := range []struct{ path, body, expected string }{
		{"/api/nodes/node-9/kill", "", `node "node-9"`},
		{"/api/nodes/node-0/wipe", "", `action is "wipe"`},
		{"/api/token", "{", "request body"},
		{"/api/token", `{"room": "algebra"}`, "identity"},
	} {
		status, body := f.sendRequest(http.MethodPost, test.path, test.body, nil)
		assert.Contains(t, []int{http.StatusBadRequest, http.StatusNotFound}, status, test.path)
		assert.Contains(t, body, test.expected)
	}
}
