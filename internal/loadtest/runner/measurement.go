package runner

import (
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/loadtest/participant"
	"github.com/wovenleaf/rsfu/internal/loadtest/report"
)

// maxPacingLagMilliseconds is one audio frame. With a higher p99, the generator has fallen behind.
const maxPacingLagMilliseconds = 20

// startMeasurement discards earlier samples. finish writes the usage and timings since then to the result.
func (r *run) startMeasurement() (finish func()) {
	r.takeTimings()
	start, initialOwnCPU := time.Now(), readOwnCPUTime()
	initialCPU := map[*target]time.Duration{}
	for _, process := range r.cluster.listTargets() {
		initialCPU[process] = process.CPUTime()
	}
	return func() {
		usage := report.Usage{MeasuredSeconds: time.Since(start).Seconds(), ClientCPUSeconds: (readOwnCPUTime() - initialOwnCPU).Seconds()}
		for _, node := range r.cluster.nodes {
			share := report.NodeUsage{Name: node.name, CPUSeconds: (node.CPUTime() - initialCPU[node]).Seconds(), PeakRSSBytes: node.PeakRSS()}
			usage.Nodes = append(usage.Nodes, share)
			usage.NodeCPUSeconds += share.CPUSeconds
			usage.NodePeakRSSBytes += share.PeakRSSBytes
		}
		for _, member := range r.cluster.members {
			usage.StoreCPUSeconds += (member.CPUTime() - initialCPU[member]).Seconds()
		}
		r.result.Usage = usage
		r.collectTimings()
	}
}

func (r *run) collectTimings() {
	timings := r.takeTimings()
	r.result.Samples.Delay, r.result.Samples.PacingLag = timings.Delay, timings.PacingLag
	pacingLag := timings.PacingLag.Summarize().P99
	r.result.GeneratorFellBehind = pacingLag > maxPacingLagMilliseconds
	if r.result.GeneratorFellBehind {
		r.warnf("the load generator fell behind by %.0f ms (p99), which inflates all times", pacingLag)
	}
}

func (r *run) takeTimings() (total participant.Timings) {
	for _, p := range r.participants {
		timings := p.Meter.TakeTimings()
		total.Delay.Merge(&timings.Delay)
		total.PacingLag.Merge(&timings.PacingLag)
	}
	return total
}

// samplePacketCounts waits a full interval after a late sample, so that no rate covers a shorter time.
func (t *timeline) samplePacketCounts() {
	for t.phase.Err() == nil && time.Since(t.start) < t.scenario.Duration {
		t.packetCounts = append(t.packetCounts, report.PacketCount{Time: t.recorder.Now(), Count: t.countPackets()})
		sleepFor(t.phase, report.PacketCountInterval)
	}
}

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
