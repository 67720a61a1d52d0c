package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"

	"github.com/wovenleaf/rsfu/internal/loadtest/runner"
	"github.com/wovenleaf/rsfu/scenarios"
)

type loadCommand struct {
	Run   loadRunCommand   `cmd:"" help:"Run a scenario on a local cluster and check every promise."`
	Check loadCheckCommand `cmd:"" help:"Check every promise on a saved history."`
}

type loadRunCommand struct {
	Scenario     string     `arg:"" help:"A scenario file, or the name of a built-in scenario."`
	Output       reportFlag `embed:""`
	History      string     `placeholder:"DIRECTORY" help:"Keep the history and the process logs in this directory."`
	Seed         *int64     `placeholder:"N" help:"Override the scenario's seed."`
	Runs         int        `placeholder:"N" default:"1" help:"Make this many runs with consecutive seeds and pool their samples."`
	ServerBinary string     `placeholder:"FILE" type:"existingfile" help:"Run the nodes and the store from this rsfu binary."`
	CPUProfile   string     `placeholder:"FILE" name:"cpu-profile" help:"Write a CPU profile of the load generator."`
}

func (c *loadRunCommand) Help() string {
	return "Built-in scenarios: " + strings.Join(scenarios.ListNames(), ", ") + ".\n\n" +
		"The exit status is 0 if every promise held, 1 on a violation, and 2 if the run could not be made."
}

func (c *loadRunCommand) Run(ctx context.Context) error {
	if c.Runs < 1 {
		return fmt.Errorf("--runs is %d, expected at least 1", c.Runs)
	}
	scenario, err := scenarios.Load(c.Scenario)
	if err != nil {
		return err
	}
	if c.Seed != nil {
		scenario.Seed = *c.Seed
	}
	if err := c.Output.createDirectory(); err != nil {
		return err
	}
	if c.CPUProfile != "" {
		stopProfile, err := startGeneratorProfile(c.CPUProfile)
		if err != nil {
			return fmt.Errorf("--cpu-profile: %w", err)
		}
		defer stopProfile()
	}
	options := runner.Options{ServerBinary: c.ServerBinary, HistoryDirectory: c.History, Progress: os.Stderr}
	result, err := runner.RunSeries(ctx, scenario, options, c.Runs, os.Stdout)
	if err != nil {
		return err
	}
	return c.Output.writeResult(&result)
}

func startGeneratorProfile(path string) (stop func(), err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, nil
}

type loadCheckCommand struct {
	Directory string     `arg:"" help:"A directory written by load run --history."`
	Output    reportFlag `embed:""`
}

func (c *loadCheckCommand) Run() error {
	if err := c.Output.createDirectory(); err != nil {
		return err
	}
	verdict, err := runner.CheckHistory(c.Directory)
	if err != nil {
		return err
	}
	return c.Output.writeResult(&verdict)
}

// loadResult is a report.Report or a report.Verdict.
type loadResult interface {
	FormatSummary() string
	CountViolations() int
}

type reportFlag struct {
	Report string `placeholder:"FILE" help:"Also write the result to this file as JSON."`
}

// createDirectory finds an unusable path before the work whose result would be lost.
func (f reportFlag) createDirectory() error {
	if info, err := os.Stat(f.Report); err == nil && info.IsDir() {
		return fmt.Errorf("--report: %s is a directory, expected a file", f.Report)
	}
	if err := os.MkdirAll(filepath.Dir(f.Report), 0o755); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	return nil
}

// writeResult prints the summary, writes the report, and returns a violationError if a promise was broken.
func (f reportFlag) writeResult(result loadResult) error {
	fmt.Print(result.FormatSummary())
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
	return nil
}

type violationError struct{ count int }

func (e violationError) Error() string { return fmt.Sprintf("found %d violations", e.count) }
