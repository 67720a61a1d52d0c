package forward

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minSpareProcessorCount is the GOMAXPROCS from which the dispatcher may keep a processor to itself.
const minSpareProcessorCount = 4

// sleepBriefly sleeps in the kernel without telling the Go scheduler. The caller keeps its thread and
// usually its core's caches, and no second thread wakes to look for work; see journal/forwarding-cost.md.
// The runtime's preemption signal ends the sleep early.
func sleepBriefly(duration time.Duration) {
	if duration <= 0 || runtime.GOMAXPROCS(0) < minSpareProcessorCount {
		time.Sleep(duration)
		return
	}
	timeout := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
}
