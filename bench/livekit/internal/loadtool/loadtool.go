// Package loadtool measures rsfu by executing "rsfu load run".
package loadtool

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/wovenleaf/rsfu/bench/livekit/internal/result"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/protocol"
)

// MeasureScenario runs the scenario with that name or path. The report and the history are written
// to the empty outputDirectory, and the output of the command to log.
func MeasureScenario(ctx context.Context, binary, scenarioName, outputDirectory string, log io.Writer) (result.Measurement, error) {
	reportPath, historyDirectory := filepath.Join(outputDirectory, "report.json"), filepath.Join(outputDirectory, "history")
	command := exec.CommandContext(ctx, binary, "load", "run", "--report="+reportPath, "--history="+historyDirectory, "--", scenarioName)
	command.Stdout, command.Stderr = log, log
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	// After a violation the command fails too, but it has written the report.
	runError := command.Run()
	content, err := os.ReadFile(reportPath)
	if err != nil {
		return result.Measurement{}, fmt.Errorf("rsfu load run: %w", cmp.Or(runError, err))
	}
	var loadReport report.Report
	if err := json.Unmarshal(content, &loadReport); err != nil {
		return result.Measurement{}, fmt.Errorf("%s: %w", reportPath, err)
	}
	leftEventCount, err := countLeftEvents(historyDirectory)
	if err != nil {
		return result.Measurement{}, err
	}
	return convertReport(&loadReport, leftEventCount), nil
}

func convertReport(r *report.Report, leftEventCount int) (measurement result.Measurement) {
	if restore, hasCrash := r.Restore[history.KillNode]; hasCrash {
		measurement = result.Crash{Restore: restore, UnrecoveredCount: r.UnrecoveredParticipants, LeftEventCount: leftEventCount}.Summarize()
	} else {
		measurement = result.SteadyState{
			ParticipantCount: r.Participants, Duration: time.Duration(r.MeasuredSeconds * float64(time.Second)),
			// LiveKit's driver counts the packets of a paused stream as lost too.
			PacketsDelivered: r.PacketsDelivered, PacketsLost: r.PacketsLost + r.PacketsPaused,
			ServerCPUSeconds: r.NodeCPUSeconds, StoreCPUSeconds: r.StoreCPUSeconds, ClientCPUSeconds: r.ClientCPUSeconds,
			PeakRSSBytes: r.NodePeakRSSBytes, StoreRSSBytes: findPeakStoreRSS(r), Delay: r.Delay, PacingLag: r.PacingLag,
		}.Summarize()
	}
	if violationCount := r.CountViolations(); violationCount > 0 {
		measurement.AddProblem("the checks found %d violations", violationCount)
	}
	measurement.Problems = append(measurement.Problems, r.Warnings...)
	return measurement
}

// findPeakStoreRSS returns the highest sum over the members among the samples of r.
func findPeakStoreRSS(r *report.Report) (peakBytes int64) {
	for _, sample := range r.Series {
		var totalBytes int64
		for _, member := range sample.StoreMembers {
			totalBytes += member.RSSBytes
		}
		peakBytes = max(peakBytes, totalBytes)
	}
	return peakBytes
}

// countLeftEvents counts the left events that the clients applied, once per client.
func countLeftEvents(historyDirectory string) (count int, err error) {
	run, err := history.ReadRun(historyDirectory)
	if err != nil {
		return 0, err
	}
	for roomIndex := range run.Rooms {
		records, err := history.ReadRoom(historyDirectory, run, roomIndex)
		if err != nil {
			return 0, err
		}
		for _, record := range records {
			// The observers come and go after the quiet period.
			if record.Kind == history.KindApplied && record.Event.Type == protocol.EventLeft && record.Time < run.Phases[history.QuietEnd] {
				count++
			}
		}
	}
	return count, nil
}
