package runner

import (
	"context"
	"time"

	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/report"
	"github.com/wovenleaf/rsfu/internal/loadtest/wait"
	"github.com/wovenleaf/rsfu/internal/loadtest/worker"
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
	var total participant.Timings
	for _, timings := range timingsByGroup {
		total.Merge(timings)
	}
	r.result.Samples.Delay, r.result.Samples.PacingLag = total.Delay, total.PacingLag
	pacingLag := total.PacingLag.Summarize().P99
	r.result.GeneratorFellBehind = pacingLag > maxPacingLagMilliseconds
	if r.result.GeneratorFellBehind {
		r.warnf("the load generator fell behind by %.0f ms (p99), which inflates all times", pacingLag)
	}
}

// samplePacketCounts waits a full interval after a late sample, so that no rate covers a shorter time.
func (t *timeline) samplePacketCounts() {
	for t.phase.Err() == nil && time.Since(t.start) < t.scenario.Duration {
		t.packetCounts = append(t.packetCounts, report.PacketCount{Time: t.recorder.Now(), Count: t.workers.Shared.CountPackets()})
		wait.For(t.phase, report.PacketCountInterval)
	}
}
