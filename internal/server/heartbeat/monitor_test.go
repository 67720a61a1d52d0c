package heartbeat

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/protocol"
)

const testTimeout = 10 * time.Second

type testNode struct {
	*Monitor
	member             health.Member
	events             chan health.Event
	stopRun, closePort func()
}

func startNode(t *testing.T, key auth.Key, name string) *testNode {
	monitor, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"), key)
	require.NoError(t, err)
	address, err := syscall.Getsockname(monitor.descriptor)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var run sync.WaitGroup
	n := &testNode{
		Monitor: monitor, events: make(chan health.Event, 100), stopRun: func() { cancel(); run.Wait() }, closePort: sync.OnceFunc(monitor.Close),
		member: health.Member{Incarnation: name, PeerURL: fmt.Sprint("http://127.0.0.1:", address.(*syscall.SockaddrInet4).Port), IsPartner: true},
	}
	run.Go(func() {
		monitor.Run(ctx, protocol.Node{Name: name, Incarnation: name}, func(event health.Event) {
			if event.Verdict != health.Heard && event.Verdict != health.Unheard {
				n.events <- event
			}
		})
	})
	t.Cleanup(func() { n.stopRun(); n.closePort() })
	return n
}

// startCluster returns three nodes once the first has echoed a heartbeat of the second.
func startCluster(t *testing.T) (first, second *testNode) {
	key := auth.GenerateKey()
	return startClusterWithKeys(t, key, key)
}

func startClusterWithKeys(t *testing.T, firstKey, otherKey auth.Key) (first, second *testNode) {
	first, second, third := startNode(t, firstKey, "first"), startNode(t, otherKey, "second"), startNode(t, otherKey, "third")
	first.SetMembers([]health.Member{second.member, third.member})
	second.SetMembers([]health.Member{first.member, third.member})
	third.SetMembers([]health.Member{first.member, second.member})
	require.Eventually(t, func() bool {
		outgoing := first.outgoing.Load()
		return outgoing != nil && len(outgoing.Reports) > 0 && outgoing.Reports[0].Timestamp > 10*health.Interval
	}, testTimeout, health.Interval)
	return first, second
}

func (n *testNode) requireEvent(t *testing.T, expected health.Event) {
	select {
	case event := <-n.events:
		require.Equal(t, expected, event)
	case <-time.After(testTimeout):
		require.Fail(t, "no event", "expected %+v", expected)
	}
}

func TestHeartbeatOfTheSecondaryKeyIsAccepted(t *testing.T) {
	oldKey, newKey := auth.GenerateKey(), auth.GenerateKey()
	startClusterWithKeys(t, newKey.WithSecondary(oldKey), oldKey.WithSecondary(newKey))
}

func TestSuspendedNodeIsSilent(t *testing.T) {
	first, second := startCluster(t)
	first.SetSuspended(true)
	second.requireEvent(t, health.Event{Incarnation: "first", Verdict: health.Silent})
	first.SetSuspended(false)
	second.requireEvent(t, health.Event{Incarnation: "first", Verdict: health.Recovered})
}

func TestClosedPortRefuses(t *testing.T) {
	first, second := startCluster(t)
	first.stopRun()
	first.closePort()
	second.requireEvent(t, health.Event{Incarnation: "first", Verdict: health.Refused})
}

func TestAnotherGoroutineSendsWhileRunIsBlocked(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	n, buffer := startNode(t, auth.GenerateKey(), "sender"), make([]byte, health.MaxDatagramSize)
	readTimestamp := func() time.Duration {
		size, _, err := socket.ReadFrom(buffer)
		require.NoError(t, err)
		heartbeat, err := health.DecodeHeartbeat(n.secret, buffer[:size])
		require.NoError(t, err)
		return heartbeat.Timestamp
	}
	n.SetMembers([]health.Member{{Incarnation: "receiver", PeerURL: "http://" + socket.LocalAddr().String(), IsPartner: true}})
	readTimestamp()
	blocked := make(chan time.Duration)
	n.updates.Put(func(*health.Detector) {
		blocked <- time.Since(n.startTime)
		<-t.Context().Done()
	})
	blockedAt := <-blocked
	time.Sleep(health.Interval)
	n.SendIfDue()
	for timestamp := time.Duration(0); timestamp < blockedAt; {
		timestamp = readTimestamp()
	}
}
