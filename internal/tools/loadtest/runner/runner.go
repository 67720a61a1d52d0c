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
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// defaultResumeWindow is the default of `rsfu server --resume-window`.
const defaultResumeWindow = 30 * time.Second

// Options are the settings of a run that are not part of its scenario.
type Options struct {
	// ServerBinary runs the nodes and store members.
	ServerBinary string
	// NodeArguments are added to those of every node.
	NodeArguments []string
	// UpgradeBinary, if set, is what a node runs after a planned restart.
	UpgradeBinary string
	// Remote, if set, replaces the cluster that the run would start.
	Remote *Remote
	// StartTime, if set, is when the measured phase starts. The initial joins may continue beyond it.
	StartTime time.Time
	// Workers run the participants.
	Workers worker.Options
	// HistoryDirectory, if set, receives the history and the process logs.
	HistoryDirectory string
	// Progress, if set, receives a line for each step, event and status sample.
	Progress io.Writer
}

// runsOwnBuild reports whether every node runs the build that the participants' SDK is from.
func (o *Options) runsOwnBuild() bool {
	return o.Remote == nil && o.UpgradeBinary == "" && o.ServerBinary == o.Workers.Command[0]
}

// Run returns the report of one run, violations included. An error means that the run could not be
// made, or that a node or store member exited by itself. After the measured phase, every error is a
// report.ErrIncomplete and comes with the report. Also when ctx ends, Run leaves no process behind, and no
// temporary file but the history of a run that is incomplete or has a violation.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (report.Report, error) {
	temporaryDirectory, err := os.MkdirTemp("", "rsfu-load-")
	if err != nil {
		return report.Report{}, err
	}
	defer os.RemoveAll(temporaryDirectory)
	isHistoryTemporary := options.HistoryDirectory == ""
	options.HistoryDirectory = cmp.Or(options.HistoryDirectory, filepath.Join(temporaryDirectory, "history"))
	if err := prepareHistoryDirectory(options.HistoryDirectory); err != nil {
		return report.Report{}, err
	}

	r := &run{scenario: s, options: options, progress: newProgressLog(options.Progress)}
	r.result.Generator = report.Generator{StartTime: options.StartTime, Schedule: digestSchedule(s)}
	if err = r.recordRun(ctx, temporaryDirectory); err != nil && !r.hasMeasured {
		return report.Report{}, err
	}
	r.completeReport(err)
	if len(r.result.Failures)+len(r.result.Violations) > 0 && isHistoryTemporary {
		r.keepHistory(temporaryDirectory + "-history")
	}
	return r.result, r.result.GetFailure()
}

// completeReport adds the verdict to the result. recordErr may be nil.
func (r *run) completeReport(recordErr error) {
	r.progress.printf("Checking the history")
	verdict, err := CheckHistory(r.options.HistoryDirectory)
	if err != nil && !errors.Is(err, report.ErrIncomplete) {
		verdict = report.NewVerdict(&history.Run{Settings: r.settings}, new(checker.MergeResults(nil)))
		verdict.Failures = []string{"no check was made, and the figures from the history are missing: " + err.Error()}
	}
	if recordErr != nil {
		verdict.Failures = slices.Insert(verdict.Failures, 0, recordErr.Error())
	}
	r.result.Verdict = verdict
	r.result.SummarizeSamples()
}

// recordRun writes the history and fills the result, except for its verdict.
func (r *run) recordRun(ctx context.Context, temporaryDirectory string) (err error) {
	if r.workers, err = worker.StartPool(r.scenario, r.options.Workers, temporaryDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.workers.Close()) }()

	if r.options.Remote != nil {
		return r.recordRemoteCluster(ctx)
	}
	return r.recordLocalCluster(ctx, filepath.Join(temporaryDirectory, "cluster"))
}

func (r *run) recordLocalCluster(ctx context.Context, directory string) (err error) {
	s := r.scenario
	r.progress.printf("Starting the cluster: %d node and %d store processes", s.Cluster.NodeCount, s.Cluster.StoreMemberCount)
	if r.cluster, err = startCluster(ctx, s, &r.options, directory, r.workers.Shared); err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	err = r.recordHistory(ctx, r.cluster.describeTarget(), defaultResumeWindow)
	return errors.Join(err, r.cluster.close(), saveLogs(r.options.HistoryDirectory, r.cluster.listTargets()))
}

func (r *run) recordHistory(ctx context.Context, target worker.Target, resumeWindow time.Duration) (err error) {
	directory := r.options.HistoryDirectory
	r.settings = history.Settings{
		Scenario: r.scenario.Name, Seed: r.scenario.Seed, ResumeWindow: resumeWindow, StoreMemberCount: r.scenario.Cluster.CountMembersPerStore(),
		NodeCount: len(r.cluster.nodes), HedgesAudio: r.options.runsOwnBuild(),
	}
	if r.recorder, err = history.Create(directory, r.settings, &r.workers.Shared.Marks); err != nil {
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
	ownership, countErr := r.cluster.logs.CountOwnershipChanges()
	r.result.Ownership = ownership
	return errors.Join(cmp.Or(err, finishErr), countErr, r.recorder.Close(parts...))
}

// CheckHistory applies every check to the history in directory. If only audits are missing, it returns the
// verdict with a report.ErrIncomplete.
func CheckHistory(directory string) (report.Verdict, error) {
	recorded, err := history.ReadRun(directory)
	if err != nil {
		return report.Verdict{}, err
	}
	result, err := checker.Check(directory)
	if err != nil && !errors.Is(err, checker.ErrMissingAudit) {
		return report.Verdict{}, err
	}
	verdict := report.NewVerdict(recorded, &result)
	if err != nil {
		verdict.Failures = []string{err.Error()}
	}
	return verdict, verdict.GetFailure()
}
