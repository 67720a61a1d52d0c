package forward

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/watchdog"
)

const (
	// defaultMaxAudioKbps is twice the highest rate of Opus.
	defaultMaxAudioKbps = 1000
	// defaultMaxVideoKbps holds a camera and a screen at 1080p.
	defaultMaxVideoKbps = 10_000
	maxLimitKbps        = 1_000_000
)

// Config configures an Engine. Only BindIPs is required.
type Config struct {
	// BindIPs has at most one address of each IP family.
	BindIPs []netip.Addr
	// AdvertisedIPs are where clients send, in order of preference. They default to BindIPs.
	AdvertisedIPs []netip.Addr
	// Port serves UDP and TCP. If it is 0, the system chooses one.
	Port uint16
	// MaxWorkerCount by default leaves one core to the dispatcher, and a quarter to signaling and leases, from 4 cores on.
	MaxWorkerCount int
	// MaxAudioKbps and MaxVideoKbps limit the sum of one publisher's tracks.
	MaxAudioKbps, MaxVideoKbps int
	Logger                     *slog.Logger
	// ReportProgress is called by each goroutine of the engine between two pieces of work. It must not block.
	ReportProgress func()
	// Watchdog, if set, checks the dispatcher and the workers.
	Watchdog *watchdog.Watchdog

	// nominalWorkerCount is the number of workers to which their utilization refers.
	nominalWorkerCount int
	// videoBacklogLimit replaces maxVideoBacklog in tests that must lose no packet if their process stalls.
	videoBacklogLimit time.Duration
}

// resolveWorkerCounts gives 2 or 3 cores a second worker by default. The dispatcher runs no large batch, so a node
// that has fallen behind would otherwise forward on one core, and drop audio while another is idle.
func (c *Config) resolveWorkerCounts(coreCount int) {
	c.nominalWorkerCount = cmp.Or(c.MaxWorkerCount, max(coreCount*3/4-1, 1))
	c.MaxWorkerCount = cmp.Or(c.MaxWorkerCount, max(c.nominalWorkerCount, min(coreCount, 2)))
}

// resolve fills in the defaults and validates c.
func (c *Config) resolve() error {
	if len(c.AdvertisedIPs) == 0 {
		c.AdvertisedIPs = c.BindIPs
	}
	c.resolveWorkerCounts(runtime.GOMAXPROCS(0))
	c.MaxAudioKbps = cmp.Or(c.MaxAudioKbps, defaultMaxAudioKbps)
	c.MaxVideoKbps = cmp.Or(c.MaxVideoKbps, defaultMaxVideoKbps)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.ReportProgress == nil {
		c.ReportProgress = func() {}
	}
	switch {
	case c.MaxWorkerCount < 0:
		return fmt.Errorf("media-workers is %d, expected at least 1", c.MaxWorkerCount)
	case min(c.MaxAudioKbps, c.MaxVideoKbps) < 0 || max(c.MaxAudioKbps, c.MaxVideoKbps) > maxLimitKbps:
		return fmt.Errorf("max-audio-kbps is %d and max-video-kbps is %d, expected 1 to %d", c.MaxAudioKbps, c.MaxVideoKbps, maxLimitKbps)
	}
	return c.validateAddresses()
}

func (c *Config) validateAddresses() error {
	if len(c.BindIPs) == 0 {
		return errors.New("media-ip is not set")
	}
	for index, ip := range c.BindIPs {
		if containsFamily(c.BindIPs[:index], ip) {
			return fmt.Errorf("media-ip is %v, expected at most one IPv4 and one IPv6 address", c.BindIPs)
		}
	}
	for _, ip := range c.AdvertisedIPs {
		if ip.IsUnspecified() {
			return fmt.Errorf("advertise-media-ip is required, because clients cannot send to %s", ip)
		}
		if !containsFamily(c.BindIPs, ip) {
			return fmt.Errorf("advertise-media-ip has %s, but media-ip %v has no address of that family", ip, c.BindIPs)
		}
	}
	return nil
}

// ipFamily indexes what exists once for IPv4 and once for IPv6.
type ipFamily int

const (
	ipv4 ipFamily = iota
	ipv6
	familyCount
)

func getFamily(ip netip.Addr) ipFamily {
	if ip.Is4() {
		return ipv4
	}
	return ipv6
}

func containsFamily(ips []netip.Addr, ip netip.Addr) bool {
	return slices.ContainsFunc(ips, func(other netip.Addr) bool { return getFamily(other) == getFamily(ip) })
}
