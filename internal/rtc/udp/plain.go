//go:build unix

package udp

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// WriteTo sends one datagram, through the sockets that ShareSendBuffers has linked to s if its own buffer is full.
// It does not wait for space, because datagrams to an unreachable neighbor occupy the buffer for seconds.
func (s *Socket) WriteTo(datagram []byte, route Route) error {
	err := s.sendDatagram(datagram, route)
	for other := s.next; errors.Is(err, unix.EAGAIN) && other != nil && other != s; other = other.next {
		err = other.sendDatagram(datagram, route)
	}
	return err
}

// ShareSendBuffers takes sockets with one local address, before their first write.
func ShareSendBuffers(sockets []*Socket) {
	for index, socket := range sockets {
		socket.next = sockets[(index+1)%len(sockets)]
	}
}

func (s *Socket) sendDatagram(datagram []byte, route Route) error {
	var destination unix.Sockaddr
	if ip := route.Addr(); ip.Is4() {
		destination = &unix.SockaddrInet4{Addr: ip.As4(), Port: int(route.Port())}
	} else {
		destination = &unix.SockaddrInet6{Addr: ip.As16(), Port: int(route.Port())}
	}
	return callWithDescriptor(s.rawConn, func(descriptor int) error {
		return unix.Sendmsg(descriptor, datagram, []byte(route.getSourceControl()), destination, unix.MSG_DONTWAIT)
	})
}

type plainReader struct {
	rawConn   syscall.RawConn
	buffer    [MaxDatagramBytes]byte
	control   [maxAddressControlBytes]byte
	routes    routeCache
	datagrams [1]Datagram
}

func (r *plainReader) readBatch() (datagrams []Datagram, hasMore bool, err error) {
	var byteCount, controlBytes int
	var source unix.Sockaddr
	err = callWithDescriptor(r.rawConn, func(descriptor int) (err error) {
		byteCount, controlBytes, _, source, err = unix.Recvmsg(descriptor, r.buffer[:], r.control[:], unix.MSG_DONTWAIT)
		return err
	})
	var remote netip.AddrPort
	switch source := source.(type) {
	case *unix.SockaddrInet4:
		remote = netip.AddrPortFrom(netip.AddrFrom4(source.Addr), uint16(source.Port))
	case *unix.SockaddrInet6:
		remote = netip.AddrPortFrom(netip.AddrFrom16(source.Addr), uint16(source.Port))
	default:
		if errors.Is(err, unix.EAGAIN) {
			err = nil
		}
		return nil, false, err
	}
	r.datagrams[0] = Datagram{Source: r.routes.getRoute(remote, r.control[:controlBytes]), Data: r.buffer[:byteCount]}
	return r.datagrams[:], true, nil
}

type plainWriter struct {
	socket *Socket
}

func (w plainWriter) writeMessages(messages []message) (failedDatagramCount int) {
	for _, m := range messages {
		for datagram := range slices.Chunk(m.data, m.segmentBytes) {
			if w.socket.WriteTo(datagram, m.route) != nil {
				failedDatagramCount++
			}
		}
	}
	return failedDatagramCount
}
