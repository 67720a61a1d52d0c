package mediaclient

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/rtc/sdp"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

// firewall passes TCP. Of UDP it passes only STUN, if passesSTUN.
type firewall struct {
	passesSTUN, refusesDial bool
	// refusedTCPCount is how many of the next TCP dials fail.
	refusedTCPCount atomic.Int32
}

type filteredSocket struct {
	net.Conn
	passesSTUN bool
}

func (s filteredSocket) Write(datagram []byte) (int, error) {
	if s.passesSTUN && transport.Classify(datagram) == transport.STUN {
		return s.Conn.Write(datagram)
	}
	return len(datagram), nil
}

func (f *firewall) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	if network == "tcp" {
		if f.refusedTCPCount.Add(-1) >= 0 {
			return nil, errors.ErrUnsupported
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	if f.refusesDial {
		return nil, errors.ErrUnsupported
	}
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	return filteredSocket{socket, f.passesSTUN}, err
}

// connectToEngine returns a Conn that has finished its handshake with a real engine.
func (f *firewall) connectToEngine(t *testing.T) *Conn {
	t.Helper()
	engine, err := forward.Start(forward.Config{BindIPs: []netip.Addr{netip.MustParseAddr("127.0.0.1")}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	certificate, err := transport.NewCertificate()
	require.NoError(t, err)
	room := engine.OpenRoom()
	room.Update(table.Table{Transports: []table.Transport{
		{LocalUfrag: "server", LocalPassword: "password", RemoteUfrag: "client", RemoteFingerprint: certificate.Fingerprint()},
	}})
	states := make(chan State, 100)
	conn := Connect(Config{
		Certificate: certificate, Local: sdp.Endpoint{Ufrag: "client"}, Dial: f.dialSocket, OnStateChange: func(state State) { states <- state },
		Remote: sdp.Endpoint{Ufrag: "server", Password: "password", Fingerprint: room.Fingerprint(), Candidates: room.Candidates()},
	})
	t.Cleanup(conn.Close)
	require.Equal(t, Connected, <-states)
	return conn
}

func (c *Conn) copyPath() path {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.path
}

func TestConnWithoutUsableUDPConnectsAndRebindsOverTCP(t *testing.T) {
	for name, network := range map[string]*firewall{"dropped": {}, "refused": {refusesDial: true}, "only STUN": {passesSTUN: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn := network.connectToEngine(t)
			socketCount := conn.copyPath().socketCount
			conn.mutex.Lock()
			conn.path.searchAt = time.Now().Add(time.Hour) // A rebind must not wait for the periodic search.
			conn.mutex.Unlock()
			conn.Rebind()
			var hasUsedUDP bool
			require.Eventually(t, func() bool {
				current := conn.copyPath()
				hasUsedUDP = hasUsedUDP || !current.isTCP
				return current.socketCount > socketCount && current.isValidated
			}, 30*time.Second, time.Millisecond)
			require.False(t, hasUsedUDP)
			require.Never(t, func() bool { return !conn.copyPath().isTCP }, 200*time.Millisecond, time.Millisecond, "a later answer on UDP must not replace TCP")
			if network.passesSTUN {
				network.refusedTCPCount.Store(1e6)
				conn.copyPath().closeSocket()
				require.Eventually(t, func() bool { return !conn.copyPath().isTCP }, 10*time.Second, time.Millisecond, "UDP must replace a dead TCP path")
				require.Eventually(t, func() bool { return conn.copyPath().isValidated }, 10*time.Second, time.Millisecond)
				network.refusedTCPCount.Store(0)
				require.Eventually(t, func() bool { return conn.copyPath().isTCP }, 10*time.Second, time.Millisecond, "TCP must replace the filtered UDP path again")
			} else {
				network.refusedTCPCount.Store(20)
				socketCount = conn.copyPath().socketCount
				conn.copyPath().closeSocket()
				require.Eventually(t, func() bool { return conn.copyPath().socketCount > socketCount }, 10*time.Second, time.Millisecond, "a failed dial must be repeated soon")
			}
		})
	}
}
