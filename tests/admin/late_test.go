package admin_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

func (c *testCluster) newAdminForwarder() http.Handler {
	target, err := url.Parse(c.Nodes[2].AdminURL)
	require.NoError(c.t, err)
	return httputil.NewSingleHostReverseProxy(target)
}

// abandonCommand runs a command through a proxy that answers 504 in place of forwarding the first request that
// could change something. deliverRequest forwards that request, and waits for its response.
func (c *testCluster) abandonCommand(arguments ...string) (deliverRequest func()) {
	forwarder, delayed := c.newAdminForwarder(), make(chan *http.Request, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Rsfu-Precondition") == "0" {
			forwarder.ServeHTTP(response, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		copied := httptest.NewRequest(request.Method, request.RequestURI, bytes.NewReader(body))
		maps.Copy(copied.Header, request.Header)
		delayed <- copied
		response.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	output, _ := c.attemptCommand(append(arguments, "--admin-url", proxy.URL)...)
	require.Contains(c.t, output, "504")
	return func() { forwarder.ServeHTTP(httptest.NewRecorder(), <-delayed) }
}

func TestAbandonedCommandDoesNotUndoALaterOne(t *testing.T) {
	c := startCluster(t)
	c.joinParticipant("tutor")
	c.runCommand("room", "ban", roomName, "student")
	for _, test := range []struct {
		abandoned, later, read []string
		expected               string
	}{
		{[]string{"room", "unban", roomName, "student"}, []string{"room", "ban", roomName, "student"}, []string{"room", "restrictions", roomName}, `"banned": true`},
		{[]string{"room", "move", roomName, "node-1"}, []string{"room", "move", roomName, "node-2"}, []string{"room", "show", roomName}, `"node": "node-2"`},
		{[]string{"node", "undrain", "node-1"}, []string{"node", "drain", "node-1"}, []string{"node", "show", "node-1"}, `"draining": true`},
		{[]string{"room", "force-delete", roomName}, []string{"room", "ban", roomName, "visitor"}, []string{"room", "restrictions", roomName}, "visitor"},
		{[]string{"room", "close", roomName}, []string{"room", "mute", roomName, "guest", "--kinds", "audio"}, []string{"room", "restrictions", roomName}, "guest"},
		{[]string{"room", "force-delete", roomName}, []string{"room", "mute", roomName, "parent", "--kinds", "audio"}, []string{"room", "restrictions", roomName}, "parent"},
	} {
		deliverRequest := c.abandonCommand(test.abandoned...)
		c.runCommand(test.later...)
		deliverRequest()
		output, _ := c.attemptCommand(append(test.read, "--json")...)
		t.Run(test.abandoned[1], func(t *testing.T) { require.Contains(t, output, test.expected) })
	}
}

func TestAbandonedDrainDoesNotDrainTheRestartedNode(t *testing.T) {
	c := startCluster(t)
	node := c.Nodes[0]
	first := runJSONCommand[admin.Node](c, "node", "show", node.Name)
	deliverRequest := c.abandonCommand("node", "drain", node.Name)
	node.Kill()
	require.NoError(t, node.Start(t.Context()))
	waitUntil(t, "the node has a new incarnation", func() bool {
		return runJSONCommand[admin.Node](c, "node", "show", node.Name).Incarnation != first.Incarnation
	})
	deliverRequest()
	require.False(t, runJSONCommand[admin.Node](c, "node", "show", node.Name).Draining)
}

func TestBanOverASlowLinkOpensTheRoom(t *testing.T) {
	c := startCluster(t)
	forwarder := c.newAdminForwarder()
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(1200 * time.Millisecond)
		forwarder.ServeHTTP(response, request)
	}))
	defer proxy.Close()
	c.runCommand("room", "ban", roomName, "student", "--admin-url", proxy.URL)
}

// abandonPlainRequest sends a request without a precondition through a proxy that forwards the first forwardedCount
// requests, and answers the next with 504. deliverRequest forwards that one, and waits for its response.
func (c *testCluster) abandonPlainRequest(method, path, body string, forwardedCount int) (deliverRequest func()) {
	forwarder, delayed := c.newAdminForwarder(), make(chan *http.Request, 1)
	var requestCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= int64(forwardedCount) {
			forwarder.ServeHTTP(response, request)
			return
		}
		copied := httptest.NewRequest(request.Method, request.RequestURI, strings.NewReader(body))
		maps.Copy(copied.Header, request.Header)
		delayed <- copied
		response.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer proxy.Close()
	require.Equal(c.t, http.StatusGatewayTimeout, c.sendPlainRequest(proxy.URL, method, path, body))
	return func() { forwarder.ServeHTTP(httptest.NewRecorder(), <-delayed) }
}

func (c *testCluster) sendPlainRequest(baseURL, method, path, body string) (status int) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, baseURL+"/v1/rooms/"+url.PathEscape(roomName)+path, strings.NewReader(body))
	require.NoError(c.t, err)
	token, err := admin.DeriveToken(c.Key)
	require.NoError(c.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestAbandonedPlainRequestDoesNotUndoALaterOne(t *testing.T) {
	c := startCluster(t)
	c.joinParticipant("tutor")
	ban, unban := [3]string{"PUT", "/bans/student"}, [3]string{"DELETE", "/bans/student"}
	for forwardedCount := range 2 {
		for _, test := range []struct{ abandoned, later [3]string }{
			{unban, ban},
			{[3]string{"PUT", "/participants/guest/grants", `{"publish": ["audio"]}`}, [3]string{"PUT", "/participants/guest/grants", `{}`}},
			{[3]string{"POST", "/close"}, [3]string{"POST", "/participants/parent/mute", `{"kinds": ["audio"]}`}},
			{[3]string{"POST", "/force-delete"}, unban},
			{ban, unban},
		} {
			deliverRequest := c.abandonPlainRequest(test.abandoned[0], test.abandoned[1], test.abandoned[2], forwardedCount)
			require.Equal(t, http.StatusOK, c.sendPlainRequest(c.Nodes[1].AdminURL, test.later[0], test.later[1], test.later[2]), test)
			expected := c.runCommand("room", "restrictions", roomName, "--json")
			deliverRequest()
			require.Equal(t, expected, c.runCommand("room", "restrictions", roomName, "--json"), "%v after %d requests", test, forwardedCount)
		}
	}
}
