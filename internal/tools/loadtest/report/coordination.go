package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Keys of ClusterSample.Counters. One that the nodes do not export is absent.
const (
	ClientDials    = "client_dials"
	PeerDials      = "peer_dials"
	PeerBytes      = "peer_bytes"
	StoreBytes     = "store_bytes"
	NodeCPUSeconds = "node_cpu_seconds"
)

const (
	// The baseline is the last baselineIntervalCount intervals before the first fault. Earlier ones may include the end of the joins.
	baselineIntervalCount = 2
	// steadyFactor is how far a rate may exceed its highest value in the baseline, and still count as steady.
	steadyFactor = 1.5
)

// counterRows has each counter's label and unit in the summary, and the excess per node and second that counts as noise.
var counterRows = []struct {
	key, label  string
	unit, noise float64
}{
	{ClientDials, "client dials", 1, 1},
	{PeerDials, "peer dials", 1, 1},
	{PeerBytes, "peer kB", 1e3, 10e3},
	{StoreBytes, "store kB", 1e3, 10e3},
	{NodeCPUSeconds, "node CPU-ms", 1e-3, 0.02},
}

// Coordination is what the cluster did beside forwarding, from the first to the last element of a series.
type Coordination struct {
	// MovesByReason counts the claims of rooms that had an owner.
	MovesByReason map[string]int         `json:"moves_by_reason"`
	Counters      map[string]CounterRate `json:"counters"`
	// LongestAgentStep and LongestAgentQueue are upper bounds, or 0 if the nodes do not export them.
	LongestAgentStep  float64 `json:"longest_agent_step_ms"`
	LongestAgentQueue float64 `json:"longest_agent_queue"`
	// SteadyAfter has one element per run with a fault and a baseline. It is nil if the cluster was not steady in the end.
	SteadyAfter []*float64 `json:"steady_after_seconds"`
}

// CounterRate describes one of ClusterSample.Counters.
type CounterRate struct {
	Total float64 `json:"total"`
	// Steady is the mean of the baseline, or of the whole series if it has no fault. It is 0 if a fault comes first.
	Steady float64 `json:"steady_per_second"`
	Peak   float64 `json:"peak_per_second"`
}

// FaultPeriod lasts from the start of a run's first fault to the end of its last one, in seconds of the measured phase.
type FaultPeriod struct{ Start, End float64 }

// sampleInterval is the time between two consecutive samples.
type sampleInterval struct{ first, last *ClusterSample }

func (i sampleInterval) computeRate(key string) float64 {
	return (i.last.Counters[key] - i.first.Counters[key]) / (i.last.Seconds - i.first.Seconds)
}

func findPeakRate(intervals []sampleInterval, key string) (peak float64) {
	for _, interval := range intervals {
		peak = max(peak, interval.computeRate(key))
	}
	return peak
}

// SummarizeCoordination takes nil for a run without a fault.
func SummarizeCoordination(series []ClusterSample, faults *FaultPeriod) Coordination {
	c := Coordination{MovesByReason: map[string]int{}, Counters: map[string]CounterRate{}, SteadyAfter: []*float64{}}
	var intervals, baseline []sampleInterval
	for index := 1; index < len(series); index++ {
		sample := &series[index]
		if intervals = append(intervals, sampleInterval{&series[index-1], sample}); faults == nil {
			baseline = intervals
		} else if sample.Seconds <= faults.Start {
			baseline = intervals[max(len(intervals)-baselineIntervalCount, 0):]
		}
		c.LongestAgentStep, c.LongestAgentQueue = max(c.LongestAgentStep, sample.LongestAgentStep), max(c.LongestAgentQueue, sample.LongestAgentQueue)
	}
	if len(intervals) == 0 {
		return c
	}
	last := series[len(series)-1]
	maps.Copy(c.MovesByReason, last.MovesByReason)
	for key, total := range last.Counters {
		rate := CounterRate{Total: total, Peak: findPeakRate(intervals, key)}
		if len(baseline) > 0 {
			rate.Steady = sampleInterval{baseline[0].first, baseline[len(baseline)-1].last}.computeRate(key)
		}
		c.Counters[key] = rate
	}
	if faults != nil && len(baseline) > 0 {
		c.SteadyAfter = append(c.SteadyAfter, findSteadyDelay(intervals, baseline, faults.End))
	}
	return c
}

// findSteadyDelay returns the time from faultEnd until the start of the steady intervals that end the series, or nil if there are none.
func findSteadyDelay(intervals, baseline []sampleInterval, faultEnd float64) (delay *float64) {
	for _, interval := range slices.Backward(intervals) {
		if interval.last.Seconds <= faultEnd || !interval.isSteady(baseline) {
			break
		}
		delay = new(max(interval.first.Seconds-faultEnd, 0))
	}
	return delay
}

func (i sampleInterval) isSteady(baseline []sampleInterval) bool {
	for _, row := range counterRows {
		if i.computeRate(row.key) > steadyFactor*findPeakRate(baseline, row.key)+row.noise*float64(len(i.last.Nodes)) {
			return false
		}
	}
	return i.last.Disconnected == 0 && maps.Equal(i.first.MovesByReason, i.last.MovesByReason)
}

// addCoordination pools another run: counts are summed, and rates are the highest.
func (c *Coordination) addCoordination(other Coordination) {
	if c.Counters == nil {
		*c = SummarizeCoordination(nil, nil)
	}
	for reason, count := range other.MovesByReason {
		c.MovesByReason[reason] += count
	}
	for key, rate := range other.Counters {
		pooled := c.Counters[key]
		c.Counters[key] = CounterRate{Total: pooled.Total + rate.Total, Steady: max(pooled.Steady, rate.Steady), Peak: max(pooled.Peak, rate.Peak)}
	}
	c.LongestAgentStep, c.LongestAgentQueue = max(c.LongestAgentStep, other.LongestAgentStep), max(c.LongestAgentQueue, other.LongestAgentQueue)
	c.SteadyAfter = append(c.SteadyAfter, other.SteadyAfter...)
}

func (c *Coordination) writeCoordination(text *strings.Builder) {
	if len(c.Counters) == 0 {
		return
	}
	fmt.Fprintf(text, "\n%-24s %10s %10s %10s\n", "Coordination", "total", "steady/s", "peak/s")
	for _, row := range counterRows {
		if rate, exists := c.Counters[row.key]; exists {
			fmt.Fprintf(text, "  %-22s %10.0f %10.0f %10.0f\n", row.label, rate.Total/row.unit, rate.Steady/row.unit, rate.Peak/row.unit)
		}
	}
	moves := []string{"none"}
	for index, reason := range slices.Sorted(maps.Keys(c.MovesByReason)) {
		moves = append(moves[:index], fmt.Sprint(c.MovesByReason[reason], " ", reason))
	}
	fmt.Fprintf(text, "Moves: %s\n", strings.Join(moves, ", "))
	if c.LongestAgentStep > 0 {
		fmt.Fprintf(text, "The agents' longest step took at most %g ms, and at most %g inputs waited\n", c.LongestAgentStep, c.LongestAgentQueue)
	}
	for _, delay := range c.SteadyAfter {
		if delay == nil {
			text.WriteString("The cluster was not steady again when the measured phase ended\n")
		} else {
			fmt.Fprintf(text, "The cluster was steady again %.1f s after the last fault\n", *delay)
		}
	}
}
