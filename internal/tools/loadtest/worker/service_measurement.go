package worker

import (
	"os"
	"sync"
	"syscall"
	"time"

	systemprocess "github.com/shirou/gopsutil/v4/process"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/participant"
)

// ParticipantCounts counts the participants that are in a room or joining one.
type ParticipantCounts struct {
	// Present and Connected are keyed by the name of the node that sent the last welcome, if any.
	Present, Connected map[string]int
}

func newParticipantCounts() ParticipantCounts {
	return ParticipantCounts{Present: map[string]int{}, Connected: map[string]int{}}
}

func (s *service) CountParticipants(_ none, participantCounts *ParticipantCounts) error {
	*participantCounts = newParticipantCounts()
	for _, p := range s.participants {
		if status := p.GetStatus(); status.IsPresent() {
			participantCounts.Present[status.Node]++
			if status.IsConnected {
				participantCounts.Connected[status.Node]++
			}
		}
	}
	return nil
}

func (s *service) ListPresent(groupName string, indexes *[]int) error {
	for index, p := range s.participants {
		if (groupName == "" || groupName == p.Plan.Group.Name) && p.GetStatus().IsPresent() {
			*indexes = append(*indexes, index)
		}
	}
	return nil
}

// Measurement is what workers have measured.
type Measurement struct {
	// CPUTime is the user and system time since the start of the processes.
	CPUTime  time.Duration
	RSSBytes int64
	// TimingsByGroup has the samples since the previous Measurement.
	TimingsByGroup map[string]participant.Timings
}

// newMeasurement starts with the usage of this process.
func newMeasurement() Measurement {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	measurement := Measurement{CPUTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), TimingsByGroup: map[string]participant.Timings{}}
	if memory, err := (&systemprocess.Process{Pid: int32(os.Getpid())}).MemoryInfo(); err == nil {
		measurement.RSSBytes = int64(memory.RSS)
	}
	return measurement
}

func (m *Measurement) addTimings(groupName string, timings participant.Timings) {
	total := m.TimingsByGroup[groupName]
	total.Merge(timings)
	m.TimingsByGroup[groupName] = total
}

func (s *service) TakeMeasurement(_ none, measurement *Measurement) error {
	*measurement = newMeasurement()
	for _, p := range s.participants {
		timings := p.Meter.TakeTimings()
		if p.Plan.IsStarved {
			timings.PacingLag = distribution.Histogram{} // the scenario causes it
		}
		measurement.addTimings(p.Plan.Group.Name, timings)
	}
	return nil
}

// GapMeasurement identifies the measurement of the added gaps during one restart of Node.
type GapMeasurement struct {
	ID   uint64
	Node string
}

// gapMeasurements holds the measurements in progress.
type gapMeasurements struct {
	mutex     sync.Mutex
	finishers map[GapMeasurement][]func() []time.Duration
}

func (s *service) StartGapMeasurement(key GapMeasurement, _ *none) error {
	s.gaps.mutex.Lock()
	defer s.gaps.mutex.Unlock()
	if s.gaps.finishers == nil {
		s.gaps.finishers = map[GapMeasurement][]func() []time.Duration{}
	}
	for _, p := range s.participants {
		if status := p.GetStatus(); status.IsPresent() && status.Node == key.Node {
			s.gaps.finishers[key] = append(s.gaps.finishers[key], p.Meter.MeasureAddedGaps())
		}
	}
	return nil
}

func (s *service) FinishGapMeasurement(key GapMeasurement, gaps *[]time.Duration) error {
	s.gaps.mutex.Lock()
	finishers := s.gaps.finishers[key]
	delete(s.gaps.finishers, key)
	s.gaps.mutex.Unlock()
	for _, finish := range finishers {
		*gaps = append(*gaps, finish()...)
	}
	return nil
}
