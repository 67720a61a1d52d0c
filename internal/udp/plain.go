//go:build unix

package udp

import (
	"errors"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// WriteTo sends one datagram. It blocks while the socket's buffer is full.
func (s *Socket) WriteTo(datagram []byte, address netip.AddrPort) error {
	var destination unix.Sockaddr
	if ip := address.Addr(); ip.Is4() {
		destination = &unix.SockaddrInet4{Addr: ip.As4(), Port: int(address.Port())}
	} else {
		destination = &unix.SockaddrInet6{Addr: ip.As16(), Port: int(address.Port())}
	}
	return callWithDescriptor(s.rawConn, func(descriptor int) error { return unix.Sendto(descriptor, datagram, 0, destination) })
}

type plainReader struct {
	rawConn   syscall.RawConn
	buffer    [MaxDatagramBytes]byte
	datagrams [1]Datagram
}

func (r *plainReader) readBatch() (datagrams []Datagram, hasMore bool, err error) {
	var byteCount int
	var source unix.Sockaddr
	err = callWithDescriptor(r.rawConn, func(descriptor int) (err error) {
		byteCount, source, err = unix.Recvfrom(descriptor, r.buffer[:], unix.MSG_DONTWAIT)
		return err
	})
	switch source := source.(type) {
	case *unix.SockaddrInet4:
		r.datagrams[0].Source = netip.AddrPortFrom(netip.AddrFrom4(source.Addr), uint16(source.Port))
	case *unix.SockaddrInet6:
		r.datagrams[0].Source = netip.AddrPortFrom(netip.AddrFrom16(source.Addr), uint16(source.Port))
	default:
		if errors.Is(err, unix.EAGAIN) {
			err = nil
		}
		return nil, false, err
	}
	r.datagrams[0].Data = r.buffer[:byteCount]
	return r.datagrams[:], true, nil
}

type plainWriter struct {
	socket *Socket
}

func (w plainWriter) writeMessages(messages []message) (failedDatagramCount int) {
	for _, m := range messages {
		for datagram := range slices.Chunk(m.data, m.segmentBytes) {
			if w.socket.WriteTo(datagram, m.address) != nil {
				failedDatagramCount++
			}
		}
	}
	return failedDatagramCount
}
