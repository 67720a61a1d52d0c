package webhook

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
)

func TestUnresponsiveReceiverIsLimitedInConnectionsAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, err := NewSender("http://127.0.0.1", auth.GenerateKey())
		require.NoError(t, err)
		defer sender.client.CloseIdleConnections()
		var dialCount atomic.Int64
		sender.client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			connection, _ := net.Pipe()
			return connection, nil
		}
		var sends sync.WaitGroup
		startTime := time.Now()
		for range 300 {
			sends.Go(func() { assert.Error(t, sender.Send(t.Context(), Message{})) })
		}
		synctest.Wait()
		assert.Equal(t, int64(256), dialCount.Load())
		sends.Wait()
		require.Equal(t, 15*time.Second, time.Since(startTime))
	})
}
