package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/server/metrics"
)

func TestMonitoringOffLoopbackRequiresItsOwnToken(t *testing.T) {
	n := &node{
		config:  Config{Key: auth.GenerateKey(), AdminListenAddress: publicAddress},
		metrics: metrics.New(func() metrics.Snapshot { return metrics.Snapshot{} }),
	}
	handler, err := n.newMonitoringHandler()
	require.NoError(t, err)
	for _, path := range []string{"/metrics", "/debug/pprof/heap"} {
		assert.HTTPStatusCode(t, handler.ServeHTTP, http.MethodGet, path, nil, http.StatusUnauthorized)
		for purpose, expected := range map[string]int{MetricsPurpose: http.StatusOK, "peer": http.StatusUnauthorized} {
			token, err := n.config.Key.DeriveSecret(purpose)
			require.NoError(t, err)
			request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+token)
			handler.ServeHTTP(response, request)
			assert.Equal(t, expected, response.Code, purpose)
		}
	}
}
