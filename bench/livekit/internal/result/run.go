// Package result holds the measurements of a comparison and formats them as Markdown.
package result

import (
	"fmt"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
)

// RSFU is the Server of rsfu's runs. Every other server is a configuration of LiveKit or mediasoup.
const RSFU = "rsfu"

// A steady state that exceeds one of these limits is overloaded.
const (
	maxLossPercent           = 0.1
	maxDelayP99Milliseconds  = 100
	maxPacingLagMilliseconds = 20
)

const bytesPerMiB = 1 << 20

// Run is one execution of one scenario on one server.
type Run struct {
	Round    int    `json:"round"`
	Scenario string `json:"scenario"`
	Server   string `json:"server"`
	Measurement
}

// Measurement is the outcome of a run. It has no Values if the run failed.
type Measurement struct {
	Values map[Metric]float64 `json:"values,omitempty"`
	// Problems is empty if the run was healthy.
	Problems []string `json:"problems,omitempty"`
}

// AddProblem marks the run as unhealthy.
func (m *Measurement) AddProblem(format string, arguments ...any) {
	m.Problems = append(m.Problems, fmt.Sprintf(format, arguments...))
}

// SteadyState is what either load generator observed in a measured phase without a fault.
type SteadyState struct {
	ParticipantCount int
	Duration         time.Duration
	// PacketsDelivered and PacketsLost count per subscriber the packets sent in the measured phase.
	PacketsDelivered, PacketsLost                       uint64
	ServerCPUSeconds, StoreCPUSeconds, ClientCPUSeconds float64
	PeakRSSBytes, StoreRSSBytes                         int64
	Delay, PacingLag                                    distribution.Summary
}

// Summarize derives the metrics and the health of the run.
func (s SteadyState) Summarize() (m Measurement) {
	if s.PacketsDelivered == 0 || s.ServerCPUSeconds == 0 {
		m.AddProblem("%d packets were delivered in %g CPU-seconds, expected both to be positive", s.PacketsDelivered, s.ServerCPUSeconds)
		return m
	}
	delivered, lost, seconds := float64(s.PacketsDelivered), float64(s.PacketsLost), s.Duration.Seconds()
	m.Values = map[Metric]float64{
		PacketsPerCPUSecond:      delivered / s.ServerCPUSeconds,
		PacketsPerTotalCPUSecond: delivered / (s.ServerCPUSeconds + s.StoreCPUSeconds),
		TotalMiB:                 float64(s.PeakRSSBytes+s.StoreRSSBytes) / bytesPerMiB,
		LossPercent:              100 * lost / (delivered + lost),
		DelayP50:                 s.Delay.P50,
		DelayP99:                 s.Delay.P99,
		MiBPerParticipant:        float64(s.PeakRSSBytes) / bytesPerMiB / float64(s.ParticipantCount),
		PacketsPerSecond:         delivered / seconds,
		ServerCores:              s.ServerCPUSeconds / seconds,
		StoreCores:               s.StoreCPUSeconds / seconds,
		ClientCores:              s.ClientCPUSeconds / seconds,
	}
	if loss := m.Values[LossPercent]; loss > maxLossPercent {
		m.AddProblem("loss is %.2f%%, expected at most %g%%", loss, maxLossPercent)
	}
	if s.Delay.P99 > maxDelayP99Milliseconds {
		m.AddProblem("delay p99 is %.0f ms, expected at most %d ms", s.Delay.P99, maxDelayP99Milliseconds)
	}
	if s.PacingLag.P99 > maxPacingLagMilliseconds {
		m.AddProblem("pacing lag p99 is %.0f ms, expected at most %d ms", s.PacingLag.P99, maxPacingLagMilliseconds)
	}
	return m
}

// Crash is what either load generator observed after the SIGKILL of the server.
type Crash struct {
	// Restore has one sample per restored participant.
	Restore          distribution.Summary
	UnrecoveredCount int
	// LeftEventCount is the number of times that a client was told that another had left.
	LeftEventCount int
}

// Summarize derives the metrics and the health of the run.
func (c Crash) Summarize() (m Measurement) {
	m.Values = map[Metric]float64{LeftEvents: float64(c.LeftEventCount), Unrecovered: float64(c.UnrecoveredCount)}
	if c.Restore.Count > 0 {
		m.Values[RestoreP50], m.Values[RestoreP99], m.Values[RestoreMax] = c.Restore.P50, c.Restore.P99, c.Restore.Max
	}
	if c.Restore.Count == 0 || c.UnrecoveredCount > 0 {
		m.AddProblem("%d participants were restored and %d were not", c.Restore.Count, c.UnrecoveredCount)
	}
	return m
}
