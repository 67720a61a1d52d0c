// Package cpushare measures how much CPU time this process uses, and how much it can get.
package cpushare

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stealDecay is the weight that the earlier samples of the withheld time keep in each call of ReadCores.
	stealDecay = 0.95
	// minDemandSeconds keeps a few clock ticks of a nearly idle machine from deciding the withheld share.
	minDemandSeconds = 1
)

// Monitor tracks the CPU time that a virtual machine's host withholds. The zero value is ready to use. It is not safe
// for concurrent use.
type Monitor struct {
	previous procfs.CPUStat
	// These are decaying sums of seconds. demand is the time for which the machine's processors ran or were withheld.
	steal, demand float64
}

// ReadCores returns the CPU time per second that the process can get: the least of GOMAXPROCS, which follows the
// affinity mask, and its cgroup's quota, without the share that the host has recently withheld. Outside Linux it is GOMAXPROCS.
func (m *Monitor) ReadCores() float64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := proc.Stat(); err == nil {
			m.recordStat(stat.CPUTotal)
		}
	}
	return min(float64(runtime.GOMAXPROCS(0)), readQuota(os.DirFS("/"))) * m.getGrantedShare()
}

func (m *Monitor) recordStat(current procfs.CPUStat) {
	sumDemand := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	if m.previous != (procfs.CPUStat{}) {
		// The counters can fall when a virtual machine migrates.
		m.steal = stealDecay*m.steal + max(current.Steal-m.previous.Steal, 0)
		m.demand = stealDecay*m.demand + max(sumDemand(current)-sumDemand(m.previous), 0)
	}
	m.previous = current
}

func (m *Monitor) getGrantedShare() float64 {
	return max(1-m.steal/(m.demand+minDemandSeconds), 0)
}

// readQuota returns the lowest CPU quota, in cores, of the process's cgroup v2 and its ancestors, or infinity.
// GOMAXPROCS follows the quota too, but rounds it up, to at least 2.
func readQuota(root fs.FS) float64 {
	cores := math.Inf(1)
	membership, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(membership)) {
		group, isUnified := strings.CutPrefix(strings.TrimSpace(line), "0::")
		for group = path.Join("/", group); isUnified; group, isUnified = path.Dir(group), group != "/" {
			var quota, period float64
			limit, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "cpu.max"))
			if _, err := fmt.Sscan(string(limit), &quota, &period); err == nil && period > 0 {
				cores = min(cores, quota/period)
			}
		}
	}
	return cores
}

// ReadProcessTime returns the CPU time that the process has used.
func ReadProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
