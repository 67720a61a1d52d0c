package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/runner"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// maxRoomPrefixBytes leaves space for a scenario's longest room name.
	maxRoomPrefixBytes = 64
	// randomPrefixLength gives 40 random bits.
	randomPrefixLength = 8
	// minSettleTimeout is what the checks assume; see package history.
	minSettleTimeout = 20 * time.Second
)

// remoteFlags direct `load run` at a cluster that is already running.
type remoteFlags struct {
	URL               []string      `name:"url" placeholder:"URL" help:"ws:// or wss:// URLs of its nodes or its load balancer. No cluster is started."`
	KeyFile           string        `placeholder:"FILE" type:"existingfile" help:"File with the HS256 secret or PEM private key that signs its tokens. Required."`
	KeyID             string        `name:"key-id" placeholder:"KID" help:"Name of that key in the nodes' --token-keys directory."`
	CAFile            string        `name:"ca-file" placeholder:"FILE" type:"existingfile" help:"CA certificates for wss://. Default: the system's."`
	Store             []string      `placeholder:"HOST:PORT" help:"Client addresses of its store, for a final read of each room."`
	StoreTLSDirectory string        `name:"store-tls-directory" placeholder:"DIRECTORY" type:"existingdir" help:"A host's certificate directory, for --store."`
	NodeNames         []string      `placeholder:"NAME" help:"The nodes that the scenario's node indexes stand for."`
	RoomPrefix        string        `placeholder:"TEXT" help:"Precedes each room's name. Default: random, so that no two runs share a room."`
	ResumeWindow      time.Duration `placeholder:"DURATION" help:"The nodes' --resume-window, unless it is the default."`
	Shard             worker.Shard  `placeholder:"INDEX/COUNT" help:"Run only this share of the rooms. INDEX counts from 0."`
	StartTime         time.Time     `placeholder:"RFC3339" help:"Start the measured phase at this time. Rooms that are not ready by then are reported apart."`
	SettleTimeout     time.Duration `placeholder:"DURATION" help:"Limit each of the three waits after the measured phase: for joins, for the rooms to settle, and for the audit. At least 20s. Default: 1m."`
	ExternalFaults    bool          `help:"Record the node and store events, which another program injects on the same schedule."`
}

// buildRemote returns nil without --url.
func (f remoteFlags) buildRemote() (*runner.Remote, error) {
	if len(f.URL) == 0 {
		if !reflect.ValueOf(f).IsZero() {
			return nil, errors.New("--url is required with the other flags for a running cluster")
		}
		return nil, nil
	}
	return &runner.Remote{ResumeWindow: f.ResumeWindow, HasExternalFaults: f.ExternalFaults, Target: worker.Target{
		URLs: f.URL, KeyPath: f.KeyFile, KeyID: f.KeyID, CAPath: f.CAFile, NodeNames: f.NodeNames,
		StoreEndpoints: f.Store, StoreTLSDirectory: f.StoreTLSDirectory,
	}}, f.checkValues()
}

func (f remoteFlags) checkValues() error {
	switch {
	case f.KeyFile == "":
		return errors.New("--key-file is required with --url")
	case f.ExternalFaults && (f.StartTime.IsZero() || len(f.NodeNames) == 0):
		return errors.New("--start-time and --node-names are required with --external-faults")
	case f.ResumeWindow < 0:
		return fmt.Errorf("--resume-window is %s, expected a positive duration", f.ResumeWindow)
	case f.SettleTimeout != 0 && f.SettleTimeout < minSettleTimeout:
		return fmt.Errorf("--settle-timeout is %s, expected at least %s", f.SettleTimeout, minSettleTimeout)
	case len(f.RoomPrefix) > maxRoomPrefixBytes:
		return fmt.Errorf("--room-prefix has %d bytes, expected at most %d", len(f.RoomPrefix), maxRoomPrefixBytes)
	case f.RoomPrefix != "":
		return protocol.ValidateName("--room-prefix", f.RoomPrefix)
	default:
		return nil
	}
}

// chooseRoomPrefix returns "" without --url.
func (f remoteFlags) chooseRoomPrefix() string {
	if len(f.URL) == 0 {
		return ""
	}
	return cmp.Or(f.RoomPrefix, "load-"+strings.ToLower(rand.Text()[:randomPrefixLength])+"-")
}

type loadMergeCommand struct {
	Files      []string   `arg:"" help:"Files written by load run --samples. One that is absent or damaged is reported as missing."`
	Generators int        `placeholder:"N" help:"The number of generators that ran. Fewer files make the report incomplete."`
	Output     reportFlag `embed:""`
}

func (c *loadMergeCommand) Run() error {
	if err := prepareOutputPath("--report", c.Output.Report); err != nil {
		return err
	}
	merged, err := report.MergeShards(c.Files, c.Generators)
	if err != nil {
		return err
	}
	return c.Output.writeResult(&merged)
}
