package mediaclient

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// The tests of package forward cover a Conn with a server. These cover its timers without one, on a
// virtual clock. synctest also fails a test that leaks a goroutine.

// silentNetwork records what a Conn does, and never responds.
type silentNetwork struct {
	startedAt time.Time

	mutex             sync.Mutex
	failingDialCount  int
	dialedAddresses   []string
	checkMilliseconds []int64
	states            []State
}

func (n *silentNetwork) connectTo(t *testing.T, candidates ...string) *Conn {
	certificate, err := transport.NewCertificate()
	require.NoError(t, err)
	var remote sdp.Endpoint
	for _, candidate := range candidates {
		remote.Candidates = append(remote.Candidates, netip.MustParseAddrPort(candidate))
	}
	n.startedAt = time.Now()
	return Connect(Config{Certificate: certificate, Remote: remote, Dial: n.dialSocket, OnStateChange: func(state State) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.states = append(n.states, state)
	}})
}

func (n *silentNetwork) dialSocket(_ context.Context, network, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.dialedAddresses = append(n.dialedAddresses, network+" "+address); len(n.dialedAddresses) <= n.failingDialCount {
		return nil, errors.New("network is unreachable")
	}
	local, remote := net.Pipe()
	go n.recordChecks(remote)
	return local, nil
}

func (n *silentNetwork) recordChecks(socket net.Conn) {
	buffer := make([]byte, 1500)
	for {
		byteCount, err := socket.Read(buffer)
		if err != nil {
			return
		}
		if transport.Classify(buffer[:byteCount]) == transport.STUN {
			n.mutex.Lock()
			n.checkMilliseconds = append(n.checkMilliseconds, time.Since(n.startedAt).Milliseconds())
			n.mutex.Unlock()
		}
	}
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestUnansweredConnRetransmitsProbesOtherPathsAndFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network silentNetwork
		network.connectTo(t, "127.0.0.1:1", "[::1]:2")
		advanceClock(handshakeTimeout + probeTimeout)
		require.Equal(t, []int64{0, 25, 75, 175, 375, 575}, network.checkMilliseconds[:6])
		require.Equal(t, "udp 127.0.0.1:1", network.dialedAddresses[0])
		require.ElementsMatch(t, []string{"tcp 127.0.0.1:1", "udp [::1]:2", "tcp [::1]:2"}, network.dialedAddresses[1:4])
		require.Equal(t, []State{Failed}, network.states)
	})
}

func TestFailedDialIsRetriedAndRebindChecksAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := silentNetwork{failingDialCount: 2}
		conn := network.connectTo(t, "127.0.0.1:1")
		advanceClock(110 * time.Millisecond)
		conn.Rebind()
		advanceClock(30 * time.Millisecond)
		conn.Close()
		advanceClock(time.Minute)
		require.Equal(t, []int64{100, 110, 135}, network.checkMilliseconds)
		require.Empty(t, network.states)
	})
}

func TestConnWithoutCandidatesFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var network silentNetwork
		network.connectTo(t)
		synctest.Wait()
		require.Equal(t, []State{Failed}, network.states)
	})
}

func TestWriteRTPRejectsUnsendablePackets(t *testing.T) {
	conn := new(silentNetwork).connectTo(t, "127.0.0.1:1")
	defer conn.Close()
	conn.SetStreams([]table.Stream{{TrackID: "microphone", SSRC: 1}}, nil)
	require.ErrorIs(t, conn.WriteRTP("microphone", &rtp.Packet{}), ErrNotSending)
	require.ErrorContains(t, conn.WriteRTP("microphone", &rtp.Packet{Payload: make([]byte, 1465)}), "1465 bytes, expected at most 1464")
}

func TestPacketsAfterAbortedHandshakeAreDropped(t *testing.T) {
	marshalRTP := func(ssrc uint32) []byte {
		datagram, err := (&rtp.Packet{Header: rtp.Header{Version: 2, PayloadType: 111, SSRC: ssrc}, Payload: make([]byte, 100)}).Marshal()
		require.NoError(t, err)
		return datagram
	}
	for name, datagram := range map[string][]byte{
		"open stream":    marshalRTP(1),
		"unknown stream": marshalRTP(2),
		"SRTCP":          append([]byte{0x80, 201}, make([]byte, 100)...),
		"parity":         append([]byte{8, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 1, 0, 112}, marshalRTP(2)...),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn := new(silentNetwork).connectTo(t, "127.0.0.1:1")
				conn.SetStreams(nil, []table.Stream{{TrackID: "microphone", SSRC: 1, Extensions: table.Extensions{TransportSequence: 3}}})
				conn.reader.receiveDatagram(datagram) // It is deferred until the handshake ends.

				conn.Close()
				<-conn.handshakeDone
				require.NotPanics(t, func() { conn.reader.receiveDatagram(datagram) })
				advanceClock(handshakeTimeout)
			})
		})
	}
}
