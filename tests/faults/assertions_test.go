package faults_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/protocol"
)

// Check numbers of docs/checks.md.
const (
	presenceCheck   = 5
	durabilityCheck = 10
	expiryCheck     = 20
)

type completedRun struct {
	report.Report
	input            *scenario.Scenario
	historyDirectory string
}

func (r *completedRun) countCases(check int) int {
	return r.Checks[check-1].CaseCount
}

func (r *completedRun) countRestoreSamples(action string) int {
	return int(r.Restore[action].Count)
}

// readFirstRoom returns the history of the first room of the scenario's first group.
func (r *completedRun) readFirstRoom(t *testing.T) (*history.Run, []history.Record) {
	recorded, err := history.ReadRun(r.historyDirectory)
	require.NoError(t, err)
	name := r.input.ExpandParticipants()[0].Room
	index := slices.IndexFunc(recorded.Rooms, func(room history.RoomFile) bool { return room.Name == name })
	records, err := history.ReadRoom(r.historyDirectory, recorded, index)
	require.NoError(t, err)
	return recorded, records
}

type assertion func(*testing.T, *completedRun)

func assertPromisesHeld(t *testing.T, run *completedRun) {
	assert.Zero(t, run.CountViolations(), "violations")
	assert.Zero(t, run.UnrecoveredParticipants, "unrecovered participants")
	assert.Positive(t, run.PacketsDelivered, "packets delivered")
	assert.Positive(t, run.Ack.Count, "acknowledged requests")
}

func assertFaultsInjected(t *testing.T, run *completedRun) {
	expectedCount := 0
	for _, event := range run.input.Events {
		if event.Action != scenario.ChangeBurst {
			expectedCount++
		}
	}
	assert.Equal(t, expectedCount, run.FaultsInjected, "faults injected: %v", run.FaultsByAction)
}

func assertTakeover(t *testing.T, run *completedRun) {
	assert.Positive(t, run.Takeovers, "takeovers")
}

func assertHandover(t *testing.T, run *completedRun) {
	assert.Positive(t, run.Handovers, "handovers")
}

func assertTransportsMoved(t *testing.T, run *completedRun) {
	assert.Positive(t, run.MovedTransports, "moved transports")
}

func assertAudioSelected(t *testing.T, run *completedRun) {
	_, records := run.readFirstRoom(t)
	assert.True(t, slices.ContainsFunc(records, func(record history.Record) bool {
		return record.Received != nil && record.Received.Paused != nil && len(record.Received.Paused.Selection.Audio) > 0
	}), "no client has received a selection of audio tracks")
}

func assertStaleWritesRefused(t *testing.T, run *completedRun) {
	assert.Positive(t, run.StaleWritesRefused, "stale writes refused")
}

func assertDurabilityChecked(t *testing.T, run *completedRun) {
	assert.Positive(t, run.countCases(durabilityCheck), "changes acknowledged before the kill")
}

func assertMessagesChecked(t *testing.T, run *completedRun) {
	const messageCheck, attributeCheck = 24, 25
	assert.Greater(t, run.countCases(messageCheck), 500, "messages and pages of the history")
	assert.Greater(t, run.countCases(attributeCheck), 50, "attribute changes and joins with attributes")
}

// countAffectedParticipants returns how many were attached to the node of the first fault with action, when that began.
func (r *completedRun) countAffectedParticipants(t *testing.T, action scenario.Action) (affectedCount int) {
	recorded, _ := r.readFirstRoom(t)
	fault := recorded.Faults[slices.IndexFunc(recorded.Faults, func(fault history.Fault) bool { return fault.Action == string(action) })]
	for index := range recorded.Rooms {
		records, err := history.ReadRoom(r.historyDirectory, recorded, index)
		require.NoError(t, err)
		nodeNames := map[int]string{}
		for _, record := range records {
			if received := record.Received; received != nil && received.Welcome != nil && received.Epoch != 0 && record.Time < fault.Start {
				nodeNames[record.Client] = received.Welcome.Node.Name
			}
		}
		for _, name := range nodeNames {
			if name == fault.Node {
				affectedCount++
			}
		}
	}
	return affectedCount
}

