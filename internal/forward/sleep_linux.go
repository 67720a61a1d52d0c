package forward

import (
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minSpareProcessorCount is the GOMAXPROCS from which the dispatcher may keep a processor to itself.
const minSpareProcessorCount = 4

// sleeper is the dispatcher's wait between two reads. The zero value is ready to use.
type sleeper struct {
	samples [1]metrics.Sample
}

// sleepUntil sleeps in the kernel without telling the Go scheduler, if processors are spare. The caller then keeps
// its thread and usually its core's caches, and no second thread wakes to look for work.
//
// While goroutines wait for a processor it uses a Go timer, which wakes the caller ahead of them. Otherwise the
// runtime would preempt it every 10 ms and queue it behind them; see journal/decisions/forwarding-cost.md.
func (s *sleeper) sleepUntil(deadline time.Time) {
	if processorCount := runtime.GOMAXPROCS(0); processorCount < minSpareProcessorCount || s.countRunnableGoroutines() > processorCount {
		time.Sleep(time.Until(deadline))
		return
	}
	// The preemption signal ends a sleep early.
	for duration := time.Until(deadline); duration > 0; duration = time.Until(deadline) {
		timeout := unix.NsecToTimespec(duration.Nanoseconds())
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

func (s *sleeper) countRunnableGoroutines() int {
	s.samples[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(s.samples[:])
	return int(s.samples[0].Value.Uint64())
}
