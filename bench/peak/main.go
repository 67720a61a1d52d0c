// Command peak runs the customer's peak on many hosts, with real media and faults. docs/peak.md explains how.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

func main() {
	var commands struct {
		Run       runCommand       `cmd:"" help:"Run this host's part. Start it on every host, with the same flags except --host."`
		RunCells  runCellsCommand  `cmd:"" help:"The same for several cells in three regions, with thinned media on most nodes."`
		Summarize summarizeCommand `cmd:"" help:"Print where the time went, from the hosts' result directories."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Parse(&commands, kong.BindTo(ctx, (*context.Context)(nil)))
	parser.FatalIfErrorf(parser.Run())
}
