package report

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func buildCrashReport(restores ...checker.NodeRestore) *Report {
	measured := checker.Measurements{NodeRestores: map[string][]checker.NodeRestore{history.KillNode: restores}}
	return &Report{Verdict: NewVerdict(&history.Run{}, &checker.Result{Measurements: measured})}
}

func TestMergedShardsHaveRestoreTimesPerEvent(t *testing.T) {
	const ms = time.Millisecond
	writeShard := func(group string, mediaTime time.Duration) string {
		path := filepath.Join(t.TempDir(), "samples")
		require.NoError(t, buildCrashReport(
			checker.NodeRestore{ScheduledAt: 90 * time.Second, Group: group, Phases: checker.RestorePhases{700 * ms}},
			checker.NodeRestore{ScheduledAt: 5 * time.Second, Group: group, Phases: checker.RestorePhases{40 * ms, 30 * ms, 20 * ms, 10 * ms, mediaTime}},
		).WriteSamples(path))
		return path
	}
	merged, err := MergeShards([]string{writeShard("full", 50*ms), writeShard("thinned", 400*ms)}, 0)
	require.NoError(t, err)

	require.Len(t, merged.EventRestores, 2)
	assert.Equal(t, distribution.Summary{Count: 2, P50: 150, P99: 500, Max: 500}, merged.EventRestores[0].Restore)
	assert.Regexp(t, `(?s)kill_node at 5s.*claim +2 +30.0.*until negotiated \(ms\) +2 +100.0 +100.0.*full +1 +150.0.*thinned +1 +500.0`+
		`.*kill_node at 90s.*detection +2 +700.0`, merged.FormatSummary())
}

func TestManyEventsAreReportedOnlyPerAction(t *testing.T) {
	restores := make([]checker.NodeRestore, maxListedEvents+1)
	for index := range restores {
		restores[index].ScheduledAt = time.Duration(index) * time.Second
	}
	assert.Len(t, buildCrashReport(restores[1:]...).EventRestores, maxListedEvents)
	built := buildCrashReport(restores...)
	assert.Empty(t, built.EventRestores)
	assert.Regexp(t, `kill_node \(ms\).*\s+detection +11 `, built.FormatSummary())
}
