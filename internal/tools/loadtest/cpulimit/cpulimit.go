// Package cpulimit starves another process of CPU time, as a container's quota does. It needs no privileges.
package cpulimit

import (
	"context"
	"time"

	"github.com/wovenleaf/rsfu/internal/platform/sleep"
)

const (
	// period is the default of Linux for a CPU quota.
	period       = 100 * time.Millisecond
	pollInterval = time.Millisecond
)

// Process is what Apply needs of a process.
type Process struct {
	// GetPID returns the current process id, or 0 while the process is dead.
	GetPID func() int
	// Pause stops the process until resume is called.
	Pause func() (resume func())
}

// Apply lets process use cores seconds of CPU time per second, until ctx ends. In each period it runs until it has
// used its quota, and then stops. Any excess is deducted from the next periods.
func Apply(ctx context.Context, process Process, cores float64) {
	quota, meter := time.Duration(cores*float64(period)), usageMeter{getPID: process.GetPID}
	var resume func()
	for balance, nextPeriodAt := time.Duration(0), time.Now(); ctx.Err() == nil; sleep.For(ctx, pollInterval) {
		balance -= meter.takeUsage()
		for ; !time.Now().Before(nextPeriodAt); nextPeriodAt = nextPeriodAt.Add(period) {
			balance = min(balance, 0) + quota
		}
		if balance <= 0 && resume == nil {
			resume = process.Pause()
		} else if balance > 0 && resume != nil {
			resume()
			resume = nil
		}
	}
	if resume != nil {
		resume()
	}
}

// usageMeter follows a process across its restarts.
type usageMeter struct {
	getPID  func() int
	pid     int
	cpuTime time.Duration
}

// takeUsage returns the CPU time since the previous call, or 0 if that call saw another process.
func (m *usageMeter) takeUsage() (usage time.Duration) {
	pid := m.getPID()
	if pid == 0 {
		return 0
	}
	cpuTime, err := readCPUTime(pid)
	if err != nil {
		return 0 // the process has exited
	}
	if pid == m.pid {
		usage = cpuTime - m.cpuTime
	}
	m.pid, m.cpuTime = pid, cpuTime
	return usage
}
