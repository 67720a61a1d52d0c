package signaling

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

// dialWithHeader returns the status of a handshake, and leaves an accepted socket open.
func dialWithHeader(t *testing.T, url string, header http.Header) int {
	t.Helper()
	options := &websocket.DialOptions{Subprotocols: []string{protocol.Subprotocol}, HTTPHeader: header}
	socket, response, err := websocket.Dial(t.Context(), url, options) //nolint:bodyclose // Dial owns the body.
	require.NotNil(t, response, err)
	if err == nil {
		t.Cleanup(func() { _ = socket.CloseNow() })
	}
	return response.StatusCode
}

func TestOnlyAllowedOriginsConnect(t *testing.T) {
	origins := make([]Origin, 2)
	require.NoError(t, origins[0].UnmarshalText([]byte("https://App.example.com:443/")))
	require.NoError(t, origins[1].UnmarshalText([]byte("https://*.school.example")))
	server := httptest.NewServer(NewServer(Config{Limits: DefaultLimits, AllowedOrigins: append(origins, LoopbackOrigins...)}))
	t.Cleanup(server.Close)
	for expected, requestOrigins := range map[int][]string{
		http.StatusSwitchingProtocols: {"", "https://app.example.com", "https://a.school.example", "http://localhost:5173", "http://[::1]:8080", "http://127.0.0.1"},
		http.StatusForbidden:          {"null", "http://app.example.com", "https://app.example.com:8443", "https://otherschool.example", "http://localhost.example.com"},
	} {
		for _, origin := range requestOrigins {
			status := dialWithHeader(t, server.URL, http.Header{"Origin": {origin}})
			assert.Equal(t, expected, status, origin)
		}
	}
}

func TestInvalidOriginIsNamed(t *testing.T) {
	for _, text := range []string{"", "app.example.com", "https://app.example.com/class"} {
		assert.ErrorContains(t, new(Origin).UnmarshalText([]byte(text)), `origin is "`+text+`"`)
	}
}
