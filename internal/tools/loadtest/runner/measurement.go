package runner

import (
	"context"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/worker"
)

// maxPacingLagMilliseconds is one audio frame. With a higher p99, the generator has fallen behind.
const maxPacingLagMilliseconds = 20

// reading is the state of the cumulative counters at one instant.
type reading struct {
	time      time.Time
	cpuTimes  map[*target]time.Duration
	generator worker.Measurement
}

func (r *run) takeReading(ctx context.Context) (current reading, err error) {
	current = reading{time: time.Now(), cpuTimes: map[*target]time.Duration{}}
	for _, process := range r.cluster.listTargets() {
		current.cpuTimes[process] = process.CPUTime()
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
	return nil
}

func (r *run) recordTimings(timingsByGroup map[string]participant.Timings) {
	for groupName, timings := range timingsByGroup {
		r.result.Samples.AddDelays(groupName, timings.Delay)
		r.result.Samples.PacingLag.Merge(&timings.PacingLag)
	}
	pacingLag := r.result.Samples.PacingLag.Summarize().P99
	r.result.GeneratorFellBehind = pacingLag > maxPacingLagMilliseconds
	if r.result.GeneratorFellBehind {
		r.warnf("the load generator fell behind by %.0f ms (p99), which inflates all times", pacingLag)
	}
}
