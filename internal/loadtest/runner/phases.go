package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/loadtest/scenario"
)

const (
	// settleTimeout limits each wait outside the measured phase. It exceeds the 45 s within which
	// an abandoned session expires.
	settleTimeout = time.Minute
	pollInterval  = 100 * time.Millisecond
	// tokenLifetime is short enough that a long run sees its empty rooms deleted.
	tokenLifetime = 2 * time.Minute
)

// run is one execution of a scenario on a started cluster.
type run struct {
	scenario     *scenario.Scenario
	cluster      *cluster
	recorder     *history.Recorder
	progress     *progressLog
	environment  *participant.Environment
	participants []*participant.Participant
	// result is written only by the goroutine of executePhases.
	result report.Report
}

func newRun(s *scenario.Scenario, cluster *cluster, recorder *history.Recorder, progress *progressLog) *run {
	r := &run{scenario: s, cluster: cluster, recorder: recorder, progress: progress}
	r.environment = &participant.Environment{
		URLs: cluster.URLs(), Key: cluster.Key, TokenLifetime: tokenLifetime + s.FindLongestFault(),
		NodeNames: cluster.listNodeNames(), FindGate: cluster.findClientGate, Recorder: recorder, NewRandom: s.NewRandom,
	}
	for _, plan := range s.ExpandParticipants() {
		r.participants = append(r.participants, participant.New(plan, r.environment))
	}
	return r
}

// executePhases returns the report without its verdict. An unexpected exit of a process aborts it.
func (r *run) executePhases(ctx context.Context) (report.Report, error) {
	defer r.closeParticipants()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		for sleepFor(ctx, pollInterval) {
			if err := r.cluster.checkExits(); err != nil {
				abort(err)
			}
		}
	}()
	for _, phase := range []func(context.Context) error{r.joinInitialRooms, r.runMeasuredPhase, r.runQuietPeriod, r.auditRooms} {
		if err := phase(ctx); ctx.Err() != nil {
			return report.Report{}, context.Cause(ctx)
		} else if err != nil {
			return report.Report{}, err
		}
	}
	var err error
	r.result.Ownership, err = r.cluster.logs.countOwnershipChanges()
	return r.result, errors.Join(err, r.cluster.checkExits())
}

func (r *run) joinInitialRooms(ctx context.Context) error {
	joins, joinContext := errgroup.WithContext(ctx)
	rooms, participantCount := map[string]bool{}, 0
	for _, p := range r.participants {
		if p.Plan.Group.StartAt != nil {
			continue
		}
		rooms[p.Plan.Room] = true
		participantCount++
		joins.Go(func() error {
			ctx, cancel := context.WithTimeout(joinContext, p.Plan.Offset+settleTimeout)
			defer cancel()
			if !sleepFor(ctx, p.Plan.Offset) {
				return ctx.Err()
			}
			return p.Join(ctx)
		})
	}
	r.progress.printf("Joining %d participants to %d rooms", participantCount, len(rooms))
	if err := joins.Wait(); err != nil {
		return err
	}
	r.waitUntilSettled(ctx, "before the measured phase")
	return nil
}

func (r *run) runMeasuredPhase(ctx context.Context) error {
	r.progress.printf("Measuring for %s", r.scenario.Duration)
	finishMeasurement := r.startMeasurement()
	r.recorder.MarkPhase(history.MeasureStart)
	timeline := startTimeline(ctx, r)
	timeline.waitUntil(r.scenario.Duration)
	r.recorder.MarkPhase(history.MeasureEnd)
	finishMeasurement()

	r.progress.printf("Ending all faults and waiting for the rooms to settle")
	return timeline.finish()
}

func (r *run) runQuietPeriod(ctx context.Context) error {
	r.waitUntilSettled(ctx, "after the measured phase")
	r.recorder.MarkPhase(history.QuietStart)
	sleepFor(ctx, history.MinQuietPeriod)
	r.recorder.MarkPhase(history.QuietEnd)
	for _, p := range r.participants {
		p.RecordRoster()
	}
	return ctx.Err()
}

// waitUntilSettled waits until every participant has converged. A timeout is only a warning here:
// the checker decides whether its cause breaks a promise.
func (r *run) waitUntilSettled(ctx context.Context, occasion string) {
	start := r.recorder.Now()
	for sleepFor(ctx, pollInterval) {
		err := r.checkSettled(start)
		if err == nil {
			return
		}
		if r.recorder.Now()-start > settleTimeout {
			r.warnf("the rooms did not settle within %s %s: %v", settleTimeout, occasion, err)
			return
		}
	}
}

func (r *run) checkSettled(since history.Time) error {
	for _, p := range r.participants {
		if err := p.CheckSettled(since); err != nil {
			return fmt.Errorf("%s: %w", p.Plan.Identity, err)
		}
	}
	return nil
}

func (r *run) warnf(format string, args ...any) {
	r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(format, args...))
	r.progress.printf("Warning: "+format, args...)
}

func (r *run) closeParticipants() {
	for _, p := range r.participants {
		p.StopRecording()
	}
	for _, p := range r.participants {
		p.Close()
	}
}

// sleepFor reports whether duration passed before ctx ended.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
