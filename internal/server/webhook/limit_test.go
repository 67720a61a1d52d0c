package webhook

import (
	"context"
	"io"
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
		var mutex sync.Mutex
		startTime, failureCounts := time.Now(), map[time.Duration]int{}
		for range 300 {
			sends.Go(func() {
				assert.Error(t, sender.Send(t.Context(), Message{}))
				mutex.Lock()
				defer mutex.Unlock()
				failureCounts[time.Since(startTime)]++
			})
		}
		synctest.Wait()
		assert.Equal(t, int64(256), dialCount.Load())
		sends.Wait()
		require.Equal(t, map[time.Duration]int{15 * time.Second: 256, 30 * time.Second: 44}, failureCounts)
	})
}

func TestWaitForAConnectionDoesNotShortenTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, err := NewSender("http://127.0.0.1", auth.GenerateKey())
		require.NoError(t, err)
		var goroutines sync.WaitGroup
		sender.client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			connection, receiver := net.Pipe()
			goroutines.Go(func() { _, _ = io.Copy(io.Discard, receiver) })
			goroutines.Go(func() {
				time.Sleep(10 * time.Second)
				_, _ = io.WriteString(receiver, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
			})
			return connection, nil
		}
		var deliveredCount atomic.Int64
		for range 600 {
			goroutines.Go(func() {
				if sender.Send(t.Context(), Message{}) == nil {
					deliveredCount.Add(1)
				}
			})
		}
		goroutines.Wait()
		require.EqualValues(t, 600, deliveredCount.Load())
	})
}
