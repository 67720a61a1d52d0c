package runner

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/report"
)

// timeline runs all that a scenario schedules in the measured phase, each item as its own task.
// Every task undoes its own fault, so ending the phase cuts the waits short and heals everything.
type timeline struct {
	*run
	start time.Time
	tasks *errgroup.Group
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

	mutex          sync.Mutex
	faultsByAction map[string]int
	addedGaps      []time.Duration
	failedCalls    []error
}

func startTimeline(ctx context.Context, r *run) *timeline {
	t := &timeline{run: r, start: time.Now(), faultsByAction: map[string]int{}}
	ctx, t.endRecovery = context.WithTimeout(ctx, r.scenario.Duration+settleTimeout)
	t.tasks, t.recovery = errgroup.WithContext(ctx)
	t.phase, t.endPhase = context.WithCancel(t.recovery)
	t.startTask(t.printStatusPeriodically)
	t.startTask(t.samplePacketCounts)
	for _, p := range r.participants {
		t.startTask(func() { t.driveParticipant(p) })
		t.startTask(func() { p.MakeRandomChanges(t.phase) })
	}
	for index, event := range r.scenario.ExpandEvents() {
		t.startTask(func() { t.collectGarbageBefore(event.At) })
		t.tasks.Go(func() error {
			if !t.waitUntil(event.At) {
				return nil
			}
			injection := injection{timeline: t, Event: event, random: r.scenario.NewRandom(fmt.Sprintf("event/%d", index))}
			if err := injection.execute(); err != nil {
				return fmt.Errorf("%s at %s: %w", event.Action, event.At, err)
			}
			return nil
		})
	}
	return t
}

func (t *timeline) startTask(task func()) {
	t.tasks.Go(func() error {
		task()
		return nil
	})
}

// collectGarbageBefore makes it unlikely that a collection of the load generator's heap, which delays
// all clients at once, falls into the restore that follows an event. Real clients share no heap.
func (t *timeline) collectGarbageBefore(offset time.Duration) {
	if t.waitUntil(offset - time.Second) {
		runtime.GC()
	}
}

// waitUntil reports whether the phase has reached offset before it ended.
func (t *timeline) waitUntil(offset time.Duration) bool {
	return sleepFor(t.phase, offset-time.Since(t.start))
}

// finish ends the phase, waits until every fault is undone, and adds the counts to the result.
func (t *timeline) finish() error {
	defer t.endRecovery()
	t.endPhase()
	err := t.tasks.Wait()
	t.result.Samples.AddedGaps = t.addedGaps
	t.result.Samples.PacketCounts = t.packetCounts
	t.result.FaultsByAction = t.faultsByAction
	for _, count := range t.faultsByAction {
		t.result.FaultsInjected += count
	}
	if len(t.failedCalls) > 0 {
		t.warnf("%d joins and leaves failed, first the %v", len(t.failedCalls), t.failedCalls[0])
	}
	return err
}

func (t *timeline) driveParticipant(p *participant.Participant) {
	if startAt := p.Plan.Group.StartAt; startAt != nil && t.waitUntil(*startAt+p.Plan.Offset) {
		t.recordCallResult(p.Join(t.recovery))
	}
	if endAt := p.Plan.Group.EndAt; endAt != nil && t.waitUntil(*endAt+p.Plan.Offset) {
		t.recordCallResult(p.Leave(t.recovery))
	}
}

// recordCallResult keeps the run going after a failed join or leave, which the checker judges.
func (t *timeline) recordCallResult(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.failedCalls = append(t.failedCalls, err)
	}
}
