// Command store offers a store the traffic of a cluster of nodes, checks what it saved, and prints its
// throughput, latency, CPU time and size. docs/contributing.md describes the workload and the output.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type options struct {
	Duration      time.Duration `default:"30s" help:"Length of the measurement."`
	Nodes         int           `default:"60" help:"Number of simulated nodes."`
	RoomsPerNode  int           `default:"100" help:"Number of rooms on each node."`
	LeasesPerNode int           `default:"3" help:"Number of leases that each node renews every 100 ms. A real node has 1."`
	CommitRate    uint          `default:"11200" help:"Commits offered per second, over all rooms."`
	RoomRate      uint          `default:"100" help:"Rooms deleted and created again per second."`
	ClosedRooms   uint          `help:"Number of closed rooms to store before the measurement."`

	Store        []string `placeholder:"HOST:PORT" help:"Members of a store that no nodes use (default: start three)."`
	TLSDirectory string   `placeholder:"DIRECTORY" help:"Directory with ca.pem, cert.pem and key.pem. For started members, the certificate must name 127.0.0.1."`

	Binary     string        `placeholder:"PATH" group:"Started members" help:"The rsfu executable (default: build it with go)."`
	Directory  string        `placeholder:"DIRECTORY" group:"Started members" help:"Parent of the temporary data directory (default: the system's)."`
	MemberRTT  time.Duration `group:"Started members" help:"Round-trip time to add between members."`
	FsyncDelay time.Duration `group:"Started members" help:"Time to add to each fsync. Needs Linux, strace and permission to trace a child process."`
}

// Validate is called by kong.
func (o *options) Validate() error {
	if o.Duration <= 0 || min(o.Nodes, o.RoomsPerNode, o.LeasesPerNode) <= 0 {
		return fmt.Errorf("--duration %v, --nodes %d, --rooms-per-node %d and --leases-per-node %d must be positive",
			o.Duration, o.Nodes, o.RoomsPerNode, o.LeasesPerNode)
	}
	if min(o.MemberRTT, o.FsyncDelay) < 0 {
		return fmt.Errorf("--member-rtt %v and --fsync-delay %v must not be negative", o.MemberRTT, o.FsyncDelay)
	}
	if len(o.Store) > 0 && (o.Binary != "" || o.Directory != "" || o.MemberRTT != 0 || o.FsyncDelay != 0) {
		return errors.New("--store excludes --binary, --directory, --member-rtt and --fsync-delay")
	}
	return nil
}

func main() {
	var o options
	parser := kong.Parse(&o, kong.Description("Measure a store under the traffic of a cluster of nodes."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(runBenchmark(ctx, o, os.Stdout))
}

func runBenchmark(ctx context.Context, o options, output io.Writer) error {
	target := &targetStore{}
	defer target.close()
	if err := target.open(ctx, o); err != nil {
		return err
	}
	load, err := startWorkload(ctx, o, target.config)
	if err != nil {
		return fmt.Errorf("create the nodes and rooms: %w", err)
	}
	defer load.close()
	if err := load.storeClosedRooms(ctx); err != nil {
		return fmt.Errorf("store the closed rooms: %w", err)
	}
	if err := measureWorkload(ctx, load, target, output); err != nil {
		return err
	}
	if err := load.verify(ctx); err != nil {
		return fmt.Errorf("verification failed: %w", err)
	}
	fmt.Fprintf(output, "verified %d room logs and %d watches\n", o.Nodes*o.RoomsPerNode, o.Nodes)
	if err := load.verifyClosedRooms(ctx); err != nil {
		return fmt.Errorf("verification failed: %w", err)
	}
	fmt.Fprintf(output, "verified %d closed rooms\n", o.ClosedRooms)
	return nil
}
