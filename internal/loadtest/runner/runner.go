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
	"github.com/wovenleaf/rsfu/internal/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/loadtest/worker"
)

// defaultResumeWindow is the default of `rsfu server --resume-window`.
const defaultResumeWindow = 30 * time.Second

// Options are the settings of a run that are not part of its scenario.
type Options struct {
	// ServerBinary runs the nodes and store members.
	ServerBinary string
	// UpgradeBinary, if set, is what a node runs after a planned restart.
	UpgradeBinary string
	// Remote, if set, replaces the cluster that the run would start.
	Remote *Remote
	// StartTime, if set, is when the measured phase starts. The run fails if it is not ready by then.
	StartTime time.Time
	// Workers run the participants.
	Workers worker.Options
	// HistoryDirectory, if set, receives the history and the process logs.
	HistoryDirectory string
	// Progress, if set, receives a line for each step, event and status sample.
	Progress io.Writer
}

// Run returns the report of one run, violations included. An error means that the run could not be
// made, or that a node or store member exited by itself. Run leaves no process and no temporary
// file behind, also when ctx ends.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (report.Report, error) {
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
	result, err := recordRun(ctx, s, options, temporaryDirectory, progress)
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
func recordRun(ctx context.Context, s *scenario.Scenario, options Options, temporaryDirectory string, progress *progressLog) (_ report.Report, err error) {
	r := &run{scenario: s, options: options, progress: progress}
	if r.workers, err = worker.StartPool(s, options.Workers, temporaryDirectory); err != nil {
		return report.Report{}, err
	}
	defer func() { err = errors.Join(err, r.workers.Close()) }()

	if options.Remote != nil {
		err = r.recordRemoteCluster(ctx)
	} else {
		err = r.recordLocalCluster(ctx, filepath.Join(temporaryDirectory, "cluster"))
	}
	return r.result, err
}

func (r *run) recordLocalCluster(ctx context.Context, directory string) (err error) {
	s := r.scenario
	r.progress.printf("Starting the cluster: %d node and %d store processes", s.Cluster.NodeCount, s.Cluster.StoreMemberCount)
	if r.cluster, err = startCluster(ctx, s, r.options.ServerBinary, directory, r.workers.Shared); err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	err = r.recordHistory(ctx, r.cluster.describeTarget(), defaultResumeWindow)
	return errors.Join(err, r.cluster.close(), saveLogs(r.options.HistoryDirectory, r.cluster.listTargets()))
}

func (r *run) recordHistory(ctx context.Context, target worker.Target, resumeWindow time.Duration) (err error) {
	directory := r.options.HistoryDirectory
	settings := history.Settings{
		Scenario: r.scenario.Name, Seed: r.scenario.Seed, ResumeWindow: resumeWindow, StoreMemberCount: r.scenario.Cluster.StoreMemberCount,
	}
	if r.recorder, err = history.Create(directory, settings, &r.workers.Shared.Marks); err != nil {
		return err
	}
	if err := r.workers.Configure(ctx, target, directory); err != nil {
		return errors.Join(err, r.recorder.Close())
	}
	err = r.executePhases(ctx)
	// What a failed run has recorded is kept too.
	finishContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), wait.SettleTimeout)
	defer cancel()
	parts, finishErr := r.workers.FinishHistory(finishContext)
	return errors.Join(cmp.Or(err, finishErr), r.recorder.Close(parts...))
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
