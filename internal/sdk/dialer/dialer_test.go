package dialer_test

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/dialer"
)

const (
	liveIP, otherLiveIP, silentIP, refusingIP = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4"

	roundTripTime = 80 * time.Millisecond
	attemptDelay  = 250 * time.Millisecond
)

// mockNetwork has no sockets. It loses the first lookups and SYNs, and everything to silentIP and over IPv6.
type mockNetwork struct {
	records                       []string
	handshakeTime                 time.Duration
	lostLookupCount, lostSYNCount int32

	lookupCount, dialCount, openCount atomic.Int32
}

type mockConnection struct {
	net.Conn
	ip      string
	network *mockNetwork
}

func (c *mockConnection) Close() error {
	c.network.openCount.Add(-1)
	return nil
}

func (n *mockNetwork) LookupHost(ctx context.Context, host string) (addresses []netip.Addr, err error) {
	if n.lookupCount.Add(1) <= n.lostLookupCount {
		<-ctx.Done()
	}
	time.Sleep(roundTripTime)
	if len(n.records) == 0 {
		return nil, &net.DNSError{Err: "no such host", Name: host}
	}
	for _, record := range n.records {
		addresses = append(addresses, netip.MustParseAddr(record))
	}
	return addresses, ctx.Err()
}

func (n *mockNetwork) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	ip := netip.MustParseAddrPort(address).Addr().String()
	if n.dialCount.Add(1) <= n.lostSYNCount || ip == silentIP || strings.Contains(ip, ":") {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(n.handshakeTime)
	if ip == refusingIP {
		return nil, syscall.ECONNREFUSED
	}
	n.openCount.Add(1)
	return &mockConnection{ip: ip, network: n}, nil
}

// dialHost returns the IP address that it connected to, or the error's text. It then lets the lookups end.
func dialHost(t *testing.T, d *dialer.Dialer) (result string, duration time.Duration) {
	defer time.Sleep(time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	start := time.Now()
	connection, err := d.DialContext(ctx, "tcp", "node.test:443")
	if err != nil {
		return err.Error(), time.Since(start)
	}
	require.NoError(t, connection.Close())
	return connection.(*mockConnection).ip, time.Since(start)
}

func TestFirstDial(t *testing.T) {
	for name, test := range map[string]struct {
		network           *mockNetwork
		expectedResult    string
		expectedDelay     time.Duration
		expectedDialCount int32
	}{
		"no fault":             {&mockNetwork{records: []string{liveIP, otherLiveIP}}, liveIP, 0, 1},
		"lost query":           {&mockNetwork{records: []string{liveIP}, lostLookupCount: 1}, liveIP, attemptDelay, 1},
		"lost SYN":             {&mockNetwork{records: []string{liveIP}, lostSYNCount: 1}, liveIP, attemptDelay, 2},
		"slow handshake":       {&mockNetwork{records: []string{liveIP}, handshakeTime: time.Second}, liveIP, time.Second, 2},
		"silent first record":  {&mockNetwork{records: []string{silentIP, liveIP}}, liveIP, attemptDelay, 2},
		"first record refuses": {&mockNetwork{records: []string{refusingIP, liveIP}}, liveIP, 0, 2},
		"silent IPv6":          {&mockNetwork{records: []string{"2001:db8::1", "2001:db8::2", liveIP}}, liveIP, attemptDelay, 2},
		"all records refuse":   {&mockNetwork{records: []string{refusingIP}}, "connection refused", 0, 1},
		"all are silent":       {&mockNetwork{records: []string{silentIP}}, "context deadline exceeded", 3*time.Second - roundTripTime, 2},
		"unknown host":         {&mockNetwork{}, "lookup node.test: no such host", 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			result, duration := dialHost(t, dialer.New(test.network))
			require.Equal(t, test.expectedResult, result, name)
			require.Equal(t, roundTripTime+test.expectedDelay, duration, name)
			require.Equal(t, test.expectedDialCount, test.network.dialCount.Load(), name)
			require.Zero(t, test.network.openCount.Load(), name)
		})
	}
}

func TestRedialUsesTheLastAddressWithoutDNS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &mockNetwork{records: []string{silentIP, liveIP}}
		d := dialer.New(network)
		dialHost(t, d)
		network.lostLookupCount = 100
		result, duration := dialHost(t, d)
		require.Equal(t, liveIP, result)
		require.Zero(t, duration)
	})
}

func TestChangedRecordReplacesAnAddressThatStillAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &mockNetwork{records: []string{liveIP}}
		d := dialer.New(network)
		dialHost(t, d)
		network.records = []string{otherLiveIP}
		dialHost(t, d)
		result, _ := dialHost(t, d)
		require.Equal(t, otherLiveIP, result)
	})
}

func TestSystemLookupDoesNotJoinAPendingOne(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	var queried [2]atomic.Bool
	original := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true}
	var lookups sync.WaitGroup
	defer func() {
		cancel()
		lookups.Wait()
		net.DefaultResolver = original
	}()
	network := &dialer.SystemNetwork{}
	for index := range queried {
		net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
			queried[index].Store(true)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		lookups.Go(func() { _, _ = network.LookupHost(ctx, "node.test") })
		require.Eventually(t, queried[index].Load, 10*time.Second, time.Millisecond, "lookup %d sent no query", index)
	}
}
