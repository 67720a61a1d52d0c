package localcluster

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes gives the child its own process group, so that Ctrl-C reaches only the parent,
// and has the kernel kill it when the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// isExecuting reports whether the child pid has a thread that has neither stopped nor exited.
func isExecuting(pid int) bool {
	var change unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &change, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && change.Signo == 0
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
