package webhook

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
)

const proxyAddress = "proxy.invalid:3128"

// TestMain sets the proxy first, because net/http reads the environment once. Requests to loopback ignore it.
func TestMain(m *testing.M) {
	if err := errors.Join(os.Setenv("HTTPS_PROXY", proxyAddress), os.Setenv("NO_PROXY", "direct.invalid")); err != nil {
		panic(err)
	}
	m.Run()
}

func TestProxyIsTakenFromTheEnvironment(t *testing.T) {
	for receiverURL, expected := range map[string]string{"https://receiver.invalid": proxyAddress, "https://direct.invalid": "direct.invalid:443"} {
		sender, err := NewSender(receiverURL, auth.GenerateKey())
		require.NoError(t, err)
		sender.client.Transport.(*http.Transport).DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
			return nil, errors.New("dialed " + address)
		}
		require.ErrorContains(t, sender.Send(t.Context(), Message{}), "dialed "+expected)
	}
}
