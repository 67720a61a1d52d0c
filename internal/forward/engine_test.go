package forward

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartRejectsInvalidConfig(t *testing.T) {
	loopback := []netip.Addr{loopbackIP}
	for expected, config := range map[string]Config{
		"media-ip is not set":            {},
		"at most one IPv4":               {BindIPs: []netip.Addr{loopbackIP, loopbackIP.Next()}},
		"advertise-media-ip is required": {BindIPs: loopback, AdvertisedIPs: []netip.Addr{netip.IPv4Unspecified()}},
		"no address of that family":      {BindIPs: loopback, AdvertisedIPs: []netip.Addr{netip.IPv6Loopback()}},
		"media-workers is -1":            {BindIPs: loopback, MaxWorkerCount: -1},
		"max-audio-kbps is -1":           {BindIPs: loopback, MaxAudioKbps: -1},
		"address already in use":         {BindIPs: loopback, Port: startRoom(t).Candidates()[0].Port()},
	} {
		_, err := Start(config)
		require.ErrorContains(t, err, expected)
	}
}

func TestOverloadFollowsUtilization(t *testing.T) {
	now := time.Now()
	monitor := overloadMonitor{measuredAt: now}
	measurePeriod := func(utilization float64) bool {
		monitor.busyTime.Add(int64(4 * utilization * float64(minUtilizationPeriod)))
		now = now.Add(minUtilizationPeriod)
		return monitor.updateUtilization(now, 4)
	}
	require.False(t, measurePeriod(0.7))
	require.True(t, measurePeriod(0.9))
	require.False(t, measurePeriod(0.1))
}

func TestTwoCoresGetASecondWorkerWithoutAHigherOverloadThreshold(t *testing.T) {
	for _, test := range []struct{ coreCount, configuredCount, expectedMax, expectedNominal int }{
		{1, 0, 1, 1}, {2, 0, 2, 1}, {3, 0, 2, 1}, {4, 0, 2, 2}, {32, 0, 23, 23}, {2, 1, 1, 1}, {2, 5, 5, 5},
	} {
		config := Config{MaxWorkerCount: test.configuredCount}
		config.resolveWorkerCounts(test.coreCount)
		require.Equal(t, []int{test.expectedMax, test.expectedNominal}, []int{config.MaxWorkerCount, config.nominalWorkerCount}, "%+v", test)
	}
}
