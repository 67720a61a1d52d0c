package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// run is one execution of a scenario on a started cluster.
type run struct {
	scenario *scenario.Scenario
	options  Options
	cluster  *cluster
	settings history.Settings
	recorder *history.Recorder
	progress *progressLog
	workers  *worker.Pool
	// result is written only by the goroutine of executePhases, except for Warnings, which warningMutex guards.
	result       report.Report
	warningMutex sync.Mutex
	// hasMeasured tells that the measured phase ran for its whole duration.
	hasMeasured bool
}

// executePhases fills result, except for its verdict and ownership. An unexpected exit of a process aborts it.
func (r *run) executePhases(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		for sleep.For(ctx, wait.PollInterval) {
			if err := errors.Join(r.cluster.checkExits(), r.workers.CheckExits()); err != nil {
				abort(err)
			}
		}
	}()
	for _, phase := range []func(context.Context) error{r.joinInitialRooms, r.runMeasuredPhase, r.runQuietPeriod, r.auditRooms} {
		if err := phase(ctx); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
	}
	return r.cluster.checkExits()
}

func (r *run) joinInitialRooms(ctx context.Context) error {
	r.progress.printf("Simulating %s; the initial rooms are joining", r.workers.DescribeLoad())
	if !r.options.StartTime.IsZero() {
		return r.joinUntilStartTime(ctx)
	}
	if err := r.workers.JoinInitialRooms(ctx); err != nil {
		return err
	}
	return r.waitUntilSettled(ctx, "before the measured phase")
}

func (r *run) runMeasuredPhase(ctx context.Context) error {
	r.progress.printf("Measuring for %s", r.scenario.Duration)
	baseline, err := r.takeReading(ctx)
	if err != nil {
		return err
	}
	r.recorder.MarkPhase(history.MeasureStart)
	start := time.Now()
	if !r.options.StartTime.IsZero() {
		start = start.Add(r.options.StartTime.Sub(start)) // keeps the monotonic reading
	}
	if err := r.workers.StartMeasuredPhase(ctx, worker.Period{Start: r.recorder.Now() - time.Since(start), Duration: r.scenario.Duration}); err != nil {
		return err
	}
	timeline := startTimeline(ctx, r, start)
	r.hasMeasured = timeline.waitUntil(r.scenario.Duration)
	r.recorder.MarkPhase(history.MeasureEnd)
	err = r.finishMeasurement(ctx, baseline)

	r.progress.printf("Ending all faults and waiting for the rooms to settle")
	return cmp.Or(timeline.finish(ctx), err)
}

func (r *run) runQuietPeriod(ctx context.Context) error {
	if err := r.waitUntilSettled(ctx, "after the measured phase"); err != nil {
		return err
	}
	r.recorder.MarkPhase(history.QuietStart)
	sleep.For(ctx, history.MinQuietPeriod)
	r.recorder.MarkPhase(history.QuietEnd)
	return r.workers.RecordRosters(ctx)
}

func (r *run) auditRooms(ctx context.Context) error {
	r.progress.printf("Auditing the rooms")
	return r.workers.AuditRooms(ctx)
}

// waitUntilSettled waits until every participant has converged. A timeout is only a warning here:
// the checker decides whether its cause breaks a promise.
func (r *run) waitUntilSettled(ctx context.Context, occasion string) error {
	start := r.recorder.Now()
	for sleep.For(ctx, wait.PollInterval) {
		reason, err := r.workers.FindUnsettled(ctx, start)
		if err != nil || reason == "" {
			return err
		}
		if r.recorder.Now()-start > r.options.Workers.GetSettleTimeout() {
			r.warnf("the rooms did not settle within %s %s: %s", r.options.Workers.GetSettleTimeout(), occasion, reason)
			return nil
		}
	}
	return ctx.Err()
}

func (r *run) warnf(format string, args ...any) {
	r.warningMutex.Lock()
	defer r.warningMutex.Unlock()
	r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(format, args...))
	r.progress.printf("Warning: "+format, args...)
}
