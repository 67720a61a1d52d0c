package runner

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// joinUntilStartTime starts the initial joins, and returns at Options.StartTime whether or not they are complete.
func (r *run) joinUntilStartTime(ctx context.Context) error {
	startTime := r.options.StartTime
	if lateness := time.Since(startTime); lateness >= r.scenario.Duration {
		return fmt.Errorf("the start time %s was %s ago, expected less than the scenario's duration, %s",
			startTime.Format(time.RFC3339), lateness.Round(time.Second), r.scenario.Duration)
	}
	unready, err := r.workers.StartInitialJoins(ctx, worker.Period{Start: r.recorder.Now() + time.Until(startTime), Duration: r.scenario.Duration})
	for err == nil && len(unready) > 0 && time.Until(startTime) > 0 && sleep.For(ctx, min(wait.PollInterval, time.Until(startTime))) {
		unready, err = r.workers.ListUnreadyRooms(ctx)
	}
	if err != nil {
		return err
	}
	if len(unready) == 0 {
		r.progress.printf("Waiting %s for the start time", time.Until(startTime).Round(time.Second))
		sleep.For(ctx, time.Until(startTime))
		return nil
	}
	generator := &r.result.Generator
	generator.NotReadyRooms = slices.Sorted(maps.Keys(unready))
	for _, participantCount := range unready {
		generator.NotReadyParticipants += participantCount
	}
	r.warnf("%d rooms were not ready at the start time, with %d participants", len(unready), generator.NotReadyParticipants)
	return nil
}

// digestSchedule is equal for scenarios that may run side by side: those with the same duration, and node and
// store events that are equal in time, action and target.
func digestSchedule(s *scenario.Scenario) string {
	description := fmt.Appendln(nil, s.Duration)
	for _, event := range s.ExpandEvents() {
		if !event.Action.IsClientAction() {
			description = fmt.Appendln(description, event.At, event.Action, event.Node, event.Member)
		}
	}
	return fmt.Sprintf("%.8x", sha256.Sum256(description))
}
