package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/runner"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
	"github.com/wovenleaf/rsfu/scenarios"
)

type loadCommand struct {
	Run    loadRunCommand    `cmd:"" help:"Run a scenario on a local or running cluster and check every promise."`
	Check  loadCheckCommand  `cmd:"" help:"Check every promise on a saved history."`
	Merge  loadMergeCommand  `cmd:"" help:"Combine the results of generators that ran side by side."`
	Worker loadWorkerCommand `cmd:"" hidden:"" help:"Run participants for load run, which starts this command."`
}

type loadWorkerCommand struct{}

func (loadWorkerCommand) Run() error {
	return worker.Serve()
}

type loadRunCommand struct {
	Scenario      string     `arg:"" help:"A scenario file, or the name of a built-in scenario."`
	Output        reportFlag `embed:""`
	HTML          string     `placeholder:"FILE" help:"Also write the result to this file as a self-contained page with plots."`
	Samples       string     `placeholder:"FILE" help:"Write the raw samples to this file, for load merge."`
	History       string     `placeholder:"DIRECTORY" help:"Keep the history and the process logs in this directory."`
	Seed          *int64     `placeholder:"N" help:"Override the scenario's seed."`
	Encoder       string     `placeholder:"MODEL" enum:",ideal,immediate,browser" default:"" help:"Override the encoder model of every group: ideal, immediate or browser."`
	Runs          int        `placeholder:"N" default:"1" help:"Make this many runs with consecutive seeds and pool their samples."`
	ServerBinary  string     `placeholder:"FILE" type:"existingfile" help:"Run the nodes and the store from this rsfu binary."`
	UpgradeBinary string     `placeholder:"FILE" type:"existingfile" help:"Let restart_node and rolling_restart start this rsfu binary."`
	NodeFlag      []string   `placeholder:"FLAG" sep:"none" help:"Pass this flag of rsfu server to every node, as in --node-flag=--moving-transport."`
	ScaleTo       *int       `placeholder:"NODES" help:"Change the number of nodes, and the rooms with it, keeping the participants per node."`
	Workers       uint16     `placeholder:"N" help:"Spread the participants over this many processes. The default follows from the load and the cores."`
	WorkerCores   uint16     `placeholder:"N" help:"Let each of these processes use this many cores. The default is 2 to 4."`
	CPUProfile    string     `placeholder:"FILE" name:"cpu-profile" help:"Write a CPU profile of the first worker process."`

	Remote remoteFlags `embed:"" group:"Flags for a running cluster"`
}

func (c *loadRunCommand) Help() string {
	return "Built-in scenarios: " + strings.Join(scenarios.ListNames(), ", ") + ".\n\n" +
		"The exit status is 0 if every promise held, 1 on a violation, and 2 if the run could not be made or completed."
}

func (c *loadRunCommand) Run(ctx context.Context) error {
	return c.runAndPrint(ctx, (*report.Report).FormatSummary)
}

func (c *loadRunCommand) runAndPrint(ctx context.Context, format func(*report.Report) string) error {
	if c.Runs < 1 {
		return fmt.Errorf("--runs is %d, expected at least 1", c.Runs)
	}
	loaded, err := c.loadScenario()
	if err != nil {
		return err
	}
	if err := errors.Join(prepareOutputPath("--report", c.Output.Report), prepareOutputPath("--html", c.HTML),
		prepareOutputPath("--cpu-profile", c.CPUProfile), prepareOutputPath("--samples", c.Samples)); err != nil {
		return err
	}
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	result, err := runner.RunSeries(ctx, loaded, options, c.Runs, os.Stdout)
	if err != nil && !errors.Is(err, report.ErrIncomplete) {
		return err
	}
	fmt.Print(format(&result))
	return errors.Join(c.Output.writeReport(&result), c.writeHTML(&result), c.writeSamples(&result))
}

func (c *loadRunCommand) writeSamples(result *report.Report) error {
	if c.Samples == "" {
		return nil
	}
	if err := result.WriteSamples(c.Samples); err != nil {
		return fmt.Errorf("--samples: %w", err)
	}
	return nil
}

