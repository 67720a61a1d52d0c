package netem

import (
	"bytes"
	"context"
	"errors"
	"net"
	"time"
)

// maxListenAttempts bounds the search for a port number that is free for both TCP and UDP.
const maxListenAttempts = 20

// listenOnPort returns a UDP socket with the address of listener, or nil unless needsSocket is true.
func listenOnPort(address string, needsSocket bool) (listener net.Listener, socket net.PacketConn, err error) {
	for range maxListenAttempts {
		if listener, err = net.Listen("tcp", address); err != nil || !needsSocket {
			return listener, nil, err
		}
		if socket, err = net.ListenPacket("udp", listener.Addr().String()); err == nil {
			return listener, socket, nil
		}
		err = errors.Join(err, listener.Close())
	}
	return nil, nil, err
}

// relayDatagrams runs until ctx ends. A sender gets no ICMP error when the target's port is closed.
func (p *Proxy) relayDatagrams(ctx context.Context, socket net.PacketConn) {
	context.AfterFunc(ctx, func() { socket.Close() })
	target, err := net.ResolveUDPAddr("udp", p.config.Target)
	if err != nil {
		return
	}
	for buffer := make([]byte, 1<<16); ; {
		size, _, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		source, _, _ := bytes.Cut(buffer[:size], []byte("\n"))
		switch route, distantRTT := p.findRoute(string(source)); {
		case !route.isOpen():
		case distantRTT == 0:
			_, _ = socket.WriteTo(buffer[:size], target)
		default:
			delayed := bytes.Clone(buffer[:size])
			time.AfterFunc(distantRTT/2, func() { _, _ = socket.WriteTo(delayed, target) })
		}
	}
}
