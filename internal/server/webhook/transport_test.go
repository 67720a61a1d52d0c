package webhook

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
)

func TestStalledHandshakesReleaseTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, err := NewSender("https://127.0.0.1", auth.GenerateKey())
		require.NoError(t, err)
		var dialCount atomic.Int64
		sender.client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			connection, remoteEnd := net.Pipe()
			t.Cleanup(func() { _ = remoteEnd.Close() })
			return connection, nil
		}
		var sends sync.WaitGroup
		for range maxConnections {
			sends.Go(func() { assert.Error(t, sender.Send(t.Context(), Message{})) })
		}
		sends.Wait()
		require.Error(t, sender.Send(t.Context(), Message{}))
		require.EqualValues(t, maxConnections+1, dialCount.Load())
	})
}

func TestConnectionOfAnUnansweredAttemptIsNotReused(t *testing.T) {
	ctx, cancelFirstAttempt := context.WithCancel(t.Context())
	defer cancelFirstAttempt()
	clientAddresses, done := make(chan string, 2), make(chan struct{})
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		clientAddresses <- request.RemoteAddr
		if ctx.Err() == nil {
			cancelFirstAttempt()
			<-done
		}
	}))
	receiver.EnableHTTP2 = true
	receiver.StartTLS()
	defer receiver.Close()
	defer close(done)

	sender, err := NewSender(receiver.URL, auth.GenerateKey())
	require.NoError(t, err)
	transport := sender.client.Transport.(*http.Transport)
	transport.CloseIdleConnections() // This selects the protocols, which a custom TLSClientConfig would change.
	if transport.TLSClientConfig == nil {
		transport.TLSClientConfig = &tls.Config{}
	}
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	transport.TLSClientConfig.RootCAs.AddCert(receiver.Certificate())

	require.Error(t, sender.Send(ctx, Message{}))
	require.NoError(t, sender.Send(t.Context(), Message{}))
	firstAddress := <-clientAddresses
	require.NotEqual(t, firstAddress, <-clientAddresses)
}
