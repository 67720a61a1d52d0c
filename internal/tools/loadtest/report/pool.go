package report

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/checker"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// PoolReports combines one or more runs of one scenario with consecutive seeds. Distributions cover
// all raw samples, counts are summed, and peak memory is the maximum.
func PoolReports(reports []Report) Report {
	pooled := Report{Verdict: poolVerdicts(reports), FaultsByAction: map[string]int{}, Series: reports[0].Series, firstRun: &reports[0]}
	pooled.Nodes = make([]NodeUsage, len(reports[0].Nodes))
	for i := range reports {
		pooled.addLiveResults(&reports[i])
	}
	pooled.SummarizeSamples()
	return pooled
}

func poolVerdicts(reports []Report) Verdict {
	run := history.Run{Settings: reports[0].run.Settings}
	var results []checker.Result
	var failures []string
	for i := range reports {
		verdict := &reports[i].Verdict
		run.Faults = append(run.Faults, verdict.run.Faults...)
		run.FilteredDuplicateCount += verdict.run.FilteredDuplicateCount
		result := *verdict.result
		result.Violations = slices.Clone(result.Violations)
		for index, violation := range result.Violations {
			result.Violations[index].Detail = verdict.prefixLabel(violation.Detail)
		}
		results = append(results, result)
		for _, failure := range verdict.Failures {
			failures = append(failures, verdict.prefixLabel(failure))
		}
	}
	merged := checker.MergeResults(results)
	pooled := NewVerdict(&run, &merged)
	pooled.RunCount, pooled.Failures = len(reports), failures
	return pooled
}

func (v *Verdict) prefixLabel(text string) string {
	return cmp.Or(v.label, fmt.Sprintf("seed %d", v.Seed)) + ": " + text
}

func (r *Report) addLiveResults(other *Report) {
	r.Samples.AddedGaps = append(r.Samples.AddedGaps, other.Samples.AddedGaps...)
	for name, delays := range other.Samples.delaysByGroup {
		r.Samples.AddDelays(name, delays)
	}
	r.LoadImbalance = max(r.LoadImbalance, other.LoadImbalance)
	r.Samples.PacingLag.Merge(&other.Samples.PacingLag)
	r.GeneratorFellBehind = r.GeneratorFellBehind || other.GeneratorFellBehind
	r.Takeovers += other.Takeovers
	r.Handovers += other.Handovers
	r.Rebalances += other.Rebalances
	r.StaleWritesRefused += other.StaleWritesRefused
	r.FaultsInjected += other.FaultsInjected
	for action, count := range other.FaultsByAction {
		r.FaultsByAction[action] += count
	}
	for _, warning := range other.Warnings {
		if warning = other.prefixLabel(warning); !slices.Contains(r.Warnings, warning) {
			r.Warnings = append(r.Warnings, warning)
		}
	}
	r.addUsage(other.Usage)
	r.addCoordination(other.Coordination)
}

func (u *Usage) addUsage(other Usage) {
	u.MeasuredSeconds += other.MeasuredSeconds
	u.NodeCPUSeconds += other.NodeCPUSeconds
	u.StoreCPUSeconds += other.StoreCPUSeconds
	u.ClientCPUSeconds += other.ClientCPUSeconds
	u.NodePeakRSSBytes = max(u.NodePeakRSSBytes, other.NodePeakRSSBytes)
	u.ClientRSSBytes = max(u.ClientRSSBytes, other.ClientRSSBytes)
	for i, node := range other.Nodes {
		node.CPUSeconds += u.Nodes[i].CPUSeconds
		node.PeakRSSBytes = max(node.PeakRSSBytes, u.Nodes[i].PeakRSSBytes)
		u.Nodes[i] = node
	}
}