// assertAllRestored applies to a scenario that starts every room on one node, and whose only fault with that action hits the
// busiest node. That fault affects every participant, unless a stall of the machine has moved rooms before it.
func assertAllRestored(action scenario.Action) assertion {
	return func(t *testing.T, run *completedRun) {
		affectedCount := run.countAffectedParticipants(t, action)
		assert.GreaterOrEqual(t, affectedCount, run.Participants/run.input.Cluster.NodeCount, "participants on the busiest node")
		t.Logf("%s affected %d of %d participants", action, affectedCount, run.Participants)
		assertRestoreCount(t, run, action, affectedCount)
	}
}

// assertRegionRestored applies to a scenario that pauses the region of every room.
func assertRegionRestored(t *testing.T, run *completedRun) {
	assertRestoreCount(t, run, scenario.PauseNode, run.Participants)
}

func assertRestoreCount(t *testing.T, run *completedRun, action scenario.Action, expected int) {
	assert.Equal(t, expected, run.countRestoreSamples(string(action)), "restore samples of %s", action)
	assert.GreaterOrEqual(t, run.Resumes, expected, "resumes")
}

// assertRestoreSamplesCoverFaults applies to faults of the busiest node, which has at least the mean
// number of participants.
func assertRestoreSamplesCoverFaults(t *testing.T, run *completedRun) {
	participantsPerNode := run.Participants / run.input.Cluster.NodeCount
	for action, faultCount := range run.FaultsByAction {
		assert.GreaterOrEqual(t, run.countRestoreSamples(action), faultCount*participantsPerNode, "restore samples of %s", action)
	}
}

// assertSwitchesResumed applies to a scenario in which each event switches one participant's network.
func assertSwitchesResumed(t *testing.T, run *completedRun) {
	switchCount := len(run.input.Events)
	assert.Equal(t, switchCount, run.countRestoreSamples(history.SwitchNetwork), "restore samples")
	assert.GreaterOrEqual(t, run.Resumes, switchCount, "resumes")
	assert.Positive(t, run.countCases(presenceCheck), "cases of the presence check")
}

func assertCollisionsSettled(t *testing.T, run *completedRun) {
	assert.Positive(t, run.Collisions, "collisions")
	assert.Positive(t, run.CollisionSettle.Count, "collisions settled outside an outage")
	assert.Positive(t, run.Rollbacks, "rollbacks")
	assert.Zero(t, run.TransportRebuilds, "transport rebuilds")
}

func assertNoInterruption(t *testing.T, run *completedRun) {
	assert.Zero(t, run.PacketsLost, "packets lost")
	assert.Zero(t, run.Takeovers, "takeovers")
	assert.Zero(t, run.Handovers, "handovers")
}

// assertSingleLeftEvent applies to one room whose first fault disconnects a client. Each other client
// must apply one left event, for that client, committed by a later owner than that of its first event.
// The observer leaves too, after the audit.
func assertSingleLeftEvent(t *testing.T, run *completedRun) {
	assert.Positive(t, run.countCases(expiryCheck), "cases of the expiry check")
	recorded, records := run.readFirstRoom(t)

	var absentIdentity, observerIdentity string
	var connectedClients []int
	appliedEvents := map[int][]protocol.Event{}
	for _, record := range records {
		switch {
		case record.Kind == history.KindApplied:
			appliedEvents[record.Client] = append(appliedEvents[record.Client], *record.Event)
		case record.Kind == history.KindClient && record.Client == recorded.Faults[0].Client:
			absentIdentity = record.Info.Identity
		case record.Kind == history.KindClient && record.Info.Observer:
			observerIdentity = record.Info.Identity
		case record.Kind == history.KindClient:
			connectedClients = append(connectedClients, record.Client)
		}
	}
	require.Len(t, connectedClients, run.Participants-1)
	for _, client := range connectedClients {
		events := appliedEvents[client]
		leftEvents := slices.DeleteFunc(slices.Clone(events), func(event protocol.Event) bool {
			return event.Type != protocol.EventLeft || event.Identity == observerIdentity && event.Reason == protocol.CodeSessionLeft
		})
		require.Len(t, leftEvents, 1, "left events applied by client %d", client)
		assert.Equal(t, absentIdentity, leftEvents[0].Identity)
		assert.Equal(t, protocol.CodeSessionExpired, leftEvents[0].Reason)
		assert.Greater(t, leftEvents[0].Epoch, events[0].Epoch, "epoch of the left event")
	}
}
