package forward

import (
	"bytes"
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/transport"
	"github.com/wovenleaf/rsfu/internal/udp"
)

const (
	// handshakeTimeout exceeds the clients' own timeouts. After a failure the client needs a new transport.
	handshakeTimeout = 30 * time.Second
	// maxDeferredDatagrams holds a keyframe.
	maxDeferredDatagrams = 64
)

// peerHandshake connects a handshake, which runs on its own goroutines, to a peer.
type peerHandshake struct {
	*transport.Handshake
	cancel context.CancelFunc
	// address is where flights are sent. A client may start DTLS on a pair that it has not nominated.
	address atomic.Pointer[netip.AddrPort]

	isRunning bool
	// deferred holds the SRTP and SRTCP datagrams that reached the worker before the keys did.
	deferred []udp.Datagram
}

// receiveDTLS handles a datagram from one of p's authenticated addresses.
func (p *peer) receiveDTLS(datagram udp.Datagram) {
	if p.handshake == nil {
		p.startHandshake()
	}
	p.handshake.address.Store(new(datagram.Source))
	p.handshake.Deliver(datagram.Data)
}

func (p *peer) startHandshake() {
	w := p.worker
	ctx, cancel := context.WithTimeout(context.Background(), handshakeTimeout)
	h := &peerHandshake{cancel: cancel, isRunning: true}
	h.address.Store(new(p.destination.Address))
	h.Handshake = transport.NewHandshake(transport.HandshakeConfig{
		Certificate:       w.engine.certificate,
		RemoteFingerprint: p.entry.RemoteFingerprint,
		Limiter:           w.engine.handshakeLimiter,
		Send:              func(datagram []byte) { w.sendUnbatched(datagram, *h.address.Load()) },
	})
	p.handshake = h
	w.engine.goroutines.Go(func() {
		defer cancel()
		keys, err := h.Run(ctx)
		w.submitTask(func() { p.finishHandshake(keys, err) })
	})
}

// deferDatagram keeps a copy of datagram until the running handshake ends, and reports whether it did.
func (p *peer) deferDatagram(datagram udp.Datagram) bool {
	h := p.handshake
	if h == nil || !h.isRunning || len(h.deferred) == maxDeferredDatagrams {
		return false
	}
	h.deferred = append(h.deferred, udp.Datagram{Source: datagram.Source, Data: bytes.Clone(datagram.Data)})
	return true
}

func (p *peer) finishHandshake(keys *transport.Keys, err error) {
	w := p.worker
	if _, isOpen := w.peers.all[p]; !isOpen {
		return
	}
	if err != nil {
		w.incrementCounter(handshakeFailures)
		w.engine.config.Logger.Info("DTLS handshake failed", "address", p.destination.Address, "error", err)
	} else {
		w.incrementCounter(handshakes)
		p.session.SetKeys(keys)
		p.activate()
	}
	deferred := p.handshake.deferred
	p.handshake.isRunning, p.handshake.deferred = false, nil
	w.receiveDatagrams(deferred)
}
