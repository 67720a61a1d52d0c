package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/wovenleaf/rsfu/bench/livekit/internal/driver"
	"github.com/wovenleaf/rsfu/bench/livekit/internal/loadtool"
	"github.com/wovenleaf/rsfu/bench/livekit/internal/result"
	"github.com/wovenleaf/rsfu/scenarios"
)

type runCommand struct {
	LiveKit        string                 `name:"livekit" type:"existingfile" placeholder:"FILE" help:"The livekit-server binary."`
	Mediasoup      string                 `type:"existingdir" placeholder:"DIRECTORY" help:"An installed mediasoup package, such as node_modules/mediasoup."`
	RSFU           string                 `required:"" type:"existingfile" placeholder:"FILE" help:"The rsfu binary."`
	Output         string                 `required:"" type:"path" placeholder:"DIRECTORY" help:"A new directory for runs.json and the logs."`
	Rounds         int                    `default:"3" help:"Runs of each scenario on each server."`
	Scenarios      []string               `default:"comparison-steady,comparison-varied,comparison-pairs,comparison-crash" help:"Built-in names or files."`
	Configurations []driver.Configuration `default:"default:8,batch:16" help:"LiveKit configurations: default or batch, with :N to pin the server to N cores."`
	WorkerCounts   []int                  `name:"workers" default:"4,5" help:"Numbers of mediasoup workers."`

	// hasCrash is indexed by scenario, and set by checkFlags.
	hasCrash map[string]bool
}

// checkFlags finds invalid input before the first run.
func (c *runCommand) checkFlags() error {
	if c.Rounds < 1 {
		return fmt.Errorf("--rounds is %d, expected at least 1", c.Rounds)
	}
	if len(c.Scenarios) == 0 || len(c.Configurations) == 0 {
		return errors.New("--scenarios and --configurations each need at least one value")
	}
	if c.LiveKit == "" && c.Mediasoup == "" {
		return errors.New("--livekit or --mediasoup is required")
	}
	if len(c.WorkerCounts) == 0 || slices.Min(c.WorkerCounts) < 1 {
		return fmt.Errorf("--workers is %v, expected positive numbers", c.WorkerCounts)
	}
	for _, configuration := range c.Configurations {
		if c.LiveKit != "" && configuration.CoreCount > runtime.NumCPU() {
			return fmt.Errorf("--configurations has %s, but this machine has %d cores", configuration, runtime.NumCPU())
		}
	}
	c.hasCrash = map[string]bool{}
	for _, name := range c.Scenarios {
		loaded, err := scenarios.Load(name)
		if err != nil {
			return err
		}
		if err := driver.CheckScenario(loaded); err != nil {
			return fmt.Errorf("scenario %s: %w", name, err)
		}
		c.hasCrash[name] = len(loaded.Events) > 0
	}
	return nil
}

// Run prints the tables of the completed runs, after an interrupt too.
func (c *runCommand) Run(ctx context.Context) error {
	if err := c.checkFlags(); err != nil {
		return err
	}
	if err := os.Mkdir(c.Output, 0o750); err != nil {
		return fmt.Errorf("--output: %w", err)
	}
	runs, err := c.executeRounds(ctx)
	fmt.Print(result.FormatMarkdown(runs))
	if slices.ContainsFunc(runs, func(run result.Run) bool { return run.Server == result.RSFU && len(run.Problems) > 0 }) {
		return errors.Join(err, errors.New("a run of rsfu was unhealthy"))
	}
	return err
}

// server is rsfu or one configuration of another server.
type server struct {
	name    string
	measure func(ctx context.Context, scenarioName, outputDirectory string, log *os.File) (result.Measurement, error)
}

// listServers omits mediasoup from a crash, because it leaves recovery to the application.
func (c *runCommand) listServers(scenarioName string) []server {
	servers := []server{{result.RSFU, func(ctx context.Context, scenarioName, outputDirectory string, log *os.File) (result.Measurement, error) {
		return loadtool.MeasureScenario(ctx, c.RSFU, scenarioName, outputDirectory, log)
	}}}
	addServer := func(name string, arguments ...string) {
		servers = append(servers, server{name, func(ctx context.Context, scenarioName, _ string, log *os.File) (result.Measurement, error) {
			return measureInChild(ctx, log, append(arguments, scenarioName)...)
		}})
	}
	if c.LiveKit != "" {
		for _, configuration := range c.Configurations {
			addServer("LiveKit "+configuration.String(), "drive-livekit", "--", c.LiveKit, configuration.String())
		}
	}
	if c.Mediasoup != "" && !c.hasCrash[scenarioName] {
		for _, workerCount := range c.WorkerCounts {
			addServer(fmt.Sprint("mediasoup:", workerCount), "drive-mediasoup", "--", c.Mediasoup, fmt.Sprint(workerCount))
		}
	}
	return servers
}

// executeRounds alternates the servers within each scenario, so that a drift of the machine affects all.
func (c *runCommand) executeRounds(ctx context.Context) (runs []result.Run, err error) {
	for round := 1; round <= c.Rounds; round++ {
		for _, scenarioName := range c.Scenarios {
			for _, s := range c.listServers(scenarioName) {
				start, outputDirectory := time.Now(), filepath.Join(c.Output, fmt.Sprintf("run-%02d", len(runs)+1))
				measurement, err := s.executeRun(ctx, scenarioName, outputDirectory)
				if ctx.Err() != nil {
					return runs, context.Cause(ctx)
				} else if err != nil {
					measurement.AddProblem("%v; see %s", err, outputDirectory)
				}
				runs = append(runs, result.Run{Round: round, Scenario: scenarioName, Server: s.name, Measurement: measurement})
				fmt.Fprintf(os.Stderr, "Run %d (round %d, %s, %s) took %.0f s: %s\n", len(runs), round, scenarioName, s.name,
					time.Since(start).Seconds(), cmp.Or(strings.Join(measurement.Problems, "; "), "healthy"))
				if err := c.writeRuns(runs); err != nil {
					return runs, err
				}
			}
		}
	}
	return runs, nil
}

func (s server) executeRun(ctx context.Context, scenarioName, outputDirectory string) (result.Measurement, error) {
	if err := os.Mkdir(outputDirectory, 0o750); err != nil {
		return result.Measurement{}, err
	}
	log, err := os.Create(filepath.Join(outputDirectory, "output.log"))
	if err != nil {
		return result.Measurement{}, err
	}
	defer log.Close()
	return s.measure(ctx, scenarioName, outputDirectory, log)
}

func (c *runCommand) writeRuns(runs []result.Run) error {
	content, err := json.MarshalIndent(map[string]any{"cores": runtime.NumCPU(), "runs": runs}, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Output, "runs.json"), append(content, '\n'), 0o640)
}
