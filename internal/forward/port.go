package forward

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/wovenleaf/rsfu/internal/udp"
)

// maxBindAttempts is how often the system may choose a port number that another protocol or family uses.
const maxBindAttempts = 20

type listenFunc func(netip.AddrPort) (*udp.Socket, error)

// port is one port number, bound for UDP and TCP on each of the engine's addresses.
type port struct {
	number          uint16
	sockets         []*udp.Socket
	socketsByFamily [familyCount]*udp.Socket
	listeners       []net.Listener
}

// clientAddress is where a client's datagrams come from.
type clientAddress struct {
	netip.AddrPort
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

func (p *port) bindAddresses(ips []netip.Addr, listen listenFunc) error {
	for _, ip := range ips {
		socket, err := listen(netip.AddrPortFrom(ip, p.number))
		if err != nil {
			return err
		}
		p.number, p.sockets, p.socketsByFamily[getFamily(ip)] = socket.LocalAddress().Port(), append(p.sockets, socket), socket
		listener, err := net.Listen([familyCount]string{ipv4: "tcp4", ipv6: "tcp6"}[getFamily(ip)], socket.LocalAddress().String())
		if err != nil {
			return err
		}
		p.listeners = append(p.listeners, listener)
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
	} else if e.port.socketsByFamily[getFamily(address.Addr())].WriteTo(datagram, address.AddrPort) != nil {
		e.incrementCounter(sendFailures)
	}
}
