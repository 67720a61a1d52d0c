package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/runner"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/scenario"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

// parseSmallScenario returns two rooms with little media, under events.
func parseSmallScenario(t *testing.T, events string) *scenario.Scenario {
	t.Helper()
	parsed, err := scenario.Parse(strings.NewReader(`{duration: 3s, cluster: {nodes: 3, store_members: 1},
		rooms: [{name: call, count: 2, size: 2, join_over: 0s, publish: {audio: 1}, media: {audio: {packets_per_second: 10}}}],
		events: [` + events + `]}`))
	require.NoError(t, err)
	return parsed
}

func TestGeneratorsShareARunningCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 2, StoreMemberCount: 1})
	for prefix, endpoints := range map[string][]string{"with-store-": cluster.StoreEndpoints(), "without-store-": nil} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			options := runner.Options{
				Workers: newWorkerOptions(clustertest.BuildBinary(t)), Progress: t.Output(),
				Remote: &runner.Remote{Target: worker.Target{URLs: cluster.URLs(), KeyPath: cluster.KeyPath, StoreEndpoints: endpoints}},
			}
			_, err := runner.Run(t.Context(), parseSmallScenario(t, "{at: 1s, action: kill_node, node: busiest}"), options)
			require.ErrorContains(t, err, "kill_node at 1s needs control over the cluster's processes")

			input := parseSmallScenario(t, "{at: 0s, action: switch_network, fraction: 1}")
			input.RoomPrefix = prefix
			result, err := runner.Run(t.Context(), input, options)
			require.NoError(t, err)
			assert.Empty(t, result.Violations)
			assert.GreaterOrEqual(t, result.Resumes, 4)
			assert.Equal(t, 4, result.Groups["call"].Participants)
			assert.NotZero(t, result.Groups["call"].Delay.Count)
		})
	}
}

func TestLateGeneratorReportsItsUnreadyRooms(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, StoreMemberCount: 1})
	input := parseSmallScenario(t, "")
	input.Duration = time.Minute
	// The measured phase has 10 s left, and nobody has started to join.
	result, err := runner.Run(t.Context(), input, runner.Options{
		Workers: newWorkerOptions(clustertest.BuildBinary(t)), Progress: t.Output(), StartTime: time.Now().Add(10*time.Second - input.Duration),
		Remote: &runner.Remote{Target: worker.Target{URLs: cluster.URLs(), KeyPath: cluster.KeyPath}},
	})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	assert.Equal(t, []string{"call-0", "call-1"}, result.Generator.NotReadyRooms)
	assert.Equal(t, []int{4, 4}, []int{result.Generator.NotReadyParticipants, result.Participants})
}

func TestPlannedRestartStartsTheUpgradeUnlessItIsARollback(t *testing.T) {
	t.Parallel()
	binary, upgrade := clustertest.BuildBinary(t), filepath.Join(t.TempDir(), "upgrade")
	script := fmt.Sprintf("#!/bin/sh\necho \"$1 $2 $3\" >> \"$0.log\"\nexec %q \"$@\"\n", binary)
	require.NoError(t, os.WriteFile(upgrade, []byte(script), 0o700))
	input := parseSmallScenario(t, "{at: 0s, action: restart_node, node: 1}, {at: 1s, action: restart_node, node: 2, rollback: true}")

	result, err := runner.Run(t.Context(), input, runner.Options{
		ServerBinary: binary, UpgradeBinary: upgrade, Workers: newWorkerOptions(binary), Progress: t.Output(),
	})
	require.NoError(t, err)
	assert.Empty(t, result.Violations)
	starts, err := os.ReadFile(upgrade + ".log")
	require.NoError(t, err)
	assert.Equal(t, "server --name node-1\n", string(starts))

	sample := result.Series[0]
	assert.NotZero(t, sample.Nodes[0].RSSBytes)
	assert.NotZero(t, sample.Nodes[0].Descriptors)
	assert.NotZero(t, sample.StoreMembers[0].DatabaseBytes)
}
