package signaling

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Proxies are the networks of reverse proxies that terminate TLS and append to X-Forwarded-For.
type Proxies []netip.Prefix

func (p Proxies) contains(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// findSource returns the client's address: the last hop that is not a trusted proxy. A client can
// forge the hops before it. The result is zero if that hop is unknown or on loopback, where one
// address stands for any number of clients.
func (p Proxies) findSource(remoteAddress string, header http.Header) netip.Addr {
	hops := strings.Split(strings.Join(header.Values("X-Forwarded-For"), ","), ",")
	for _, hop := range slices.Backward(append(hops, remoteAddress)) {
		switch address := parseAddress(hop); {
		case p.contains(address):
		case address.IsLoopback():
			return netip.Addr{}
		default:
			return address
		}
	}
	return netip.Addr{}
}

// parseAddress accepts an IP address with or without a port, and returns zero for other text.
func parseAddress(text string) netip.Addr {
	text = strings.TrimSpace(text)
	address, _ := netip.ParseAddr(text)
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}
