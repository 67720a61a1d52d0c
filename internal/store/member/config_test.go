package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestValidateNamesTheInvalidValue(t *testing.T) {
	for expectedError, invalidate := range map[string]func(*Config){
		`"z" is not among the members`: func(c *Config) { c.Name = "z" },
		`member name "x=y"`:            func(c *Config) { c.Members["x=y"] = "x:1" },
		`address "b" of member "b"`:    func(c *Config) { c.Members["b"] = "b" },
		`address "b:0" of member "b"`:  func(c *Config) { c.Members["b"] = "b:0" },
		`the same peer address "a:1"`:  func(c *Config) { c.Members["b"] = "a:1" },
		`client address "0.0.0.0:2"`:   func(c *Config) { c.AdvertisedAddress = "0.0.0.0:2" },
		"election timeout 1ms":         func(c *Config) { c.ElectionTimeout = time.Millisecond },
		"history retention 0s":         func(c *Config) { c.HistoryRetention = 0 },
		"quota-mib is -1":              func(c *Config) { c.QuotaMiB = -1 },
		"quota-mib is 8193":            func(c *Config) { c.QuotaMiB = 8193 },
	} {
		config := Config{
			Name: "a", Members: map[string]string{"a": "a:1"}, AdvertisedAddress: "a:2", TLSDirectory: "tls",
			ElectionTimeout: time.Second, HistoryRetention: time.Second,
		}
		require.NoError(t, config.validate())
		invalidate(&config)
		require.ErrorContains(t, config.validate(), expectedError)
	}
}

func TestPlaintextRequiresLoopback(t *testing.T) {
	for address, apply := range map[string]func(*Config, string){
		"0.0.0.0:1":       func(c *Config, address string) { c.ListenAddress = address },
		":2":              func(c *Config, address string) { c.PeerListenAddress = address },
		"192.0.2.1:1":     func(c *Config, address string) { c.AdvertisedAddress = address },
		"store.example:2": func(c *Config, address string) { c.Members["b"] = address },
	} {
		config := Config{
			Name: "a", Members: map[string]string{"a": "localhost:2"},
			ListenAddress: "[::1]:1", AdvertisedAddress: "[::1]:1", PeerListenAddress: "127.0.0.1:2",
			ElectionTimeout: time.Second, HistoryRetention: time.Second,
		}
		require.NoError(t, config.validate())
		apply(&config, address)
		require.ErrorContains(t, config.validate(), address+`" is not on loopback`)
		config.TLSDirectory = "tls"
		require.NoError(t, config.validate())
	}
}
