package netem

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startTestProxy(t *testing.T, config ProxyConfig) *Proxy {
	proxy, err := StartProxy(config)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	return proxy
}

func TestProxyHoldsDataAndResetDuringPartition(t *testing.T) {
	var gate Gate
	listener := listenTCP(t)
	client, err := net.Dial("tcp", startTestProxy(t, ProxyConfig{Target: listener.Addr().String(), Gate: &gate}).Address())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)

	gate.Block()
	writeText(t, client, "delayed")
	requireSilence(t, server)
	gate.Unblock()
	requireText(t, server, "delayed")

	gate.Block()
	resetConn(server)
	requireSilence(t, client)
	gate.Unblock()
	_, err = readText(client, deliveryTimeout)
	assert.ErrorIs(t, err, syscall.ECONNRESET)
}

// requestEcho posts a body through proxy on a new connection and checks that it comes back.
func requestEcho(t *testing.T, proxy *Proxy, userAgent string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+proxy.Address(), strings.NewReader("body"))
	require.NoError(t, err)
	request.Header.Set("User-Agent", userAgent)
	request.Close = true
	response, err := new(http.Transport).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.Equal(t, "body", string(body))
	return err
}

func TestHTTPProxyHangsInPartitionAndResetsForDeadTarget(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body)
	}))
	defer server.Close()
	var target, source Gate
	proxy := startTestProxy(t, ProxyConfig{
		Target: server.Listener.Addr().String(), Gate: &target, SourceGates: map[string]*Gate{"isolated": &source},
	})
	require.NoError(t, requestEcho(t, proxy, "isolated", deliveryTimeout))

	source.Incoming.Block()
	target.Outgoing.Block()
	require.NoError(t, requestEcho(t, proxy, "isolated", deliveryTimeout))
	source.Outgoing.Block()
	require.ErrorIs(t, requestEcho(t, proxy, "isolated", silenceTimeout), context.DeadlineExceeded)
	require.NoError(t, requestEcho(t, proxy, "other", deliveryTimeout))
	target.Block()
	require.ErrorIs(t, requestEcho(t, proxy, "other", silenceTimeout), context.DeadlineExceeded)
	target.Unblock()

	server.Close()
	require.ErrorIs(t, requestEcho(t, proxy, "other", deliveryTimeout), syscall.ECONNRESET)
	require.ErrorIs(t, requestEcho(t, proxy, "isolated", silenceTimeout), context.DeadlineExceeded)
}
