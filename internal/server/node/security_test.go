package node

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/signaling"
)

var (
	testProxies   = signaling.Proxies{netip.MustParsePrefix("192.0.2.0/24")}
	publicAddress = netip.MustParseAddrPort("192.0.2.1:7000")
)

func TestAddressOffLoopbackRequiresTLS(t *testing.T) {
	for expected, modifyConfig := range map[string]func(*Config){
		"signaling-certificate-file or trusted-proxies is required": func(c *Config) { c.ListenAddress = publicAddress },
		"advertise-url is required":                                 func(c *Config) { c.ListenAddress, c.TrustedProxies = publicAddress, testProxies },
		"peer-listen 192.0.2.1:7000 is not on loopback":             func(c *Config) { c.PeerListenAddress = publicAddress },
		"admin-listen 192.0.2.1:7000 is not on loopback":            func(c *Config) { c.AdminListenAddress = publicAddress },
		"store store.example:2379 is not on loopback":               func(c *Config) { c.StoreEndpoints[1] = "store.example:2379" },
	} {
		config := newValidConfig()
		config.StoreEndpoints = []string{"localhost:2379", "[::1]:2379"}
		require.NoError(t, config.checkPrivateAddresses())
		modifyConfig(&config)
		require.ErrorContains(t, config.resolve(), expected)
		config.TLSDirectory, config.SignalingCertificateFile = "tls", "public.pem"
		require.NoError(t, config.resolve())
	}
}

func TestAdvertisedSchemesFollowTLS(t *testing.T) {
	config := newValidConfig()
	config.ListenAddress, config.TLSDirectory, config.SignalingCertificateFile = publicAddress, "tls", "public.pem"
	require.NoError(t, config.resolve())
	require.Equal(t, "wss://192.0.2.1:7000", config.AdvertisedURL)
	require.Equal(t, "https://[::1]:7001", config.AdvertisedPeerURL)
	require.Empty(t, config.AllowedOrigins)

	config.AdvertisedURL, config.AdvertisedPeerURL = "ws://node", "http://node"
	err := config.resolve()
	require.ErrorContains(t, err, "expected wss://")
	require.ErrorContains(t, err, "expected https://")
}
