package node

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newValidConfig() Config {
	return Config{
		Name:              "node-1.example",
		ListenAddress:     netip.MustParseAddrPort("127.0.0.1:7000"),
		PeerListenAddress: netip.MustParseAddrPort("[::1]:7001"),
		ResumeWindow:      time.Second,
	}
}

func TestAdvertisedAddressesDefaultToListenAddresses(t *testing.T) {
	config := newValidConfig()
	require.NoError(t, config.resolve())
	require.Equal(t, "ws://127.0.0.1:7000", config.AdvertisedURL)
	require.Equal(t, "http://[::1]:7001", config.AdvertisedPeerURL)
}

func TestAdvertisedAddressesAllowWildcardListenAddresses(t *testing.T) {
	config := newValidConfig()
	config.ListenAddress, config.AdvertisedURL = netip.MustParseAddrPort("0.0.0.0:7000"), "wss://node.example/"
	config.TrustedProxies = testProxies
	require.NoError(t, config.resolve())
	require.Equal(t, "wss://node.example", config.AdvertisedURL)
}

func TestInvalidConfigNamesTheSetting(t *testing.T) {
	for expected, modifyConfig := range map[string]func(*Config){
		`name ""`:                           func(c *Config) { c.Name = "" },
		`name "a/b"`:                        func(c *Config) { c.Name = "a/b" },
		"resume-window is 0s":               func(c *Config) { c.ResumeWindow = 0 },
		"advertise-url is required":         func(c *Config) { c.ListenAddress = netip.MustParseAddrPort("[::1]:0") },
		"advertise-peer-url is required":    func(c *Config) { c.PeerListenAddress = netip.MustParseAddrPort("127.0.0.1:0") },
		`advertise-url is "http://node"`:    func(c *Config) { c.AdvertisedURL = "http://node" },
		`advertise-url is "ws://:7000"`:     func(c *Config) { c.AdvertisedURL = "ws://:7000" },
		`advertise-url is "127.0.0.1:7000"`: func(c *Config) { c.AdvertisedURL = "127.0.0.1:7000" },
		`advertise-url is "ws://a:99999"`:   func(c *Config) { c.AdvertisedURL = "ws://a:99999" },
		`advertise-url is "ws://a:0"`:       func(c *Config) { c.AdvertisedURL = "ws://a:0" },
		`advertise-url is "ws://0.0.0.0"`:   func(c *Config) { c.AdvertisedURL = "ws://0.0.0.0" },
		`peer-url is "http://[::]:7001"`:    func(c *Config) { c.AdvertisedPeerURL = "http://[::]:7001" },
		"webhook-url: expected":             func(c *Config) { c.WebhookURL = "http://a:99999/" },
		`advertise-peer-url is "ws://node"`: func(c *Config) { c.AdvertisedPeerURL = "ws://node" },
	} {
		config := newValidConfig()
		modifyConfig(&config)
		require.ErrorContains(t, config.resolve(), expected)
	}
}
