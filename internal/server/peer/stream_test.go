package peer

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/store"
)

func startStreamPeer(t *testing.T, hasTLS bool, services Services) (*Client, store.Node) {
	handler, err := NewHandler(clusterKey, "current", clusterStoreID, services)
	require.NoError(t, err)
	server, scheme, client := httptest.NewUnstartedServer(handler), "http://", newTestClient(t, clusterKey)
	if server.Config.HTTP2 = &ServerHTTP2Config; hasTLS {
		host := generateHost(t)
		server.Listener = tls.NewListener(server.Listener, EnableHTTP2(host.NewServerConfig()))
		scheme, client = "https://", newTLSClient(t, clusterKey, host.NewClientConfig())
	}
	server.Start()
	t.Cleanup(server.Close)
	return client, newProbe(scheme+server.Listener.Addr().String(), "current").Target
}

func runWithAndWithoutTLS(t *testing.T, run func(t *testing.T, hasTLS bool)) {
	t.Run("HTTP/1.1", func(t *testing.T) { run(t, false) })
	t.Run("HTTP/2", func(t *testing.T) { run(t, true) })
}

func TestStreamsCarryBothDirectionsAndEndWithTheirClient(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, hasTLS bool) {
		const streamCount = 20
		address := netip.MustParseAddrPort("[2001:db8::1]:5000")
		var served, opened sync.WaitGroup
		served.Add(streamCount)
		client, target := startStreamPeer(t, hasTLS, Services{ServeMediaStream: func(stream net.Conn, relayURL string, source netip.AddrPort) {
			defer served.Done()
			assert.Equal(t, "ws://relay", relayURL)
			assert.Equal(t, address, source)
			_, _ = io.Copy(stream, stream)
		}})
		for index := range byte(streamCount) {
			opened.Go(func() {
				stream := client.OpenMediaStream(t.Context(), target, "ws://relay", address)
				defer stream.Close()
				assert.NoError(t, stream.SetDeadline(time.Now().Add(time.Minute)))
				for round := range byte(3) {
					echo := make([]byte, 2)
					_, writeErr := stream.Write([]byte{index, round})
					_, readErr := io.ReadFull(stream, echo)
					assert.Equal(t, []byte{index, round}, echo, "write: %v, read: %v", writeErr, readErr)
				}
			})
		}
		opened.Wait()
		served.Wait()
		if hasTLS {
			require.EqualValues(t, 1, client.Stats().DialCount)
		}
	})
}

func TestStreamDeliversItsLastBytesOnlyFromTheExpectedIncarnation(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, hasTLS bool) {
		client, target := startStreamPeer(t, hasTLS, Services{ServeTunnel: func(stream net.Conn) { _, _ = stream.Write([]byte("last")) }})
		for incarnation, expected := range map[string]string{"current": "last", "previous": ""} {
			target.Incarnation = incarnation
			stream := client.OpenTunnel(t.Context(), target)
			text, err := io.ReadAll(stream)
			require.NoError(t, err)
			require.Equal(t, expected, string(text))
		}
	})
}
