package transport

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/platform/recovery"
)

const testRoundTripTime = 80 * time.Millisecond

// handshakePair joins a client and a server by a link with testRoundTripTime. It needs a synctest bubble.
type handshakePair struct {
	clientConfig, serverConfig HandshakeConfig
	// isLost gets the 1-based number of each datagram, counted over both directions.
	isLost func(datagramNumber int64) bool
	// beforeSend, if set, runs in each Send, and returns the datagrams to transmit.
	beforeSend func(isClient bool, datagram []byte) [][]byte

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
		datagrams := [][]byte{bytes.Clone(datagram)}
		if p.beforeSend != nil {
			datagrams = p.beforeSend(receiver == server, datagrams[0])
		}
		if !p.isLost(datagramCount.Add(1)) {
			time.AfterFunc(testRoundTripTime/2, func() {
				for _, datagram := range datagrams {
					receiver.Deliver(datagram)
				}
			})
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

func TestPanicInSendFailsOnlyTheHandshake(t *testing.T) {
	// The server's first Send runs on a goroutine of pion/dtls, and its repetition on that of a timer.
	for _, failingSendNumber := range []int64{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			limiter := NewHandshakeLimiter(1)
			pair := newHandshakePair(t, limiter)
			pair.isLost = func(datagramNumber int64) bool { return datagramNumber > 1 }
			var sendCount atomic.Int64
			pair.beforeSend = func(isClient bool, datagram []byte) [][]byte {
				if !isClient && sendCount.Add(1) == failingSendNumber {
					panic("defect in Send")
				}
				return [][]byte{datagram}
			}
			pair.runHandshakes()
			require.ErrorContains(t, pair.serverErr, "defect in Send")
			require.Empty(t, limiter)
		})
	}
}

// FuzzHandshake edits one flight of a real client, and delivers the original after it. A panic on a goroutine of
// pion/dtls cannot be recovered (journal/decisions/dtls-panics.md), so none may exist.
func FuzzHandshake(f *testing.F) {
	for flightIndex := range uint8(2) {
		// The offsets are those of a record's type, epoch and length, and of a message's type, length, sequence
		// number, fragment offset, fragment length and body.
		for _, offset := range []uint16{0, 4, 12, 13, 16, 18, 21, 24, 25, 59, 70, 400, 500} {
			f.Add(flightIndex, offset, uint8(1), []byte{0})
			f.Add(flightIndex, offset, uint8(1), []byte{0xff})
		}
	}
	f.Fuzz(func(t *testing.T, flightIndex uint8, offset uint16, removedCount uint8, inserted []byte) {
		synctest.Test(t, func(t *testing.T) {
			limiter := NewHandshakeLimiter(1)
			pair := newHandshakePair(t, limiter)
			var sendCount atomic.Int64
			pair.beforeSend = func(isClient bool, datagram []byte) [][]byte {
				if !isClient || sendCount.Add(1) != int64(flightIndex%2)+1 {
					return [][]byte{datagram}
				}
				start := int(offset) % (len(datagram) + 1)
				edited := slices.Concat(datagram[:start], inserted, datagram[min(start+int(removedCount), len(datagram)):])
				if Classify(edited) != DTLS {
					return [][]byte{datagram}
				}
				return [][]byte{edited, datagram}
			}
			pair.runHandshakes()
			require.NotErrorAs(t, pair.serverErr, new(*recovery.PanicError))
			require.Empty(t, limiter)
		})
	})
}
