// Command messages measures durable messages, lossy messages, the history, attributes and breakout groups on a local cluster, through the Go SDK.
// docs/performance.md describes each case and has its results.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
)

type options struct {
	Cases        []string      `arg:"" optional:"" enum:"durable,lossy,history,flood,takeover,storage,attributes,groups,retention" help:"Cases to run: durable, lossy, history, flood, takeover, storage, attributes, groups, retention. The default is all but retention."`
	Duration     time.Duration `default:"20s" help:"Length of each measurement of latency, and of the case retention."`
	Participants int           `default:"40" help:"Size of the class."`
	DurableRate  int           `default:"100" help:"Durable messages a second, in the whole class. For retention, in all lessons together."`
	LossyRate    int           `default:"30" help:"Lossy messages a second, from each participant."`
	HistorySize  int           `default:"10000" help:"Messages in the history."`
	DataBytes    int           `default:"60" help:"Size of each message's data."`
	Repeats      int           `default:"10" help:"Number of late joiners, of takeovers with and without a history, and of stored lessons."`
	Binary       string        `placeholder:"PATH" help:"The rsfu executable (default: build it with go)."`
}

// Validate is called by kong.
func (o *options) Validate() error {
	if o.Duration <= 0 || min(o.DurableRate, o.LossyRate, o.HistorySize, o.DataBytes, o.Repeats) <= 0 || o.Participants < 2 {
		return fmt.Errorf("options are %+v, expected positive numbers and at least 2 participants", *o)
	}
	return nil
}

// benchmark is one cluster, in which each case has its own rooms.
type benchmark struct {
	options
	cluster *localcluster.Cluster
	output  io.Writer
}

var runByCase = map[string]func(*benchmark, context.Context) error{
	"durable": (*benchmark).measureDurable, "lossy": (*benchmark).measureLossy, "history": (*benchmark).measureHistory,
	"flood": (*benchmark).measureFlood, "takeover": (*benchmark).measureTakeover, "storage": (*benchmark).measureStorage,
	"attributes": (*benchmark).measureAttributes, "groups": (*benchmark).measureGroups, "retention": (*benchmark).measureRetention,
}

func main() {
	var o options
	parser := kong.Parse(&o, kong.Description("Measure messages on a local cluster of three nodes and three store members."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(runBenchmark(ctx, o, os.Stdout))
}

func runBenchmark(ctx context.Context, o options, output io.Writer) error {
	if len(o.Cases) == 0 {
		o.Cases = []string{"durable", "lossy", "history", "flood", "takeover", "storage", "attributes", "groups"}
	}
	config := localcluster.Config{Binary: o.Binary, NodeCount: 3, StoreMemberCount: 3}
	return localcluster.RunTemporary(ctx, config, func(cluster *localcluster.Cluster, _ localcluster.Config) error {
		for _, name := range o.Cases {
			if err := runByCase[name](&benchmark{options: o, cluster: cluster, output: output}, ctx); err != nil {
				return fmt.Errorf("case %s: %w", name, err)
			}
		}
		return nil
	})
}
