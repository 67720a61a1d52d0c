package localcluster

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// newProcessAttributes gives the child its own process group, so that Ctrl-C reaches only the parent,
// and has the kernel kill it when the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readPeakRSS returns the peak resident set size in bytes, or 0 if the process has exited.
func readPeakRSS(pid int) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0
	}
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int64
	if _, err := fmt.Sscan(field, &kibibytes); err != nil {
		return 0
	}
	return kibibytes << 10
}
