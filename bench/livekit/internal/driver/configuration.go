package driver

import (
	"fmt"
	"strconv"
	"strings"
)

const (
	apiKey    = "loopback"
	apiSecret = "loopback-only-secret-of-32-characters"
)

// An explicit node_ip disables the server's STUN discovery, and stun_servers replaces the public
// defaults that it sends to clients. tcp_port is 0 because that listener ignores bind_addresses.
const loopbackSettings = `port: %d
bind_addresses: [127.0.0.1]
keys: {` + apiKey + `: ` + apiSecret + `}
logging: {level: warn}
rtc:
  node_ip: 127.0.0.1
  use_external_ip: false
  enable_loopback_candidate: true
  ips: {includes: [127.0.0.1/32]}
  tcp_port: 0
  stun_servers: [%q]
`

// rtcSettingsByMode extends the rtc section of loopbackSettings.
var rtcSettingsByMode = map[string]string{
	"default": "",
	"batch":   "  udp_port: 18000-18015\n  batch_io: {batch_size: 128, max_flush_interval: 2ms}\n",
}

// Configuration is one way to run LiveKit. Its text form is MODE or MODE:CORES.
type Configuration struct {
	mode string
	// CoreCount pins the server to that many CPUs, from CPU 0. With 0, it is not pinned.
	CoreCount int
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Configuration) UnmarshalText(text []byte) (err error) {
	mode, cores, isPinned := strings.Cut(string(text), ":")
	if _, found := rtcSettingsByMode[mode]; !found {
		return fmt.Errorf("configuration %q has mode %q, expected default or batch", text, mode)
	}
	*c = Configuration{mode: mode}
	if !isPinned {
		return nil
	}
	if c.CoreCount, err = strconv.Atoi(cores); err != nil || c.CoreCount < 1 {
		return fmt.Errorf("configuration %q has core count %q, expected a positive integer", text, cores)
	}
	return nil
}

// String returns the text form.
func (c Configuration) String() string {
	if c.CoreCount == 0 {
		return c.mode
	}
	return fmt.Sprintf("%s:%d", c.mode, c.CoreCount)
}

func (c Configuration) buildCommandLine(binary, stunAddress string) []string {
	settings := fmt.Sprintf(loopbackSettings, signalingPort, stunAddress) + rtcSettingsByMode[c.mode]
	commandLine := []string{binary, "--config-body", settings}
	if c.CoreCount == 0 {
		return commandLine
	}
	return append([]string{"taskset", "--cpu-list", fmt.Sprintf("0-%d", c.CoreCount-1)}, commandLine...)
}
