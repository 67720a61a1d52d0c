package worker

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Configure creates the participants. It follows history.Create with Shared.Marks and precedes all other calls.
func (p *Pool) Configure(ctx context.Context, target Target, historyDirectory string) error {
	_, err := callEach[none](ctx, p, "Configure", func(index int) any {
		setup := Setup{
			Index: index, Scenario: p.scenario, Rooms: p.shares[index].rooms, Target: target,
			SharedStatePath: p.sharedStatePath, HistoryDirectory: historyDirectory, SettleTimeout: p.options.GetSettleTimeout(),
		}
		if index == 0 {
			setup.CPUProfilePath = p.options.CPUProfilePath
		}
		return setup
	})
	return err
}

// JoinInitialRooms returns when the groups without a start time have joined, or one join has failed.
func (p *Pool) JoinInitialRooms(ctx context.Context) error {
	return p.runAll(ctx, "JoinInitialRooms", none{})
}

// StartInitialJoins replaces JoinInitialRooms and returns at once, with the result of ListUnreadyRooms before
// the first join. The joins may continue into period. EndMeasuredPhase waits for them and returns their errors.
func (p *Pool) StartInitialJoins(ctx context.Context, period Period) (map[string]int, error) {
	unready, err := p.ListUnreadyRooms(ctx)
	if err != nil {
		return nil, err
	}
	return unready, p.runAll(ctx, "StartInitialJoins", period)
}

// ListUnreadyRooms returns the rooms in which an initial participant is not connected, each with its number of
// initial participants.
func (p *Pool) ListUnreadyRooms(ctx context.Context) (map[string]int, error) {
	results, err := callAll[map[string]int](ctx, p, "ListUnreadyRooms", none{})
	rooms := map[string]int{}
	for _, result := range results {
		maps.Copy(rooms, result)
	}
	return rooms, err
}

// StartMeasuredPhase schedules the joins, leaves and random changes.
func (p *Pool) StartMeasuredPhase(ctx context.Context, period Period) error {
	return p.runAll(ctx, "StartMeasuredPhase", period)
}

// ApplyClientEvent returns when the event is undone, and reports whether it reached a participant.
func (p *Pool) ApplyClientEvent(ctx context.Context, event ClientEvent) (bool, error) {
	results, err := callAll[bool](ctx, p, "ApplyClientEvent", event)
	return slices.Contains(results, true), err
}

// EndMeasuredPhase stops the changes, cuts the client outages short, and waits for the joins and
// leaves in progress. It returns the errors of those that failed in the phase.
func (p *Pool) EndMeasuredPhase(ctx context.Context) (failedCalls []string, err error) {
	results, err := callAll[[]string](ctx, p, "EndMeasuredPhase", none{})
	return slices.Concat(results...), err
}

// FindUnsettled returns why some participant fails Participant.CheckSettled, or "" if none does.
func (p *Pool) FindUnsettled(ctx context.Context, since history.Time) (reason string, err error) {
	reasons, err := callAll[string](ctx, p, "FindUnsettled", since)
	return cmp.Or(reasons...), err
}

// RecordRosters records each participant's view of its room.
func (p *Pool) RecordRosters(ctx context.Context) error {
	return p.runAll(ctx, "RecordRosters", none{})
}

// AuditRooms records each room as a fresh observer sees it and as the store holds it.
func (p *Pool) AuditRooms(ctx context.Context) error {
	return p.runAll(ctx, "AuditRooms", max(maxConcurrentAudits/len(p.processes), minConcurrentAuditsPerWorker))
}

// FinishHistory ends the recording. It is the last call.
func (p *Pool) FinishHistory(ctx context.Context) ([]history.Part, error) {
	return callAll[history.Part](ctx, p, "FinishHistory", none{})
}

// CountParticipants returns the current ParticipantCounts.
func (p *Pool) CountParticipants(ctx context.Context) (ParticipantCounts, error) {
	results, err := callAll[ParticipantCounts](ctx, p, "CountParticipants", none{})
	total := newParticipantCounts()
	for _, participantCounts := range results {
		for node, count := range participantCounts.Present {
			total.Present[node] += count
			total.Connected[node] += participantCounts.Connected[node]
		}
	}
	return total, err
}

// ListPresent returns the participants that are in a room or joining one, as ascending indexes into
// Scenario.ExpandParticipants. An empty groupName selects every group.
func (p *Pool) ListPresent(ctx context.Context, groupName string) ([]int, error) {
	results, err := callAll[[]int](ctx, p, "ListPresent", groupName)
	return slices.Sorted(slices.Values(slices.Concat(results...))), err
}

// TakeMeasurement returns the sum over the workers. Its usage includes that of this process.
func (p *Pool) TakeMeasurement(ctx context.Context) (Measurement, error) {
	results, err := callAll[Measurement](ctx, p, "TakeMeasurement", none{})
	total := newMeasurement()
	for _, measurement := range results {
		total.CPUTime += measurement.CPUTime
		total.RSSBytes += measurement.RSSBytes
		for groupName, timings := range measurement.TimingsByGroup {
			total.addTimings(groupName, timings)
		}
	}
	return total, err
}

// StartGapMeasurement starts Meter.MeasureAddedGaps for the participants that are on node now.
func (p *Pool) StartGapMeasurement(ctx context.Context, node string) (GapMeasurement, error) {
	key := GapMeasurement{ID: p.lastGapID.Add(1), Node: node}
	return key, p.runAll(ctx, "StartGapMeasurement", key)
}

// FinishGapMeasurement returns the added gap of each stream.
func (p *Pool) FinishGapMeasurement(ctx context.Context, key GapMeasurement) ([]time.Duration, error) {
	results, err := callAll[[]time.Duration](ctx, p, "FinishGapMeasurement", key)
	return slices.Concat(results...), err
}
