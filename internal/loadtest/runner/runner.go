// Package runner runs a scenario against a cluster of real processes and checks the recorded history.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/wovenleaf/rsfu/internal/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
)

// resumeWindow is the default of `rsfu server --resume-window`.
const resumeWindow = 30 * time.Second

// Options are the settings of a run that are not part of its scenario.
type Options struct {
	// ServerBinary runs the nodes and store members. The default is this process's executable.
	ServerBinary string
	// HistoryDirectory, if set, receives the history and the process logs.
	HistoryDirectory string
	// Progress, if set, receives a line for each step, event and status sample.
	Progress io.Writer
}

// Run returns the report of one run, violations included. An error means that the run could not be
// made, or that a node or store member exited by itself. Run leaves no process and no temporary
// file behind, also when ctx ends.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (_ report.Report, err error) {
	if options.ServerBinary == "" {
		if options.ServerBinary, err = os.Executable(); err != nil {
			return report.Report{}, err
		}
	}
	temporaryDirectory, err := os.MkdirTemp("", "rsfu-load-")
	if err != nil {
		return report.Report{}, err
	}
	defer os.RemoveAll(temporaryDirectory)
	options.HistoryDirectory = cmp.Or(options.HistoryDirectory, filepath.Join(temporaryDirectory, "history"))
	if err := prepareHistoryDirectory(options.HistoryDirectory); err != nil {
		return report.Report{}, err
	}

	progress := newProgressLog(options.Progress)
	result, err := recordRun(ctx, s, options, filepath.Join(temporaryDirectory, "cluster"), progress)
	if err != nil {
		return report.Report{}, err
	}
	progress.printf("Checking the history")
	if result.Verdict, err = CheckHistory(options.HistoryDirectory); err != nil {
		return report.Report{}, err
	}
	result.SummarizeSamples()
	return result, nil
}

// recordRun writes the history and returns the report without its verdict.
func recordRun(ctx context.Context, s *scenario.Scenario, options Options, clusterDirectory string, progress *progressLog) (report.Report, error) {
	progress.printf("Starting the cluster: %d node and %d store processes", s.Cluster.NodeCount, s.Cluster.StoreMemberCount)
	cluster, err := startCluster(ctx, s, options.ServerBinary, clusterDirectory)
	if err != nil {
		return report.Report{}, fmt.Errorf("start cluster: %w", err)
	}
	var result report.Report
	recorder, err := history.Create(options.HistoryDirectory, history.Settings{
		Scenario: s.Name, Seed: s.Seed, ResumeWindow: resumeWindow, StoreMemberCount: s.Cluster.StoreMemberCount,
	})
	if err == nil {
		result, err = newRun(s, cluster, recorder, progress).executePhases(ctx)
		err = errors.Join(err, recorder.Close())
	}
	return result, errors.Join(err, cluster.close(), saveLogs(options.HistoryDirectory, cluster.listTargets()))
}

// CheckHistory applies every check to the history in directory.
func CheckHistory(directory string) (report.Verdict, error) {
	recorded, err := history.ReadRun(directory)
	if err != nil {
		return report.Verdict{}, err
	}
	result, err := checker.Check(directory)
	if err != nil {
		return report.Verdict{}, err
	}
	return report.NewVerdict(recorded, &result), nil
}
