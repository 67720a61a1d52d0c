package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteIsRefusedJustAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := RefuseQueuedWrites(t.Context(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).(*pauseGuard)
		sendRequest := func(method string) int {
			response := httptest.NewRecorder()
			guard.ServeHTTP(response, httptest.NewRequest(method, "/", nil))
			return response.Code
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Equal(t, http.StatusOK, sendRequest(http.MethodDelete))

		guard.mutex.Lock()
		guard.checkedAt = guard.checkedAt.Add(-minPauseDuration)
		guard.mutex.Unlock()
		require.Equal(t, http.StatusServiceUnavailable, sendRequest(http.MethodDelete))
		require.Equal(t, http.StatusOK, sendRequest(http.MethodGet))
		time.Sleep(queueReadDuration)
		require.Equal(t, http.StatusOK, sendRequest(http.MethodDelete))
	})
}
