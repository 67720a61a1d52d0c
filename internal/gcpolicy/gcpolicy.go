// Package gcpolicy keeps a node's heap small while it forwards, which allocates little, and keeps
// collections out of a takeover or a burst of changes, which allocate much; see journal/memory.md. It does nothing if the
// GOGC variable is set.
package gcpolicy

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	steadyPercent = 50
	burstPercent  = 400
	// burstDuration covers a takeover or a handover.
	burstDuration = time.Second
	// A small heap may grow to burstHeapBytes once two collections end within minCycleInterval.
	minCycleInterval = 15 * time.Millisecond
	burstHeapBytes   = 32 << 20
)

// Policy sets the garbage collector's target.
type Policy struct {
	bursts, cycles chan struct{}
}

// New returns a Policy that takes effect in Run.
func New() *Policy { return &Policy{bursts: make(chan struct{}, 1), cycles: make(chan struct{}, 1)} }

// ReportBurst tells that rooms are about to arrive from another node. It does not block.
func (p *Policy) ReportBurst() { sendSignal(p.bursts) }

// Run returns when ctx ends.
func (p *Policy) Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(steadyPercent))
	p.reportNextCycle()
	var cycleAt time.Time
	var burstEnd <-chan time.Time
	for percent := steadyPercent; ; {
		previousPercent := percent
		select {
		case <-ctx.Done():
			return
		case <-burstEnd:
			percent = steadyPercent
		case <-p.bursts:
			percent, burstEnd = burstPercent, time.After(burstDuration)
		case <-p.cycles:
			if percent == steadyPercent && time.Since(cycleAt) < minCycleInterval {
				percent, burstEnd = computeSmallHeapPercent(), time.After(burstDuration)
			}
			cycleAt = time.Now()
			p.reportNextCycle()
		}
		if percent != previousPercent {
			debug.SetGCPercent(percent)
		}
	}
}

// reportNextCycle signals p.cycles when the next collection has ended.
func (p *Policy) reportNextCycle() { runtime.AddCleanup(new(*byte), sendSignal, p.cycles) }

func computeSmallHeapPercent() int {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return min(max(int(100*burstHeapBytes/samples[0].Value.Uint64())-100, steadyPercent), burstPercent)
}

func sendSignal(signals chan struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
