package report

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestJSONHasDocumentedKeys(t *testing.T) {
	run := &history.Run{Faults: []history.Fault{{Action: history.KillNode}, {Action: history.PauseNode}}}
	result := &checker.Result{Measurements: checker.Measurements{
		Restore: map[string][]time.Duration{history.KillNode: {1500 * time.Microsecond, time.Second}},
	}}
	data, err := json.Marshal(Report{Verdict: NewVerdict(run, result)})
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &fields))

	for key := range strings.FieldsSeq(`participants unrecovered_participants added_gap_ms join_ms ack_ms
		collision_settle_ms delay_ms resumes takeovers handovers collisions rollbacks transport_rebuilds
		stale_writes_refused packets_delivered packets_lost packets_duplicated node_cpu_seconds
		store_cpu_seconds unaffected_rooms restore_phases_ms restore_by_event client_restore_ms client_cpu_seconds node_peak_rss_bytes
		restore_audio_ms restore_change_ms frozen_video_seconds_per_hour missing_audio_seconds_per_hour`) {
		assert.Contains(t, fields, key)
	}
	assert.JSONEq(t, `[]`, string(fields["violations"]))
	assert.JSONEq(t, `{"kill_node": {"count": 2, "p50": 1.5, "p99": 1000, "max": 1000},
		"pause_node": {"count": 0, "p50": 0, "p99": 0, "max": 0}}`, string(fields["restore_ms"]))
}

func TestPlayoutIsReportedPerParticipantHour(t *testing.T) {
	playout := checker.Playout{Presence: 30 * time.Minute, FrozenVideo: 4 * time.Second, MissingAudio: time.Second}
	verdict := NewVerdict(&history.Run{}, &checker.Result{Measurements: checker.Measurements{Playout: playout}})
	assert.Contains(t, verdict.FormatSummary(), "8.0 s of frozen video, 2.0 s of missing audio")
}

func TestSummaryListsExemptions(t *testing.T) {
	verdict := NewVerdict(&history.Run{}, &checker.Result{Exemptions: map[checker.Exemption]int{"gap in an outage": 7}})
	assert.Contains(t, verdict.FormatSummary(), "Exempted 7 times: gap in an outage")
}

func TestBriefHasOneLinePerFaultAndPromise(t *testing.T) {
	run := &history.Run{Faults: []history.Fault{{Action: history.KillNode}, {Action: history.KillNode}, {Action: history.PauseStoreMember}}}
	result := &checker.Result{Measurements: checker.Measurements{Restore: map[string][]time.Duration{history.KillNode: {time.Second, 2 * time.Second}}}}
	assert.Regexp(t, `^\nA server crashed: 2 participants .* 1000 ms .* 2000 ms\n(UNTESTED .*\n){5}.* 0 violations\n$`,
		(&Report{Verdict: NewVerdict(run, result)}).FormatBrief())
}

func TestDuplicatesIncludeFilteredOnes(t *testing.T) {
	verdict := NewVerdict(&history.Run{FilteredDuplicateCount: 5}, &checker.Result{Measurements: checker.Measurements{PacketsDuplicated: 2}})
	assert.Contains(t, verdict.FormatSummary(), "7 duplicated (5 filtered by the SDK)")
}

func TestSummaryEndsWithRestoreTimesAndVerdicts(t *testing.T) {
	result := &checker.Result{Measurements: checker.Measurements{
		Restore: map[string][]time.Duration{history.KillNode: {250 * time.Millisecond}},
	}}
	result.Checks[0] = checker.CheckResult{Check: 1, CaseCount: 100, ViolationCount: 100}
	result.Checks[8] = checker.CheckResult{Check: 9, CaseCount: 1}
	for range 100 {
		result.Violations = append(result.Violations, checker.Violation{Check: 1, Room: "class", Detail: "session changed"})
	}
	summary := (&Report{Verdict: NewVerdict(&history.Run{}, result)}).FormatSummary()

	assert.Equal(t, maxPrintedViolations, strings.Count(summary, "Violation of check 1 (room class): session changed"))
	assert.Regexp(t, `(?s)kill_node +1 +250\.0.*VIOLATED A session.*HELD +Acknowledged.*UNTESTED One owner.* 100 violations\n$`, summary)
}

func TestPhasesOfSlowestRestoresAreAveraged(t *testing.T) {
	const ms = time.Millisecond
	restores := append(slices.Repeat([]checker.NodeRestore{{Phases: checker.RestorePhases{50 * ms}}}, 198),
		checker.NodeRestore{Phases: checker.RestorePhases{10 * ms, 100 * ms}}, checker.NodeRestore{Phases: checker.RestorePhases{20 * ms, 300 * ms}})
	verdict := NewVerdict(&history.Run{}, &checker.Result{Measurements: checker.Measurements{
		NodeRestores:     map[string][]checker.NodeRestore{history.KillNode: restores},
		RestoreSignaling: map[string][]time.Duration{history.SwitchNetwork: {7 * ms}},
		RestoreMedia:     map[string][]time.Duration{history.SwitchNetwork: {3 * ms}},
	}})

	assert.Regexp(t, `detection +200 +50.0 +50.0 +50.0 +15.0\s+claim +200 +0.0 +0.0 +300.0 +200.0`, verdict.FormatSummary())
	assert.Regexp(t, `switch_network.*\s+signaling +1 +7.0.*\s+media +1 +3.0`, verdict.FormatSummary())
}

func TestPlannedRestartIsNotListedAsARestoreTime(t *testing.T) {
	verdict := NewVerdict(&history.Run{}, &checker.Result{Measurements: checker.Measurements{
		Restore: map[string][]time.Duration{history.RestartNode: {time.Second}},
	}})
	assert.Regexp(t, `Until move complete.*\s+restart_node +1 +1000.0`, verdict.FormatSummary())
	assert.NotContains(t, verdict.FormatSummary(), "Restore time")
}

func TestUnmeasuredNodesHaveNoFigures(t *testing.T) {
	built := Report{Verdict: NewVerdict(&history.Run{}, &checker.Result{})}
	for nodeCount, assertFigure := range []assert.ComparisonAssertionFunc{assert.NotContains, assert.Contains} {
		built.Nodes = make([]NodeUsage, nodeCount)
		page, err := built.FormatHTML()
		require.NoError(t, err)
		assertFigure(t, built.FormatSummary(), "0 takeovers")
		assertFigure(t, built.FormatSummary(), "nodes 0.0")
		assertFigure(t, string(page), "Takeovers")
	}
}
