package runner

import (
	"context"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// reading is the state of the cumulative counters at one instant.
type reading struct {
	time      time.Time
	cpuTimes  map[*target]time.Duration
	generator worker.Measurement
	machine   cpu.TimesStat
}

func (r *run) takeReading(ctx context.Context) (current reading, err error) {
	current = reading{time: time.Now(), cpuTimes: map[*target]time.Duration{}}
	for _, process := range r.cluster.listTargets() {
		current.cpuTimes[process] = process.CPUTime()
	}
	if times, err := cpu.TimesWithContext(ctx, false); err == nil && len(times) == 1 {
		current.machine = times[0]
	}
	current.generator, err = r.workers.TakeMeasurement(ctx)
	return current, err
}

// finishMeasurement writes the usage and timings since baseline to the result.
func (r *run) finishMeasurement(ctx context.Context, baseline reading) error {
	final, err := r.takeReading(ctx)
	if err != nil {
		return err
	}
	usage := &r.result.Usage
	usage.MeasuredSeconds = final.time.Sub(baseline.time).Seconds()
	usage.ClientCPUSeconds = (final.generator.CPUTime - baseline.generator.CPUTime).Seconds()
	usage.ClientRSSBytes = final.generator.RSSBytes
	for _, node := range r.cluster.nodes {
		share := report.NodeUsage{Name: node.name, CPUSeconds: (final.cpuTimes[node] - baseline.cpuTimes[node]).Seconds(), PeakRSSBytes: node.PeakRSS()}
		usage.Nodes = append(usage.Nodes, share)
		usage.NodeCPUSeconds += share.CPUSeconds
		usage.NodePeakRSSBytes += share.PeakRSSBytes
	}
	for _, member := range r.cluster.members {
		usage.StoreCPUSeconds += (final.cpuTimes[member] - baseline.cpuTimes[member]).Seconds()
	}
	r.recordTimings(final.generator.TimingsByGroup)
	r.result.Generator.WithheldCPUShare = computeWithheldShare(baseline.machine, final.machine)
	if r.result.Generator.IsStarved() {
		r.warnf("the machine was starved: its hypervisor withheld %.0f%% of its CPU time", 100*r.result.Generator.WithheldCPUShare)
	}
	return nil
}

// computeWithheldShare returns the steal time between two readings as a fraction of all CPU time, idle time included.
func computeWithheldShare(first, last cpu.TimesStat) float64 {
	sumTimes := func(t cpu.TimesStat) float64 {
		return t.User + t.Nice + t.System + t.Idle + t.Iowait + t.Irq + t.Softirq + t.Steal
	}
	if total := sumTimes(last) - sumTimes(first); total > 0 {
		return (last.Steal - first.Steal) / total
	}
	return 0
}

func (r *run) recordTimings(timingsByGroup map[string]participant.Timings) {
	for groupName, timings := range timingsByGroup {
		r.result.Samples.AddDelays(groupName, timings.Delay)
		r.result.Samples.PacingLag.Merge(&timings.PacingLag)
	}
	pacingLag := r.result.Samples.PacingLag.Summarize().P99
	r.result.GeneratorFellBehind = pacingLag > report.MaxPacingLagMilliseconds
	if r.result.GeneratorFellBehind {
		r.warnf("the load generator fell behind by %.0f ms (p99), which inflates all times", pacingLag)
	}
}
