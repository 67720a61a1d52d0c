package transport

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testRoundTripTime = 80 * time.Millisecond

// handshakePair joins a client and a server by a link with testRoundTripTime. It needs a synctest bubble.
type handshakePair struct {
	clientConfig, serverConfig HandshakeConfig
	// isLost gets the 1-based number of each datagram, counted over both directions.
	isLost func(datagramNumber int64) bool

	clientKeys, serverKeys *Keys
	clientErr, serverErr   error
}

func newHandshakePair(t *testing.T, limiter HandshakeLimiter) *handshakePair {
	clientCertificate, err := NewCertificate()
	require.NoError(t, err)
	serverCertificate, err := NewCertificate()
	require.NoError(t, err)
	return &handshakePair{
		clientConfig: HandshakeConfig{IsClient: true, Certificate: clientCertificate, RemoteFingerprint: serverCertificate.Fingerprint()},
		serverConfig: HandshakeConfig{Certificate: serverCertificate, RemoteFingerprint: clientCertificate.Fingerprint(), Limiter: limiter},
		isLost:       func(int64) bool { return false },
	}
}

func (p *handshakePair) runHandshakes() (elapsed time.Duration) {
	var (
		client, server *Handshake
		datagramCount  atomic.Int64
		group          sync.WaitGroup
	)
	sendDatagram := func(receiver *Handshake, datagram []byte) {
		if datagram := bytes.Clone(datagram); !p.isLost(datagramCount.Add(1)) {
			time.AfterFunc(testRoundTripTime/2, func() { receiver.Deliver(datagram) })
		}
	}
	p.clientConfig.Send = func(datagram []byte) { sendDatagram(server, datagram) }
	p.serverConfig.Send = func(datagram []byte) { sendDatagram(client, datagram) }
	client, server = NewHandshake(p.clientConfig), NewHandshake(p.serverConfig)
	client.SetRoundTripTime(testRoundTripTime)
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	startedAt := time.Now()
	group.Go(func() { p.clientKeys, p.clientErr = client.Run(ctx) })
	group.Go(func() { p.serverKeys, p.serverErr = server.Run(ctx) })
	group.Wait()
	return time.Since(startedAt)
}

func TestHandshakeRecoversEachLostFlight(t *testing.T) {
	for lostNumber, expectedMilliseconds := range []int64{160, 290, 260, 290, 290} {
		t.Run(fmt.Sprint("lost datagram ", lostNumber), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				limiter := NewHandshakeLimiter(1)
				pair := newHandshakePair(t, limiter)
				pair.isLost = func(datagramNumber int64) bool { return datagramNumber == int64(lostNumber) }
				elapsed := pair.runHandshakes()
				require.NoError(t, pair.clientErr)
				require.NoError(t, pair.serverErr)
				require.Equal(t, pair.clientKeys.localRTP, pair.serverKeys.remoteRTP)
				require.Equal(t, expectedMilliseconds, elapsed.Milliseconds(), "virtual time")
				require.Empty(t, limiter)
			})
		})
	}
}

func TestHandshakeRejectsWrongFingerprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewHandshakeLimiter(1)
		pair := newHandshakePair(t, limiter)
		pair.serverConfig.RemoteFingerprint = pair.clientConfig.RemoteFingerprint
		pair.runHandshakes()
		require.ErrorContains(t, pair.serverErr, "fingerprint")
		require.Error(t, pair.clientErr)

		pair = newHandshakePair(t, limiter)
		pair.clientConfig.RemoteFingerprint = pair.serverConfig.RemoteFingerprint
		pair.runHandshakes()
		require.ErrorContains(t, pair.clientErr, "fingerprint")
		require.Error(t, pair.serverErr)
		require.Empty(t, limiter)
	})
}

func TestLimiterCoversOnlyComputation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewHandshakeLimiter(1)
		stalled, healthy, blocked := newHandshakePair(t, limiter), newHandshakePair(t, limiter), newHandshakePair(t, limiter)
		stalled.isLost = func(datagramNumber int64) bool { return datagramNumber > 1 }
		var group sync.WaitGroup
		group.Go(func() { stalled.runHandshakes() })
		time.Sleep(time.Second)
		require.Equal(t, 2*testRoundTripTime, healthy.runHandshakes())
		group.Wait()
		require.ErrorIs(t, stalled.serverErr, context.DeadlineExceeded)

		limiter <- struct{}{}
		blocked.runHandshakes()
		require.ErrorIs(t, blocked.serverErr, context.DeadlineExceeded)
	})
}
