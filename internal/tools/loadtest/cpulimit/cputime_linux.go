package cpulimit

import (
	"time"

	"golang.org/x/sys/unix"
)

// readCPUTime reads the clock that clock_getcpuclockid(3) names, because /proc counts in steps of 10 ms.
func readCPUTime(pid int) (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	var value unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}
