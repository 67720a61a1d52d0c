package netem

import (
	"bytes"
	"context"
	"errors"
	"net"
)

// maxListenAttempts bounds the search for a port number that is free for both TCP and UDP.
const maxListenAttempts = 20

// listenOnFreePort returns a UDP socket with the address of listener, or nil unless needsSocket is true.
func listenOnFreePort(needsSocket bool) (listener net.Listener, socket net.PacketConn, err error) {
	for range maxListenAttempts {
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil || !needsSocket {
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
		route := path{&p.config.Gate.Incoming}
		source, _, _ := bytes.Cut(buffer[:size], []byte("\n"))
		if gate := p.config.SourceGates[string(source)]; gate != nil {
			route = append(route, &gate.Outgoing)
		}
		if route.isOpen() {
			_, _ = socket.WriteTo(buffer[:size], target)
		}
	}
}
