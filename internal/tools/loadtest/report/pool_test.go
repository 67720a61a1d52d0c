package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// buildReport uses samples for several distributions, and has one violation.
func buildReport(seed int64, samples ...time.Duration) Report {
	result := &checker.Result{
		Violations:   []checker.Violation{{Check: 1, Detail: "session changed"}},
		Measurements: checker.Measurements{Restore: map[string][]time.Duration{history.KillNode: samples}, PacketsDelivered: 100, PacketsLost: 3},
	}
	result.Measurements.Groups = map[string]checker.GroupMeasurements{
		"class": {Participants: 4, Join: samples, PacketCounts: checker.PacketCounts{PacketsDelivered: 100, PacketsLost: 3}},
		"idle":  {Participants: 1},
	}
	result.Checks[0].ViolationCount = 1
	built := Report{
		Verdict: NewVerdict(&history.Run{Settings: history.Settings{Seed: seed}}, result),
		Usage:   Usage{NodeCPUSeconds: 2, Nodes: []NodeUsage{{Name: "node-0", CPUSeconds: 2, PeakRSSBytes: seed}}},
		Samples: Samples{AddedGaps: samples},
	}
	var delays distribution.Histogram
	for _, sample := range samples {
		delays.Add(sample)
	}
	built.Samples.AddDelays("class", delays)
	built.Series = []ClusterSample{{Nodes: []NodeSample{{NodeStatus: &NodeStatus{Load: int(seed)}}, {NodeStatus: &NodeStatus{Load: 2}}, {}}}}
	built.SummarizeSamples()
	return built
}

func TestPooledReportCoversAllRawSamples(t *testing.T) {
	first := buildReport(7, time.Millisecond, 2*time.Millisecond, 3*time.Millisecond)
	pooled := PoolReports([]Report{first, buildReport(8, 4*time.Millisecond, time.Second)})

	expected := distribution.Summary{Count: 5, P50: 3, P99: 1000, Max: 1000}
	assert.Equal(t, expected, pooled.Restore[history.KillNode])
	assert.Equal(t, expected, pooled.AddedGap)
	assert.Equal(t, expected.Count, pooled.Delay.Count)
	assert.InDelta(t, 1.6, pooled.LoadImbalance, 1e-9, "a node that does not answer is not part of the mean")
	assert.Regexp(t, `class +8 +1000.0 +- +1000.0 +200 +6\s+idle +2 +- +- +- +0 +0`, pooled.FormatSummary())
	assert.EqualValues(t, 6, pooled.PacketsLost)
	assert.InDelta(t, 50, pooled.PacketsPerNodeCPUSecond, 0)
	assert.Equal(t, []NodeUsage{{Name: "node-0", CPUSeconds: 4, PeakRSSBytes: 8}}, pooled.Nodes)
	assert.Regexp(t, `(?s)seed 8: session changed.*seeds 7 to 8: .* 2 violations`, pooled.FormatSummary())
	assert.Equal(t, "seed 7: kill_node p50/p99/max 2.0/3.0/3.0 ms, 3 packets lost, 1 violations", first.FormatLine())
}
