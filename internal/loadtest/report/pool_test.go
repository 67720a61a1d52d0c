package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/loadtest/history"
)

// buildReport uses samples for several distributions, and has one violation.
func buildReport(seed int64, samples ...time.Duration) Report {
	result := &checker.Result{
		Violations:   []checker.Violation{{Check: 1, Detail: "session changed"}},
		Measurements: checker.Measurements{Restore: map[string][]time.Duration{history.KillNode: samples}, PacketsDelivered: 100, PacketsLost: 3},
	}
	result.Checks[0].ViolationCount = 1
	built := Report{
		Verdict: NewVerdict(&history.Run{Settings: history.Settings{Seed: seed}}, result),
		Usage:   Usage{NodeCPUSeconds: 2, Nodes: []NodeUsage{{Name: "node-0", CPUSeconds: 2, PeakRSSBytes: seed}}},
		Samples: Samples{AddedGaps: samples},
	}
	for _, sample := range samples {
		built.Samples.Delay.Add(sample)
	}
	return built
}

func TestPooledReportCoversAllRawSamples(t *testing.T) {
	first := buildReport(7, time.Millisecond, 2*time.Millisecond, 3*time.Millisecond)
	pooled := PoolReports([]Report{first, buildReport(8, 4*time.Millisecond, time.Second)})

	expected := distribution.Summary{Count: 5, P50: 3, P99: 1000, Max: 1000}
	assert.Equal(t, expected, pooled.Restore[history.KillNode])
	assert.Equal(t, expected, pooled.AddedGap)
	assert.Equal(t, expected.Count, pooled.Delay.Count)
	assert.EqualValues(t, 6, pooled.PacketsLost)
	assert.InDelta(t, 50, pooled.PacketsPerNodeCPUSecond, 0)
	assert.Equal(t, []NodeUsage{{Name: "node-0", CPUSeconds: 4, PeakRSSBytes: 8}}, pooled.Nodes)
	assert.Regexp(t, `(?s)seed 8: session changed.*seeds 7 to 8: .* 2 violations`, pooled.FormatSummary())
	assert.Equal(t, "seed 7: kill_node p50/p99/max 2.0/3.0/3.0 ms, 3 packets lost, 1 violations", first.FormatLine())
}
