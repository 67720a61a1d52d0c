package main

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wovenleaf/rsfu/internal/platform/config"
	"github.com/wovenleaf/rsfu/internal/platform/hugepage"
	"github.com/wovenleaf/rsfu/internal/store/member"
)

// storeGCPercent is the default GOGC of a member. etcd allocates 8 KB to apply a commit, on a small heap.
const storeGCPercent = 400

type storeCommand struct {
	Member     storeRunCommand        `cmd:"" name:"run" default:"withargs" help:"Run a member of the store. The word run is optional."`
	ForceStart storeForceStartCommand `cmd:"" help:"Let waiting members vote without the absent ones. This can lose acknowledged changes."`
}

type storeRunCommand struct {
	File config.File `embed:""`

	Name             string            `default:"store-0" help:"Name of this member."`
	DataDirectory    string            `required:"" placeholder:"DIRECTORY" help:"Directory for this member's data."`
	Members          map[string]string `mapsep:"," notempty:"" placeholder:"NAME=HOST:PORT,..." help:"Advertised peer address of every member, this one included (default: only this one, at --peer-listen)."`
	Listen           string            `default:"127.0.0.1:2379" help:"IP:PORT on which to serve nodes."`
	AdvertiseAddress string            `placeholder:"HOST:PORT" help:"Address at which others reach --listen (default: --listen)."`
	PeerListen       string            `default:"127.0.0.1:2380" help:"IP:PORT on which to serve the other members."`
	TLSDirectory     string            `placeholder:"DIRECTORY" help:"Directory with ca.pem, cert.pem and key.pem for mutual TLS on both ports. Required off loopback."`
	ElectionTimeout  time.Duration     `default:"500ms" help:"Silence of the leader after which an election may begin. Use the same value on all members."`
	HistoryRetention time.Duration     `default:"10s" help:"Age after which overwritten values are compacted. Nodes shorten it to 30s while half of the quota is in use."`
	QuotaMiB         int64             `name:"quota-mib" default:"4096" help:"Database size at which the store refuses writes. Use the same value on all members."`
}

// Help is the text that kong adds to --help.
func (*storeRunCommand) Help() string {
	return "If a member waits for absent members, see `rsfu store force-start --help`."
}

func (c *storeRunCommand) Run(ctx context.Context) error {
	logs, restoreStandardError, err := queueStandardError()
	if err != nil {
		return err
	}
	defer restoreStandardError()
	promauto.NewCounterFunc(prometheus.CounterOpts{Name: "rsfu_dropped_log_lines_total", Help: "Lines that standard error did not accept."},
		func() float64 { return float64(logs.droppedCount.Load()) })
	hugepage.AdviseHeap()
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(storeGCPercent)
	}
	members := c.Members
	if len(members) == 0 {
		members = map[string]string{c.Name: c.PeerListen}
	}
	return member.Run(ctx, member.Config{
		Name:              c.Name,
		DataDirectory:     c.DataDirectory,
		Members:           members,
		ListenAddress:     c.Listen,
		AdvertisedAddress: cmp.Or(c.AdvertiseAddress, c.Listen),
		PeerListenAddress: c.PeerListen,
		TLSDirectory:      c.TLSDirectory,
		ElectionTimeout:   c.ElectionTimeout,
		HistoryRetention:  c.HistoryRetention,
		QuotaMiB:          c.QuotaMiB,
		Logger:            slog.New(slog.NewJSONHandler(os.Stderr, nil)),
	})
}
