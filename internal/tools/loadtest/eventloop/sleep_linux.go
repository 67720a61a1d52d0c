package eventloop

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var hasOwnProcessors atomic.Bool

// ReserveProcessors raises GOMAXPROCS by the number of loops, and lets each loop that has tasks keep its thread and its processor while it
// sleeps. The scheduler then takes no part in a tick. That halves the lateness of the ticks, for 4% more CPU time
// (journal/decisions/load-generator-cost.md). Call it once, and only in a process that exists to run loops.
func ReserveProcessors() {
	loops := getLoops()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(loops))
	hasOwnProcessors.Store(true)
	for _, loop := range loops {
		loop.Schedule(lockThreadTask{}, time.Now())
	}
}

type lockThreadTask struct{}

func (lockThreadTask) Run() { runtime.LockOSThread() }

// sleep may return early. The runtime's preemption signal ends the system call, so it does not delay a garbage collection.
func sleep(duration time.Duration) {
	if duration <= 0 || !hasOwnProcessors.Load() {
		time.Sleep(duration)
		return
	}
	timeout := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
