package forward

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/wovenleaf/rsfu/internal/rtc/udp"
)

// maxBindAttempts is how often the system may choose a port number that another protocol or family uses.
const maxBindAttempts = 20

// socketsPerAddress multiplies the kernel's buffer, which it limits per socket. With 4 MiB each, they
// hold what 800 participants send in 2 s.
const socketsPerAddress = 8

type listenFunc func(netip.AddrPort) (*udp.Socket, error)

// port is one port number, bound for UDP and TCP on each of the engine's addresses.
type port struct {
	number          uint16
	sockets         []*udp.Socket
	socketsByFamily [familyCount][]*udp.Socket
	listeners       []net.Listener
}

// clientAddress is where a client's datagrams come from.
type clientAddress struct {
	udp.Route
	// tcp is nil for UDP.
	tcp *tcpConnection
}

func openPort(config Config, listen listenFunc) (*port, error) {
	for attempt := 1; ; attempt++ {
		p := &port{number: config.Port}
		err := p.bindAddresses(config.BindIPs, listen)
		if err == nil {
			return p, nil
		}
		err = errors.Join(err, p.closeListeners(), p.closeSockets())
		if config.Port != 0 || !errors.Is(err, syscall.EADDRINUSE) || attempt == maxBindAttempts {
			return nil, err
		}
	}
}

// bindAddresses binds TCP first, which fails if another node has the port. Its UDP sockets would be shared.
func (p *port) bindAddresses(ips []netip.Addr, listen listenFunc) error {
	for _, ip := range ips {
		family := getFamily(ip)
		listener, err := net.Listen([familyCount]string{ipv4: "tcp4", ipv6: "tcp6"}[family], netip.AddrPortFrom(ip, p.number).String())
		if err != nil {
			return err
		}
		p.number, p.listeners = listener.Addr().(*net.TCPAddr).AddrPort().Port(), append(p.listeners, listener)
		for range socketsPerAddress {
			socket, err := listen(netip.AddrPortFrom(ip, p.number))
			if err != nil {
				return err
			}
			p.sockets, p.socketsByFamily[family] = append(p.sockets, socket), append(p.socketsByFamily[family], socket)
		}
		udp.ShareSendBuffers(p.sockets[len(p.sockets)-socketsPerAddress:])
	}
	return nil
}

func (p *port) closeListeners() (err error) {
	for _, listener := range p.listeners {
		err = errors.Join(err, listener.Close())
	}
	return err
}

func (p *port) closeSockets() (err error) {
	for _, socket := range p.sockets {
		err = errors.Join(err, socket.Close())
	}
	return err
}

// sendUnbatched sends a DTLS datagram. It may be called from any goroutine.
func (e *Engine) sendUnbatched(datagram []byte, address clientAddress) {
	if address.tcp != nil {
		address.tcp.WriteDatagram(datagram)
	} else if e.port.socketsByFamily[getFamily(address.Addr())][0].WriteTo(datagram, address.Route) != nil {
		e.incrementCounter(sendFailures)
	}
}
