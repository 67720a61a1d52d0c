package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/srtp/v3"

	"github.com/wovenleaf/rsfu/internal/platform/recovery"
)

// HandshakeLimiter bounds how many handshakes compute at once. A handshake holds a slot only while it
// processes a datagram, never while it waits for its peer. It is safe for concurrent use.
type HandshakeLimiter chan struct{}

// NewHandshakeLimiter returns a limiter with slotCount slots.
func NewHandshakeLimiter(slotCount int) HandshakeLimiter { return make(HandshakeLimiter, slotCount) }

// HandshakeConfig describes one side of a DTLS handshake.
type HandshakeConfig struct {
	IsClient          bool
	Certificate       *Certificate
	RemoteFingerprint string
	// Limiter is optional.
	Limiter HandshakeLimiter
	// Send transmits a datagram without retaining it. It is called from several goroutines, and from
	// inside Deliver and Retransmit.
	Send func(datagram []byte)
}

// Handshake is one DTLS handshake, whose only product is the SRTP keys. After Run it has no goroutine
// and keeps only its last flight, which a server repeats if the client shows that it was lost.
// It is safe for concurrent use.
type Handshake struct {
	config HandshakeConfig
	flight *flight
	conn   *handshakeConn
	// sendErr is a panic in config.Send.
	sendErr atomic.Pointer[error]
}

// NewHandshake returns a Handshake that queues delivered datagrams until Run is called.
func NewHandshake(config HandshakeConfig) *Handshake {
	h := &Handshake{config: config}
	h.flight = &flight{send: h.sendDatagram, initialTimeout: defaultFlightTimeout}
	h.conn = newHandshakeConn(h.flight, config.Limiter)
	return h
}

// sendDatagram ends the handshake if config.Send panics. It runs on goroutines of pion/dtls and of a timer, which no
// caller can guard.
func (h *Handshake) sendDatagram(datagram []byte) {
	err := recovery.Call(func() error {
		h.config.Send(datagram)
		return nil
	})
	if err != nil {
		h.sendErr.Store(new(err))
		_ = h.conn.Close()
	}
}

// Run performs the handshake and returns when it ends or ctx does. It may be called once.
func (h *Handshake) Run(ctx context.Context) (*Keys, error) {
	dtlsConn, err := h.createDTLSConn()
	if err != nil {
		return nil, fmt.Errorf("configure DTLS: %w", err)
	}
	defer dtlsConn.Close()
	// h.conn closes first and so discards the close_notify alert, which would end the peer's transport.
	defer h.conn.Close()
	if err := dtlsConn.HandshakeContext(ctx); err != nil {
		if sendErr := h.sendErr.Load(); sendErr != nil {
			return nil, *sendErr
		}
		return nil, err
	}
	state, hasState := dtlsConn.ConnectionState()
	profile, hasProfile := dtlsConn.SelectedSRTPProtectionProfile()
	if !hasState || !hasProfile {
		return nil, errors.New("the peer negotiated neither SRTP_AEAD_AES_128_GCM nor SRTP_AES128_CM_HMAC_SHA1_80")
	}
	srtpConfig := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := srtpConfig.ExtractSessionKeysFromDTLS(&state, h.config.IsClient); err != nil {
		return nil, fmt.Errorf("export SRTP keys: %w", err)
	}
	return NewKeys(srtpConfig.Profile, srtpConfig.Keys)
}

// Deliver passes on a copy of a datagram that Classify reports as DTLS. It does not wait for the handshake.
func (h *Handshake) Deliver(datagram []byte) {
	select {
	case <-h.conn.closed:
		if !h.config.IsClient && protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake {
			h.Retransmit()
		}
	default:
		h.conn.enqueueDatagram(datagram)
	}
}

// Retransmit sends the last flight again.
func (h *Handshake) Retransmit() { h.flight.sendAgain() }

// SetRoundTripTime scales the retransmission timeout of later flights.
func (h *Handshake) SetRoundTripTime(roundTripTime time.Duration) {
	h.flight.setRoundTripTime(roundTripTime)
}

// StartsLastFlight reports whether a DTLS datagram from the server starts its last flight.
func StartsLastFlight(datagram []byte) bool {
	return protocol.ContentType(datagram[0]) == protocol.ContentTypeChangeCipherSpec
}

func (h *Handshake) createDTLSConn() (*dtls.Conn, error) {
	var clientOptions []dtls.ClientOption
	// ICE has authenticated the client's address, so the cookie exchange would only add a round trip.
	serverOptions := []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true)}
	for _, option := range []dtls.Option{
		dtls.WithCertificates(h.config.Certificate.keyPair),
		// AES-GCM is faster, and RFC 8827, section 6.5 requires the other profile.
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		// The fingerprint replaces verification of the certificate chain.
		dtls.WithInsecureSkipVerify(true),
		dtls.WithVerifyConnection(func(state *dtls.State) error {
			return recovery.Call(func() error { return verifyFingerprint(state.PeerCertificates, h.config.RemoteFingerprint) })
		}),
		// flight retransmits instead, because this interval cannot change once the round trip is known.
		dtls.WithFlightInterval(time.Hour),
	} {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	if h.config.IsClient {
		return dtls.ClientWithOptions(h.conn, &net.UDPAddr{}, clientOptions...)
	}
	return dtls.ServerWithOptions(h.conn, &net.UDPAddr{}, serverOptions...)
}
