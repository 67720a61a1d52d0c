package runner

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/wait"
)

// timeline runs the events and the sampling of the measured phase, each as its own task.
// Every task undoes its own fault, so ending the phase cuts the waits short and heals everything.
type timeline struct {
	*run
	start time.Time
	// lateness is the part of the measured phase that had passed when the timeline started.
	lateness time.Duration
	tasks    *errgroup.Group
	// phase ends with the measured phase.
	phase    context.Context
	endPhase context.CancelFunc
	// recovery bounds the operations that must complete even after the phase, such as a restart.
	recovery    context.Context
	endRecovery context.CancelFunc
	// randomKillMutex is held from a random kill of a store member until that member is ready.
	randomKillMutex sync.Mutex
	// packetCounts is written only by samplePacketCounts.
	packetCounts []report.PacketCount
	// series is written only by sampleClusterPeriodically.
	series []report.ClusterSample

	mutex          sync.Mutex
	faultsByAction map[string]int
	addedGaps      []time.Duration
	// faultPeriod is nil until an event has ended.
	faultPeriod *report.FaultPeriod
}

func startTimeline(ctx context.Context, r *run, start time.Time) *timeline {
	t := &timeline{run: r, start: start, lateness: time.Since(start), faultsByAction: map[string]int{}}
	ctx, t.endRecovery = context.WithTimeout(ctx, r.scenario.Duration+wait.SettleTimeout)
	t.tasks, t.recovery = errgroup.WithContext(ctx)
	t.phase, t.endPhase = context.WithCancel(t.recovery)
	t.tasks.Go(t.printStatusPeriodically)
	if r.options.Remote == nil {
		t.tasks.Go(t.sampleClusterPeriodically)
	}
	t.startTask(t.samplePacketCounts)
	for index, event := range r.scenario.ExpandEvents() {
		t.tasks.Go(func() error {
			if !t.waitUntil(event.At) {
				return nil
			}
			injection := injection{timeline: t, Event: event, random: r.scenario.NewRandom(fmt.Sprintf("event/%d", index))}
			if err := injection.execute(); err != nil {
				return fmt.Errorf("%s at %s: %w", event.Action, event.At, err)
			}
			t.extendFaultPeriod(event)
			return nil
		})
	}
	return t
}

// extendFaultPeriod runs when event has been undone, or has started a task that undoes it. A crash without a restart ends when it happens.
func (t *timeline) extendFaultPeriod(event scenario.Event) {
	period := report.FaultPeriod{Start: event.At.Seconds(), End: max(time.Since(t.start), min(event.At+event.For, t.scenario.Duration)).Seconds()}
	if event.RestartAfter == scenario.MaxDuration {
		period.End = period.Start
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.faultPeriod != nil {
		period = report.FaultPeriod{Start: min(period.Start, t.faultPeriod.Start), End: max(period.End, t.faultPeriod.End)}
	}
	t.faultPeriod = &period
}

func (t *timeline) startTask(task func()) {
	t.tasks.Go(func() error {
		task()
		return nil
	})
}

// waitUntil reports whether the phase has reached offset before it ended.
func (t *timeline) waitUntil(offset time.Duration) bool {
	return sleep.For(t.phase, offset-time.Since(t.start))
}

// finish ends the phase, waits until every fault is undone, and adds the counts to the result.
func (t *timeline) finish(ctx context.Context) error {
	defer t.endRecovery()
	t.endPhase()
	failedCalls, endErr := t.workers.EndMeasuredPhase(ctx)
	err := cmp.Or(t.tasks.Wait(), endErr)
	t.result.Samples.AddedGaps = t.addedGaps
	t.result.Samples.PacketCounts = t.packetCounts
	t.result.Series = t.series
	t.result.Coordination = report.SummarizeCoordination(t.series, t.faultPeriod)
	t.result.FaultsByAction = t.faultsByAction
	for _, count := range t.faultsByAction {
		t.result.FaultsInjected += count
	}
	if len(failedCalls) > 0 {
		t.warnf("%d joins and leaves failed, first the %v", len(failedCalls), failedCalls[0])
	}
	return err
}
