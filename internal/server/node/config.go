package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"regexp"
	"runtime"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/config"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/webhook"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// capacityPerCore leaves a third of each core free.
	capacityPerCore = capacity.LoadPerCore * 2 / 3
	// minDefaultCapacity keeps a small development machine from refusing rooms.
	minDefaultCapacity = 12_000
	maxCapacity        = 1_000_000_000
)

// namePattern admits host names.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,253}$`)

// Config describes one node.
type Config struct {
	Name string
	// Host and Zone are the failure domains of the node. Host defaults to the name of the machine.
	Host, Zone string
	// Region and Cell may be empty.
	Region, Cell string
	// ListenAddress serves clients. AdvertisedURL is where they reach it, by default at that address.
	ListenAddress netip.AddrPort
	AdvertisedURL string
	// PeerListenAddress and AdvertisedPeerURL are the same for other nodes.
	PeerListenAddress netip.AddrPort
	AdvertisedPeerURL string
	// AdminListenAddress, if set, serves operators and the application's backend.
	AdminListenAddress netip.AddrPort
	Security
	RoomSettings
	Moving

	// Capacity is the most load that the node takes. If 0, it is derived from the cores.
	Capacity int64
	// LinkPacketRate and LinkMbps are the limits of the node's network link, or 0 if they are unknown.
	LinkPacketRate, LinkMbps uint32

	StoreEndpoints []string
	Key            auth.Key
	KeyPath        string // optional; locked while the node runs
	StateDirectory string // optional; holds the checkpoint file
	Media          forward.Config
	ResumeWindow   time.Duration
	Logger         *slog.Logger
	// GetDroppedLogLineCount returns how many lines the destination of Logger has not accepted.
	GetDroppedLogLineCount func() uint64
}

// resolve validates c and fills in the defaults.
func (c *Config) resolve() error {
	if !namePattern.MatchString(c.Name) {
		return fmt.Errorf("name %q does not match %s", c.Name, namePattern)
	}
	if err := c.resolveDomains(); err != nil {
		return err
	}
	if c.ResumeWindow <= 0 {
		return fmt.Errorf("resume-window is %s, expected a positive duration", c.ResumeWindow)
	}
	if err := errors.Join(c.resolveSecurity(), c.validateRoomSettings()); err != nil {
		return err
	}
	if c.Capacity < 0 || c.Capacity > maxCapacity {
		return fmt.Errorf("capacity is %d, expected 1 to %d, or 0 for the default", c.Capacity, maxCapacity)
	}
	c.Capacity = cmp.Or(c.Capacity, max(capacityPerCore*int64(runtime.GOMAXPROCS(0)), minDefaultCapacity))
	c.Media.Logger = c.Logger
	return c.resolveURLs()
}

func (c *Config) resolveDomains() error {
	for _, setting := range [][2]string{{"host", c.Host}, {"zone", c.Zone}, {"region", c.Region}, {"cell", c.Cell}} {
		if name, value := setting[0], setting[1]; value != "" && !namePattern.MatchString(value) {
			return fmt.Errorf("%s %q does not match %s", name, value, namePattern)
		}
	}
	// Without a usable name, the node counts as the only one on its host.
	if hostname, _ := os.Hostname(); c.Host == "" && namePattern.MatchString(hostname) {
		c.Host = hostname
	}
	return nil
}

func (c *Config) resolveURLs() error {
	clientSchemes, peerScheme := []string{"ws", "wss"}, "http"
	if c.SignalingCertificateFile != "" {
		clientSchemes = []string{"wss"}
	}
	if c.TLSDirectory != "" {
		peerScheme = "https"
	}
	var clientErr, peerErr error
	c.AdvertisedURL, clientErr = resolveURL("advertise-url", c.AdvertisedURL, c.ListenAddress, clientSchemes...)
	c.AdvertisedPeerURL, peerErr = resolveURL("advertise-peer-url", c.AdvertisedPeerURL, c.PeerListenAddress, peerScheme)
	return errors.Join(clientErr, peerErr)
}

func resolveURL(setting, advertised string, listenAddress netip.AddrPort, schemes ...string) (string, error) {
	if advertised == "" {
		if listenAddress.Addr().IsUnspecified() || listenAddress.Port() == 0 {
			return "", fmt.Errorf("%s is required, because nobody can dial %s", setting, listenAddress)
		}
		return schemes[0] + "://" + listenAddress.String(), nil
	}
	parsed, isValid := config.ParseURL(advertised, schemes...)
	if !isValid {
		return "", fmt.Errorf("%s is %q, expected %s://HOST:PORT", setting, advertised, strings.Join(schemes, " or "))
	}
	if net.ParseIP(parsed.Hostname()).IsUnspecified() {
		return "", fmt.Errorf("%s is %q, whose host is an unspecified address", setting, advertised)
	}
	return strings.TrimSuffix(advertised, "/"), nil
}

// RoomSettings apply to every room that a node owns. Their tags define their flags.
type RoomSettings struct {
	MaxSessionAge     time.Duration `default:"24h" help:"How long after its join a session is ended. 0 disables the limit."`
	ChangeRate        uint16        `default:"${change_rate}" help:"Cost units a second that one participant may spend on changes; see docs/protocol.md. 0 disables the limit."`
	WebhookURL        string        `placeholder:"URL" help:"URL to which webhooks are posted. Default: none are sent."`
	WebhookTopics     []string      `placeholder:"TOPIC" help:"Topics whose durable messages are posted as webhooks, or * for all. Default: none."`
	WebhookAttributes []string      `default:"name" placeholder:"KEY" help:"Attributes whose changes are posted as webhooks, or * for all. Default: name."`
}

func (s RoomSettings) getWebhookFilter() room.WebhookFilter {
	return room.WebhookFilter{Topics: s.WebhookTopics, AttributeKeys: s.WebhookAttributes}
}

func (s RoomSettings) validateRoomSettings() error {
	if s.MaxSessionAge < 0 {
		return fmt.Errorf("max-session-age is %s, expected a positive duration or 0", s.MaxSessionAge)
	}
	if err := protocol.ValidateTopicList("webhook-topics", s.WebhookTopics); err != nil {
		return err
	}
	if err := protocol.ValidateTopicList("webhook-attributes", s.WebhookAttributes); err != nil {
		return err
	}
	if err := webhook.ValidateURL(s.WebhookURL); s.WebhookURL != "" && err != nil {
		return fmt.Errorf("webhook-url: %w", err)
	}
	return nil
}
