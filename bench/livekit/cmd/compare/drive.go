package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"syscall"

	"github.com/wovenleaf/rsfu/bench/livekit/internal/driver"
	"github.com/wovenleaf/rsfu/bench/livekit/internal/result"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/scenarios"
)

// driverGCPercent makes garbage collections rare, because each adds to the delay measured for the other server.
const driverGCPercent = 400

// driveLiveKitCommand and driveMediasoupCommand are the child processes of measureInChild.
type driveLiveKitCommand struct {
	Binary        string               `arg:""`
	Configuration driver.Configuration `arg:""`
	Scenario      string               `arg:""`
}

func (c *driveLiveKitCommand) Run() error {
	return printMeasurement(c.Scenario, func(s *scenario.Scenario) (result.Measurement, error) {
		return driver.MeasureScenario(c.Binary, c.Configuration, s)
	})
}

type driveMediasoupCommand struct {
	Directory   string `arg:""`
	WorkerCount int    `arg:""`
	Scenario    string `arg:""`
}

func (c *driveMediasoupCommand) Run() error {
	return printMeasurement(c.Scenario, func(s *scenario.Scenario) (result.Measurement, error) {
		return driver.MeasureMediasoup(c.Directory, c.WorkerCount, s)
	})
}

// printMeasurement prints the result of measure as JSON.
func printMeasurement(scenarioName string, measure func(*scenario.Scenario) (result.Measurement, error)) error {
	debug.SetGCPercent(driverGCPercent)
	loaded, err := scenarios.Load(scenarioName)
	if err != nil {
		return err
	}
	measurement, err := measure(loaded)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measurement)
}

// measureInChild executes this program with arguments, so that no client or heap outlasts its run.
func measureInChild(ctx context.Context, log *os.File, arguments ...string) (measurement result.Measurement, err error) {
	executable, err := os.Executable()
	if err != nil {
		return measurement, err
	}
	child := exec.CommandContext(ctx, executable, arguments...)
	child.Stderr, child.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	output, err := child.Output()
	if err != nil {
		if child.Process != nil {
			// A child that panicked or was killed leaves the server in its process group.
			_ = syscall.Kill(-child.Process.Pid, syscall.SIGKILL)
		}
		return measurement, fmt.Errorf("%s: %w", arguments[0], err)
	}
	err = json.Unmarshal(output, &measurement)
	return measurement, err
}
