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
	"github.com/wovenleaf/rsfu/scenarios"
)

// driverGCPercent makes garbage collections rare, because each adds to the delay measured for LiveKit.
const driverGCPercent = 400

// driveCommand is the child process of measureLiveKit. It prints one result.Measurement as JSON.
type driveCommand struct {
	Binary        string               `arg:""`
	Configuration driver.Configuration `arg:""`
	Scenario      string               `arg:""`
}

func (c *driveCommand) Run() error {
	debug.SetGCPercent(driverGCPercent)
	loaded, err := scenarios.Load(c.Scenario)
	if err != nil {
		return err
	}
	measurement, err := driver.MeasureScenario(c.Binary, c.Configuration, loaded)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measurement)
}

// measureLiveKit executes c in a child process, so that no SDK client or heap outlasts its run.
func (c *driveCommand) measureLiveKit(ctx context.Context, log *os.File) (measurement result.Measurement, err error) {
	executable, err := os.Executable()
	if err != nil {
		return measurement, err
	}
	child := exec.CommandContext(ctx, executable, "drive", "--", c.Binary, c.Configuration.String(), c.Scenario)
	child.Stderr, child.SysProcAttr = log, &syscall.SysProcAttr{Setpgid: true}
	output, err := child.Output()
	if err != nil {
		if child.Process != nil {
			// A child that panicked or was killed leaves the server in its process group.
			_ = syscall.Kill(-child.Process.Pid, syscall.SIGKILL)
		}
		return measurement, fmt.Errorf("LiveKit driver: %w", err)
	}
	err = json.Unmarshal(output, &measurement)
	return measurement, err
}
