package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"github.com/wovenleaf/rsfu/internal/platform/fdtable"
	"github.com/wovenleaf/rsfu/internal/platform/tlsgate"
	"github.com/wovenleaf/rsfu/internal/server/heartbeat"
)

// ports are the listeners of an incarnation. admin is nil unless it is configured.
type ports struct {
	client, peer, admin net.Listener
	heartbeats          *heartbeat.Monitor
	// handshakes orders the TLS handshakes of client.
	handshakes *tlsgate.Gate
	cleanups   []func()
}

// open binds the listeners. The caller must call close, also after an error.
func (p *ports) open(config Config, credentials *credentials) error {
	client, err := p.listen("client", config.ListenAddress)
	if err != nil {
		return err
	}
	peer, err := p.listen("peer", config.PeerListenAddress)
	if err != nil {
		return err
	}
	// The first client to notice a crash must already find the peer port refusing.
	duplicate, err := fdtable.DuplicateToTop(peer)
	if err != nil {
		return fmt.Errorf("duplicate the peer port's descriptor: %w", err)
	}
	p.cleanups = append(p.cleanups, func() { _ = syscall.Close(duplicate) })
	if p.heartbeats, err = heartbeat.Listen(peer.Addr().(*net.TCPAddr).AddrPort(), config.Key); err != nil {
		return fmt.Errorf("open the peer port for heartbeats: %w", err)
	}
	p.cleanups = append(p.cleanups, p.heartbeats.Close)
	p.handshakes = &tlsgate.Gate{}
	p.client, p.peer = wrapWithTLS(client, p.handshakes.WrapConfig(credentials.signalingTLS)), wrapWithTLS(peer, credentials.peerTLS)
	if config.AdminListenAddress.IsValid() {
		admin, err := p.listen("admin", config.AdminListenAddress)
		if err != nil {
			return err
		}
		p.admin = wrapWithTLS(admin, credentials.adminTLS)
	}
	return nil
}

func (p *ports) listen(name string, address netip.AddrPort) (*net.TCPListener, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("open the %s port: %w", name, err)
	}
	p.cleanups = append(p.cleanups, func() { _ = listener.Close() })
	return listener, nil
}

func (p *ports) close() {
	for _, cleanup := range slices.Backward(p.cleanups) {
		cleanup()
	}
}

func wrapWithTLS(listener net.Listener, config *tls.Config) net.Listener {
	if config == nil {
		return listener
	}
	return tls.NewListener(listener, config)
}
