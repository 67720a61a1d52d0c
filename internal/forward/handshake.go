package forward

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/recovery"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

const (
	// handshakeTimeout exceeds the clients' own timeouts. After a failure the client needs a new transport.
	handshakeTimeout = 30 * time.Second
	// maxDeferredDatagrams holds a keyframe.
	maxDeferredDatagrams = 64
	// maxInitialRoundTrip bounds the estimate from a handshake that lost a flight or waited for the limiter.
	maxInitialRoundTrip = 300 * time.Millisecond
)

// peerHandshake connects a handshake, which runs on its own goroutines, to a peer.
type peerHandshake struct {
	*transport.Handshake
	cancel context.CancelFunc
	// address is where flights are sent. A client may start DTLS on a pair that it has not nominated.
	address atomic.Pointer[clientAddress]

	startedAt time.Time
	isRunning bool
	// deferred holds the SRTP and SRTCP datagrams that reached the router before the keys did.
	deferred []datagram
}

// receiveDTLS handles a datagram from one of p's authenticated addresses.
func (p *peer) receiveDTLS(datagram *datagram) {
	if p.handshake == nil {
		p.startHandshake()
	}
	p.handshake.address.Store(new(datagram.source))
	p.handshake.Deliver(datagram.data)
}

func (p *peer) startHandshake() {
	ctx, cancel := context.WithTimeout(p.engine.ctx, handshakeTimeout)
	h := &peerHandshake{cancel: cancel, startedAt: p.router.now, isRunning: true}
	h.address.Store(new(p.address))
	h.Handshake = transport.NewHandshake(transport.HandshakeConfig{
		Certificate:       p.engine.certificate,
		RemoteFingerprint: p.entry.RemoteFingerprint,
		Limiter:           p.engine.handshakeLimiter,
		Send:              func(datagram []byte) { p.engine.sendUnbatched(datagram, *h.address.Load()) },
	})
	p.handshake = h
	p.engine.goroutines.Go(func() {
		defer cancel()
		var keys *transport.Keys
		err := recovery.Call(func() (err error) {
			keys, err = h.Run(ctx)
			return err
		})
		p.engine.config.ReportProgress()
		p.router.room.submitTask(func() { p.finishHandshake(keys, err) })
	})
}

// deferDatagram keeps a copy of datagram until the running handshake ends, and reports whether it did.
func (p *peer) deferDatagram(datagram datagram) bool {
	h := p.handshake
	if h == nil || !h.isRunning || len(h.deferred) == maxDeferredDatagrams {
		return false
	}
	datagram.data = bytes.Clone(datagram.data)
	h.deferred = append(h.deferred, datagram)
	return true
}

func (p *peer) finishHandshake(keys *transport.Keys, err error) {
	if p.isClosed {
		return
	}
	if err != nil {
		p.engine.incrementCounter(handshakeFailures)
		p.engine.config.Logger.Info("DTLS handshake failed", "address", p.address, "error", err)
	} else {
		p.engine.incrementCounter(handshakes)
		p.session.SetKeys(keys)
		p.startGrants()
		// The server's handshake takes one round trip. Reports measure it only once media flows, which on a standby is too late.
		p.session.RoundTripTime = min(p.router.now.Sub(p.handshake.startedAt), maxInitialRoundTrip)
		p.activate()
	}
	deferred := p.handshake.deferred
	p.handshake.isRunning, p.handshake.deferred = false, nil
	p.router.receiveDatagrams(deferred)
}
