package netem

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
)

// source is a client's attachment to one network.
type source struct {
	// filter is crossed by all its sockets, and datagramFilter by those for UDP.
	filter, datagramFilter Filter
	loopbackIP             netip.Addr
}

func newSource(random *rand.Rand, isUDPBlocked bool) *source {
	drawOctet := func() byte { return byte(1 + random.IntN(254)) }
	s := &source{loopbackIP: netip.AddrFrom4([4]byte{127, drawOctet(), drawOctet(), drawOctet()})}
	if isUDPBlocked {
		s.datagramFilter.Block()
	}
	return s
}

// dialDatagram binds loopbackIP for a loopback destination, because one address has too few ports for
// a large run. Only Linux routes all of 127.0.0.0/8. TCP needs no such address: it reuses a port for
// each destination.
func (s *source) dialDatagram(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if destination, err := netip.ParseAddrPort(address); err == nil && runtime.GOOS == "linux" && destination.Addr().Is4() && destination.Addr().IsLoopback() {
		dialer.LocalAddr = &net.UDPAddr{IP: s.loopbackIP.AsSlice()}
	}
	return dialer.DialContext(ctx, network, address)
}
