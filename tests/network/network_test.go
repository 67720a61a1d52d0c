//go:build linux

package network_test

import (
	"flag"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// restoreTimeout is no speed target. It separates a recovery from a wait for a resolver's or TCP's own timeout.
const restoreTimeout = 15 * time.Second

var sampleCount = flag.Int("samples", 1, "calls per fault; above 1, the distribution of each fault's restore times is printed")

type fault struct {
	name string
	// inject returns at the moment from which the restore is timed.
	inject func(c *call, owner *host)
	// repair is nil for a fault of the student's network, which must not move the room.
	repair func(c *call, owner *host)
}

var faults = []fault{
	{name: "NotifiedSwitch", inject: func(c *call, _ *host) {
		c.student.disableWifi()
		c.student.sendCommand(commandNotify)
	}},
	{name: "UnnotifiedSwitch", inject: func(c *call, _ *host) { c.student.disableWifi() }},
	{name: "SwitchFromSilentWifi", inject: func(c *call, _ *host) {
		// The first redials, and their DNS queries, still take the Wi-Fi route.
		c.student.wifiLink.isBlocked.Store(true)
		time.Sleep(1500 * time.Millisecond)
		c.student.preferCellular()
	}},
	{name: "SwitchWithLostDNSQuery", inject: func(c *call, owner *host) {
		c.deployment.dns.dropNextQuery(c.t, owner.nodeName+domain)
		c.student.disableWifi()
		c.student.sendCommand(commandNotify)
	}},
	{
		name:   "Crash",
		inject: func(c *call, owner *host) { owner.stopService(c.t, "server", syscall.SIGKILL) },
		repair: func(c *call, owner *host) { c.deployment.startServices(c.t, "server", owner) },
	},
	{
		name:   "LostHost",
		inject: func(c *call, owner *host) { owner.setLinks(c.t, "down") },
		repair: func(c *call, owner *host) {
			owner.stopService(c.t, "server", syscall.SIGKILL)
			owner.stopService(c.t, "store", syscall.SIGKILL)
			owner.setLinks(c.t, "up")
			c.deployment.startServices(c.t, "store", owner)
			c.deployment.startServices(c.t, "server", owner)
		},
	},
}

func TestDeployment(t *testing.T) {
	if errUnsupported != nil {
		t.Skip(errUnsupported)
	}
	require.Positive(t, *sampleCount, "-samples")
	require.True(t, *lossFraction >= 0 && *lossFraction < 1, "-loss is %v, expected at least 0 and below 1", *lossFraction)
	require.GreaterOrEqual(t, *roundTripTime, time.Duration(0), "-rtt")
	d := startDeployment(t)

	t.Run("DeadFirstAddress", func(t *testing.T) { d.startCall(t, partlyDeadName).endCall() })
	for _, f := range faults {
		var audioTimes, changeTimes []time.Duration
		for range *sampleCount {
			t.Run(f.name, func(t *testing.T) {
				times := testFault(d.startCall(t, loadBalancerName), f)
				t.Logf("audio after %v, change after %v", times.audio.Round(time.Millisecond), times.change.Round(time.Millisecond))
				audioTimes, changeTimes = append(audioTimes, times.audio), append(changeTimes, times.change)
			})
		}
		if len(audioTimes) > 1 {
			fmt.Printf("%s, %d samples: audio %s; change %s\n", f.name, len(audioTimes), formatDistribution(audioTimes), formatDistribution(changeTimes))
		}
	}
	t.Run("RollingUpgrade", func(t *testing.T) { testRollingUpgrade(d.startCall(t, loadBalancerName)) })
}

func testFault(c *call, f fault) restoreTimes {
	time.Sleep(standbyDelay)
	owner, before := c.findOwner(), c.student.getLastAttachment()
	f.inject(c, owner)
	if f.repair != nil {
		defer f.repair(c, owner)
	}
	times := c.waitForRestore()
	if after := c.student.getLastAttachment(); f.repair == nil {
		assert.Equal(c.t, before, after, "the room must not move")
	} else {
		assert.Equal(c.t, before.SessionID, after.SessionID)
		assert.NotEqual(c.t, owner.nodeName, after.NodeName)
	}
	c.endCall()
	return times
}

// testRollingUpgrade follows the manual's steps, with the same binary before and after.
func testRollingUpgrade(c *call) {
	time.Sleep(standbyDelay)
	startTime := time.Now()
	for _, h := range c.deployment.hosts {
		for _, service := range []string{"store", "server"} {
			h.stopService(c.t, service, syscall.SIGTERM)
			c.deployment.startServices(c.t, service, h)
		}
	}
	c.waitForRestore()
	if *lossFraction == 0 {
		c.assertNoLoss(startTime)
	}
	c.endCall()
}

// formatDistribution returns nearest-rank percentiles.
func formatDistribution(samples []time.Duration) string {
	slices.Sort(samples)
	getPercentile := func(percent int) int64 { return samples[(percent*len(samples)-1)/100].Milliseconds() }
	return fmt.Sprintf("min %d, p50 %d, p95 %d, max %d ms", samples[0].Milliseconds(), getPercentile(50), getPercentile(95), getPercentile(100))
}
