// Package watchdog finds a goroutine that does not finish a piece of work, such as in a deadlock or an endless loop.
package watchdog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Work is stuck once it has made no progress for stuckCheckCount intervals between checks, which is 1 s. Checks are
	// counted instead of time, so that a pause of the whole process is one interval.
	checkInterval   = 200 * time.Millisecond
	stuckCheckCount = 5
)

// Watchdog checks a set of probes. The zero value is empty. A nil Watchdog checks nothing.
type Watchdog struct {
	probes sync.Map // The keys are *Probe.
}

// Probe records the progress of one goroutine.
type Probe struct {
	watchdog *Watchdog
	name     string
	// reportStuck is set for a separate probe.
	reportStuck func(isFirstReport bool)
	// count is odd between Begin and End.
	count atomic.Uint64

	// The remaining fields belong to the checks.
	checkedCount   uint64
	unchangedCount int
}

// AddProbe returns a probe that is checked until its Close.
func (w *Watchdog) AddProbe(name string) *Probe {
	return w.addProbe(&Probe{watchdog: w, name: name})
}

// AddSeparateProbe is AddProbe for work that no other work depends on. Each check that finds it stuck calls
// reportStuck, and does not name it to the caller of Run.
func (w *Watchdog) AddSeparateProbe(reportStuck func(isFirstReport bool)) *Probe {
	return w.addProbe(&Probe{watchdog: w, reportStuck: reportStuck})
}

func (w *Watchdog) addProbe(probe *Probe) *Probe {
	if w != nil {
		w.probes.Store(probe, nil)
	}
	return probe
}

// RecordProgress tells that long work is slow, but not stuck. A nil Probe ignores it.
func (p *Probe) RecordProgress() {
	if p != nil {
		p.count.Add(2)
	}
}

// Begin precedes work that does not wait for input.
func (p *Probe) Begin() { p.count.Add(1) }

// End follows it.
func (p *Probe) End() { p.count.Add(1) }

// Close removes the probe, also between Begin and End.
func (p *Probe) Close() {
	if p.watchdog != nil {
		p.watchdog.probes.Delete(p)
	}
}

// Run calls reportCheck after each check with the name of a stuck probe, or "", until ctx ends.
func (w *Watchdog) Run(ctx context.Context, reportCheck func(stuckName string)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(checkInterval):
			reportCheck(w.checkProbes())
		}
	}
}

func (w *Watchdog) checkProbes() (stuckName string) {
	for key := range w.probes.Range {
		probe := key.(*Probe)
		if count := probe.count.Load(); count != probe.checkedCount || count%2 == 0 {
			probe.checkedCount, probe.unchangedCount = count, 0
			continue
		}
		probe.unchangedCount++
		switch {
		case probe.unchangedCount < stuckCheckCount:
		case probe.reportStuck != nil:
			probe.reportStuck(probe.unchangedCount == stuckCheckCount)
		default:
			stuckName = probe.name
		}
	}
	return stuckName
}
