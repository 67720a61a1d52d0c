package forward

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/overload"
)

const (
	// maxUtilization is the share of the workers' time above which the engine is overloaded. It is
	// reached before packets wait, so a node refuses new rooms before it sheds video.
	maxUtilization = 0.8
	// minUtilizationPeriod is longer than the burst of a takeover.
	minUtilizationPeriod = 2 * time.Second
)

// overloadMonitor measures the engine's load between calls of IsOverloaded.
type overloadMonitor struct {
	// busyTime is the sum over the workers, in nanoseconds.
	busyTime         atomic.Int64
	hasSaturatedRoom atomic.Bool

	mutex        sync.Mutex
	measuredAt   time.Time
	isOverloaded bool
}

// IsOverloaded reports whether the workers were nearly saturated, or a room's packets waited too long for them,
// in the last period between calls. The caller polls it.
func (e *Engine) IsOverloaded() bool {
	return e.overload.update(time.Now(), e.config.nominalWorkerCount)
}

// GetOverload tells whether the node withholds media, and for lack of which resource.
func (e *Engine) GetOverload() (status overload.Status) {
	if e.IsOverloaded() {
		status.Cause = overload.CPU
	}
	return status
}

// readCPUTimePerWorker does not advance while the process is stalled, unlike busyTime.
func (e *Engine) readCPUTimePerWorker() time.Duration {
	return e.config.readCPUTime() / time.Duration(e.config.nominalWorkerCount)
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (m *overloadMonitor) update(now time.Time, workerCount int) (isOverloaded bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.measuredAt); elapsed >= minUtilizationPeriod {
		utilization := float64(m.busyTime.Swap(0)) / float64(elapsed) / float64(workerCount)
		m.measuredAt, m.isOverloaded = now, m.hasSaturatedRoom.Swap(false) || utilization > maxUtilization
	}
	return m.isOverloaded
}
