package signaling

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Origin is the origin of pages that may connect, such as https://app.example.com. An asterisk matches
// any part of the host or port, and alone it matches every origin.
type Origin string

// LoopbackOrigins are the pages that this machine serves to itself.
var LoopbackOrigins = []Origin{"*://localhost", "*://localhost:*", "*://127.0.0.1", "*://127.0.0.1:*", "*://[::1]", "*://[::1]:*"}

var originSyntax = regexp.MustCompile(`^(\*|[a-z][a-z0-9+.-]*://[a-z0-9_.:*\[\]-]+)$`)

// UnmarshalText accepts an origin as a browser's address bar shows it, with or without the default port.
func (o *Origin) UnmarshalText(text []byte) error {
	origin := strings.TrimSuffix(strings.ToLower(string(text)), "/")
	switch {
	case !originSyntax.MatchString(origin):
		return fmt.Errorf("origin is %q, expected SCHEME://HOST, SCHEME://HOST:PORT or *", text)
	case strings.HasPrefix(origin, "https://"):
		origin = strings.TrimSuffix(origin, ":443")
	case strings.HasPrefix(origin, "http://"):
		origin = strings.TrimSuffix(origin, ":80")
	}
	*o = Origin(origin)
	return nil
}

// isOriginAllowed takes the Origin header, which only a browser sends.
func isOriginAllowed(origin string, allowed []Origin) bool {
	return origin == "" || slices.ContainsFunc(allowed, func(pattern Origin) bool {
		// originSyntax admits no malformed pattern.
		isMatch, _ := path.Match(strings.ReplaceAll(string(pattern), "[", `\[`), strings.ToLower(origin))
		return isMatch || pattern == "*"
	})
}
