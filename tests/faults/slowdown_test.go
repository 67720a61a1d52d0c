package faults_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/runner"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// runScenarioText returns the report and the faults of a run that must have no violation.
func runScenarioText(t *testing.T, text string) (report.Report, []history.Fault) {
	t.Helper()
	parsed, err := scenario.Parse(strings.NewReader(text))
	require.NoError(t, err)
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	result, err := runner.Run(t.Context(), parsed, runner.Options{
		ServerBinary: binary, HistoryDirectory: directory, Workers: newWorkerOptions(binary), Progress: t.Output(),
	})
	require.NoError(t, err)
	t.Log(result.FormatSummary())
	assert.Empty(t, result.Violations)
	recorded, err := history.ReadRun(directory)
	require.NoError(t, err)
	return result, recorded.Faults
}

func TestFaultsFindTheirNodeByRoleAndTheReportCountsTheReaction(t *testing.T) {
	t.Parallel()
	// The steady rates need several samples before the first fault, because an idle cluster can have a second without store traffic.
	result, faults := runScenarioText(t, `{duration: 11s, cluster: {nodes: 3, store_members: 1},
		rooms: [{name: call, size: 2, node: 1, join_over: 0s, publish: {audio: 1}}],
		events: [
			{at: 4s, action: starve_node, node: {standby_of: call-0}, cores: 8, for: 100ms},
			{at: 5s, action: kill_node, node: {owner_of: call-0}},
			{at: 8s, action: starve_node, node: {owner_of: call-0}, cores: 8, for: 100ms}]}`)
	require.Len(t, faults, 3)
	assert.NotEqual(t, "node-1", faults[0].Node)
	assert.Equal(t, "node-1", faults[1].Node)
	assert.Equal(t, faults[0].Node, faults[2].Node, "the standby has become the owner")

	assert.NotEmpty(t, result.MovesByReason)
	assert.GreaterOrEqual(t, result.Counters[report.ClientDials].Total, 2.0)
	assert.NotZero(t, result.Counters[report.StoreBytes].Steady)
	assert.NotZero(t, result.Counters[report.PeerBytes].Total)
	assert.Contains(t, result.Counters, report.PeerDials)
	assert.NotZero(t, result.LongestAgentStep)
	assert.NotZero(t, result.LongestAgentQueue)
	assert.Len(t, result.SteadyAfter, 1)
}

func TestSlowdownsHitOnlyTheirTargets(t *testing.T) {
	t.Parallel()
	// Each of the limited node's two streams needs 77 kbit/s. A link to the standby would hide the slowdowns by hedged audio.
	result, _ := runScenarioText(t, `{duration: 5s, cluster: {nodes: 3, store_members: 1},
		rooms: [&call {name: limited, size: 2, node: 0, join_over: 0s, publish: {audio: 1}, standby: false},
			{<<: *call, name: starved-node, node: 1}, {<<: *call, name: starved-clients, node: 2}, {<<: *call, name: healthy, node: 2}],
		events: [
			{at: 1s, action: limit_node_link, node: 0, down_kbps: 40, for: 3s},
			{at: 1s, action: starve_node, node: 1, cores: 0.005, for: 3s},
			{at: 1s, action: starve_clients, rooms: starved-clients, cores: 0.002, for: 3s}]}`)
	assert.Greater(t, result.Groups["limited"].PacketsLost, uint64(50))
	// A short stop delays the packets. After a longer one the room has moved, and they are lost.
	starved := result.Groups["starved-node"]
	assert.True(t, starved.Delay.Max > 50 || starved.PacketsLost > 10, "longest delay is %g ms, and %d packets are lost", starved.Delay.Max, starved.PacketsLost)
	assert.Greater(t, result.Groups["starved-clients"].Delay.Max, 50.0)
	assert.Less(t, result.Groups["healthy"].PacketsLost, uint64(50))
}
