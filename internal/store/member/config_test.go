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
	} {
		config := Config{
			Name: "a", Members: map[string]string{"a": "a:1"}, AdvertisedAddress: "a:2",
			ElectionTimeout: time.Second, HistoryRetention: time.Second,
		}
		require.NoError(t, config.validate())
		invalidate(&config)
		require.ErrorContains(t, config.validate(), expectedError)
	}
}
