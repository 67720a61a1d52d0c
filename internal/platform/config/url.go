package config

import (
	"net/url"
	"slices"
	"strconv"
)

// ParseURL accepts a URL with one of schemes, a host, and either no port or one from 1 to 65535.
func ParseURL(text string, schemes ...string) (parsed *url.URL, isValid bool) {
	parsed, err := url.Parse(text)
	if err != nil || !slices.Contains(schemes, parsed.Scheme) || parsed.Hostname() == "" {
		return nil, false
	}
	port, err := strconv.ParseUint(parsed.Port(), 10, 16)
	return parsed, parsed.Port() == "" || err == nil && port != 0
}
