//go:build !linux

package localcluster

import (
	"syscall"

	"github.com/shirou/gopsutil/v4/process"
)

// newProcessAttributes gives the child its own process group, so that Ctrl-C reaches only the parent.
// There is no parent-death signal here: a child outlives a parent that gets SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}

// isExecuting returns false, because only Linux reports the stop of a child without consuming that report.
func isExecuting(int) bool { return false }

// readPeakRSS returns the current resident set size in bytes, as a lower bound of the peak, or 0 if
// the process has exited.
func readPeakRSS(pid int) int64 {
	running := process.Process{Pid: int32(pid)}
	memory, err := running.MemoryInfo()
	if err != nil {
		return 0
	}
	return int64(memory.RSS)
}
