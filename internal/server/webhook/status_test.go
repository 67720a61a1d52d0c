package webhook_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/webhook"
)

func TestResponseIsClassifiedByStatusAndRetryAfter(t *testing.T) {
	for _, test := range []struct {
		status        int
		retryAfter    string
		isRefusal     bool
		expectedDelay time.Duration
	}{
		{204, "", false, 0},
		{400, "", true, 0},
		{422, "soon", true, 0},
		{401, "", false, 0},
		{413, "120", false, 2 * time.Minute},
		{429, "-120", false, 0},
		{500, "", false, 0},
		{503, time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), false, time.Hour},
	} {
		err := startReceiver(t, func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("Retry-After", test.retryAfter)
			response.WriteHeader(test.status)
		}).Send(t.Context(), buildMessage(1))
		require.Equal(t, test.isRefusal, webhook.IsRefusal(err), test)
		require.Equal(t, test.expectedDelay, webhook.GetRetryAfter(err).Round(time.Minute), test)
	}
}
