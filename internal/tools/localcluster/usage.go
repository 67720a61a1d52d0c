package localcluster

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/shirou/gopsutil/v4/process"
)

// databaseFileName is the name of etcd's key-value file.
const databaseFileName = "db"

// CPUTime returns the user and system time of all runs so far.
func (p *Process) CPUTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return p.finishedCPUTime
	}
	running := process.Process{Pid: int32(p.current.command.Process.Pid)}
	// Reading fails between the exit and recordExit; the previous sample then stands.
	if times, err := running.Times(); err == nil {
		p.current.cpuTime = time.Duration((times.User + times.System) * float64(time.Second))
	}
	return p.finishedCPUTime + p.current.cpuTime
}

// PeakRSS returns the largest resident set size of any run, in bytes.
func (p *Process) PeakRSS() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil {
		p.samplePeakRSS()
	}
	return p.peakRSS
}

// samplePeakRSS reads the live process, because the ru_maxrss that Linux reports at its exit includes
// the memory of the parent at the time of the fork.
func (p *Process) samplePeakRSS() {
	p.peakRSS = max(p.peakRSS, readPeakRSS(p.current.command.Process.Pid))
}

// ReadResources returns the resident set size and the number of open descriptors, or zeros for a dead process.
func (p *Process) ReadResources() (rssBytes int64, descriptorCount int) {
	p.mutex.Lock()
	run := p.current
	p.mutex.Unlock()
	if run == nil {
		return 0, 0
	}
	running := process.Process{Pid: int32(run.command.Process.Pid)}
	memory, memoryErr := running.MemoryInfo()
	count, countErr := running.NumFDs()
	if memoryErr != nil || countErr != nil {
		return 0, 0
	}
	return int64(memory.RSS), int(count)
}

// MeasureDisk returns the size of the member's database file, and that of all its files. It skips
// files that vanish meanwhile.
func (m *Member) MeasureDisk() (databaseBytes, totalBytes int64) {
	_ = filepath.Walk(m.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			totalBytes += info.Size()
			if info.Name() == databaseFileName {
				databaseBytes = info.Size()
			}
		}
		return nil
	})
	return databaseBytes, totalBytes
}
