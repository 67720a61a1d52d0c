package udp

import (
	"net"
	"net/netip"
	"unique"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	// maxAddressControlBytes holds an IP_PKTINFO or IPV6_PKTINFO control message.
	maxAddressControlBytes = 40
	// maxLocalAddressCount bounds a routeCache on a host that accepts a whole prefix.
	maxLocalAddressCount = 256
)

// Route is a remote address and the local IP that it talks to. Routes are comparable. One that was not
// received on a wildcard socket has no local IP, and uses that of the socket or the system's choice.
type Route struct {
	netip.AddrPort
	// sourceControl is the control message that sets a datagram's source to the local IP.
	sourceControl unique.Handle[string]
}

func (r Route) getSourceControl() string {
	if r.sourceControl == (unique.Handle[string]{}) {
		return ""
	}
	return r.sourceControl.Value()
}

// enableDestinationControl adds a control message with the destination IP to each received datagram.
func enableDestinationControl(conn *net.UDPConn, isIPv4 bool) error {
	if isIPv4 {
		return ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	}
	return ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
}

// routeCache maps the control message of a received datagram to that of a reply, whose encoding allocates.
type routeCache map[string]unique.Handle[string]

func (c routeCache) getRoute(remote netip.AddrPort, destinationControl []byte) Route {
	if len(destinationControl) == 0 {
		return Route{AddrPort: remote}
	}
	sourceControl, found := c[string(destinationControl)]
	if !found {
		if len(c) == maxLocalAddressCount {
			clear(c)
		}
		sourceControl = unique.Make(string(encodeSourceControl(destinationControl, remote.Addr().Is4())))
		c[string(destinationControl)] = sourceControl
	}
	return Route{remote, sourceControl}
}

// encodeSourceControl leaves out the interface index, so that the routing table chooses the reply's
// interface. It returns nil for a malformed destinationControl.
func encodeSourceControl(destinationControl []byte, isIPv4 bool) []byte {
	var receivedIPv4 ipv4.ControlMessage
	var receivedIPv6 ipv6.ControlMessage
	switch {
	case isIPv4 && receivedIPv4.Parse(destinationControl) == nil:
		return (&ipv4.ControlMessage{Src: receivedIPv4.Dst}).Marshal()
	case !isIPv4 && receivedIPv6.Parse(destinationControl) == nil:
		return (&ipv6.ControlMessage{Src: receivedIPv6.Dst}).Marshal()
	default:
		return nil
	}
}
