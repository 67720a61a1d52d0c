package main

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"time"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/forward"
	"github.com/wovenleaf/rsfu/internal/platform/config"
	"github.com/wovenleaf/rsfu/internal/platform/fdtable"
	"github.com/wovenleaf/rsfu/internal/platform/hugepage"
	"github.com/wovenleaf/rsfu/internal/server/node"
)

type serverCommand struct {
	File config.File `embed:""`

	Name    string   `required:"" help:"Name of this node, for logs and placement."`
	Store   []string `required:"" placeholder:"HOST:PORT" help:"Client addresses of the store members, or of a dedicated etcd cluster."`
	KeyFile string   `required:"" help:"File with the cluster's key: at least 32 bytes of random text."`

	SecondaryKeyFile string `placeholder:"FILE" help:"File with another key that is accepted while the cluster's key is replaced."`
	StateDirectory   string `placeholder:"DIRECTORY" help:"Directory for the small file with which a restarted node notices a lost or restored store. Default: systemd's StateDirectory, or ~/.local/state/rsfu."`

	Host   string `placeholder:"NAME" help:"Machine that runs this node. Standbys are on another one. Default: the host name."`
	Zone   string `placeholder:"NAME" help:"Availability zone of this node. Standbys are in another one, and admission reserves the largest. Default: none."`
	Region string `placeholder:"NAME" help:"Region of this node. A room and its standby stay in one region, and continue in another if that is lost. Default: none."`
	Cell   string `placeholder:"NAME" help:"Name of this node's cluster, if several form one service; see docs/cells.md. Default: none."`

	Listen           netip.AddrPort `default:"127.0.0.1:7880" help:"Address that serves clients."`
	AdvertiseURL     string         `placeholder:"URL" help:"ws:// or wss:// URL at which clients reach this node. Default: the --listen address."`
	PeerListen       netip.AddrPort `default:"127.0.0.1:7881" help:"Address that serves other nodes, on TCP and UDP."`
	AdvertisePeerURL string         `placeholder:"URL" help:"URL at which other nodes reach this one. Default: the --peer-listen address."`
	AdminListen      netip.AddrPort `placeholder:"IP:PORT" help:"Private address that serves the admin API, metrics and profiles. Default: none."`

	Security node.Security     `embed:"" group:"Security"`
	Rooms    node.RoomSettings `embed:"" group:"Rooms"`
	Moving   node.Moving       `embed:"" group:"Experiments"`

	MediaIP          []netip.Addr `default:"127.0.0.1" placeholder:"IP" help:"Addresses that the media port binds: IPv4, IPv6 or one of each. Default: 127.0.0.1."`
	AdvertiseMediaIP []netip.Addr `placeholder:"IP" help:"Addresses to which clients send media, in order of preference. Default: --media-ip."`
	MediaPort        uint16       `default:"7900" help:"UDP and TCP port for media. 0 picks a free one."`
	MediaWorkers     uint16       `placeholder:"COUNT" help:"Most threads that forward at once. Default: three quarters of the cores, or both of two."`
	MaxAudioKbps     int          `placeholder:"KBPS" help:"Limit on the audio of one publisher. Default: 1000."`
	MaxVideoKbps     int          `placeholder:"KBPS" help:"Limit on the video of one publisher. Default: 10000."`

	Capacity       int64         `placeholder:"LOAD" help:"Most load that this node takes. A load of 4500 keeps one core busy. Default: 3000 per core, at least 12000."`
	LinkMbps       uint32        `placeholder:"MBPS" help:"Megabits a second that the network link carries in each direction. Default: learned when the link fills."`
	LinkPacketRate uint32        `placeholder:"COUNT" help:"Packets a second that the network link carries in both directions together. Default: learned when the link fills."`
	ResumeWindow   time.Duration `default:"30s" help:"How long a participant may be away and keep its session."`
	LogLevel       slog.Level    `default:"info" help:"debug, info, warn or error."`
}

func (c *serverCommand) Run(ctx context.Context) error {
	key, err := auth.ReadKeyFile(c.KeyFile)
	if err != nil {
		return fmt.Errorf("--key-file: %w", err)
	}
	if c.SecondaryKeyFile != "" {
		secondaryKey, err := auth.ReadKeyFile(c.SecondaryKeyFile)
		if err != nil {
			return fmt.Errorf("--secondary-key-file: %w", err)
		}
		key = key.WithSecondary(secondaryKey)
	}
	hugepage.AdviseHeap()
	fdtable.Reserve()
	logs, restoreStandardError, err := queueStandardError()
	if err != nil {
		return err
	}
	defer restoreStandardError()
	return node.Run(ctx, node.Config{
		Name:               c.Name,
		Host:               c.Host,
		Zone:               c.Zone,
		Region:             c.Region,
		Cell:               c.Cell,
		ListenAddress:      c.Listen,
		AdvertisedURL:      c.AdvertiseURL,
		PeerListenAddress:  c.PeerListen,
		AdvertisedPeerURL:  c.AdvertisePeerURL,
		AdminListenAddress: c.AdminListen,
		Security:           c.Security,
		RoomSettings:       c.Rooms,
		Moving:             c.Moving,
		StoreEndpoints:     c.Store,
		Key:                key,
		KeyPath:            c.KeyFile,
		StateDirectory:     c.StateDirectory,
		Media: forward.Config{
			BindIPs: c.MediaIP, AdvertisedIPs: c.AdvertiseMediaIP, Port: c.MediaPort,
			MaxWorkerCount: int(c.MediaWorkers), MaxAudioKbps: c.MaxAudioKbps, MaxVideoKbps: c.MaxVideoKbps,
		},
		Capacity:       c.Capacity,
		LinkMbps:       c.LinkMbps,
		LinkPacketRate: c.LinkPacketRate,
		ResumeWindow:   c.ResumeWindow,
		Logger:         slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel})),

		GetDroppedLogLineCount: logs.droppedCount.Load,
	})
}
