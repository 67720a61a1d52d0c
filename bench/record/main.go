// Command record measures `rsfu record` on a local cluster, with Go publishers of real encoded media. It needs ffmpeg.
// docs/performance.md has its results.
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
	Lessons      int           `default:"100" help:"Number of rooms."`
	Participants int           `default:"2" help:"Publishers in each room, each with a camera and a microphone that is never silent."`
	Height       int           `default:"360" help:"Rows of each camera, which has 25 frames a second."`
	Kbps         int           `default:"460" help:"Bitrate of each camera."`
	Duration     time.Duration `default:"30s" help:"Length of the steady measurement."`
	Takeovers    []string      `enum:"term,kill,stop" help:"Signals that end the recorder afterward, while another one waits: term, kill, or stop for a lost host."`
	Compose      bool          `help:"Also time the composing of one lesson."`
	RecorderCPUs string        `name:"recorder-cpus" placeholder:"LIST" help:"Run the recorders on these CPUs, with taskset."`
	Binary       string        `placeholder:"PATH" help:"The rsfu executable (default: build it with go)."`
}

// Validate is called by kong.
func (o *options) Validate() error {
	if o.Duration <= 0 || min(o.Lessons, o.Participants, o.Height, o.Kbps) <= 0 {
		return fmt.Errorf("options are %+v, expected positive numbers", *o)
	}
	return nil
}

func main() {
	var o options
	parser := kong.Parse(&o, kong.Description("Measure the recorder on a local cluster of three nodes. It writes to $TMPDIR."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser.FatalIfErrorf(runBenchmark(ctx, o, os.Stdout))
}

func runBenchmark(ctx context.Context, o options, output io.Writer) error {
	config := localcluster.Config{Binary: o.Binary, NodeCount: 3, StoreMemberCount: 1}
	return localcluster.RunTemporary(ctx, config, func(cluster *localcluster.Cluster, config localcluster.Config) error {
		o.Binary = config.Binary
		b := &benchmark{options: o, cluster: cluster, directory: config.Directory, output: output}
		defer b.stopProcesses()
		for _, step := range []func(context.Context) error{b.startLessons, b.measureStart, b.measureSteadyState, b.measureTakeovers, b.checkFiles, b.measureCompose} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}