func (c *loadRunCommand) writeHTML(result *report.Report) error {
	if c.HTML == "" {
		return nil
	}
	page, err := result.FormatHTML()
	if err == nil {
		err = os.WriteFile(c.HTML, page, 0o644)
	}
	if err != nil {
		return fmt.Errorf("--html: %w", err)
	}
	return nil
}

func (c *loadRunCommand) loadScenario() (*scenario.Scenario, error) {
	loaded, err := scenarios.Load(c.Scenario)
	if err != nil {
		return nil, err
	}
	if c.Seed != nil {
		loaded.Seed = *c.Seed
	}
	for index := range loaded.Groups {
		if c.Encoder != "" {
			loaded.Groups[index].Media.Encoder = c.Encoder
		}
	}
	loaded.RoomPrefix = c.Remote.chooseRoomPrefix()
	if c.ScaleTo != nil {
		if err := loaded.ScaleTo(*c.ScaleTo); err != nil {
			return nil, fmt.Errorf("--scale-to: %w", err)
		}
	}
	return loaded, nil
}

func (c *loadRunCommand) buildOptions() (runner.Options, error) {
	remote, err := c.Remote.buildRemote()
	if err != nil {
		return runner.Options{}, err
	}
	if remote != nil && (c.ServerBinary != "" || c.UpgradeBinary != "" || len(c.NodeFlag) > 0) {
		return runner.Options{}, errors.New("--server-binary, --upgrade-binary and --node-flag cannot be used with --url")
	}
	executable, err := os.Executable()
	return runner.Options{
		ServerBinary: cmp.Or(c.ServerBinary, executable), UpgradeBinary: c.UpgradeBinary, NodeArguments: c.NodeFlag, Remote: remote,
		HistoryDirectory: c.History, Progress: os.Stderr, StartTime: c.Remote.StartTime,
		Workers: worker.Options{
			Command: []string{executable, "load", "worker"}, Shard: c.Remote.Shard,
			Count: int(c.Workers), CoreCount: int(c.WorkerCores), CPUProfilePath: c.CPUProfile, SettleTimeout: c.Remote.SettleTimeout,
		},
	}, err
}

type loadCheckCommand struct {
	Directory string     `arg:"" help:"A directory written by load run --history."`
	Output    reportFlag `embed:""`
}

func (c *loadCheckCommand) Run() error {
	if err := prepareOutputPath("--report", c.Output.Report); err != nil {
		return err
	}
	verdict, err := runner.CheckHistory(c.Directory)
	if err != nil && !errors.Is(err, report.ErrIncomplete) {
		return err
	}
	return c.Output.writeResult(&verdict)
}

// loadResult is a report.Report or a report.Verdict.
type loadResult interface {
	FormatSummary() string
	CountViolations() int
	GetFailure() error
}

type reportFlag struct {
	Report string `placeholder:"FILE" help:"Also write the result to this file as JSON."`
}

// prepareOutputPath creates the parent directory. It finds an unusable path before the work whose result would be lost.
func prepareOutputPath(flagName, path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("%s: %s is a directory, expected a file", flagName, path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return fmt.Errorf("%s: %w", flagName, err)
	}
	return nil
}

// writeResult prints the summary and calls writeReport.
func (f reportFlag) writeResult(result loadResult) error {
	fmt.Print(result.FormatSummary())
	return f.writeReport(result)
}

// writeReport writes the JSON report, and returns a violationError if a promise was broken,
// or else the failure of an incomplete run.
func (f reportFlag) writeReport(result loadResult) error {
	if f.Report != "" {
		data, err := json.MarshalIndent(result, "", "  ")
		if err != nil {
			return fmt.Errorf("encode report: %w", err)
		}
		if err := os.WriteFile(f.Report, append(data, '\n'), 0o644); err != nil {
			return fmt.Errorf("--report: %w", err)
		}
	}
	if count := result.CountViolations(); count > 0 {
		return violationError{count}
	}
	return result.GetFailure()
}

type violationError struct{ count int }

func (e violationError) Error() string { return fmt.Sprintf("found %d violations", e.count) }
