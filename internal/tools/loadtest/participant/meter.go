package participant

import (
	"slices"
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// Timings are the per-packet samples, which are too many for a history.
type Timings struct {
	// Delay is the one-way delay of received packets.
	Delay distribution.Histogram
	// PacingLag is the time by which frames were generated late.
	PacingLag distribution.Histogram
}

// Merge adds the samples of other.
func (t *Timings) Merge(other Timings) {
	t.Delay.Merge(&other.Delay)
	t.PacingLag.Merge(&other.PacingLag)
}

// Meter measures one participant's packets. Participants share no lock.
type Meter struct {
	mutex   sync.Mutex
	timings Timings
	// lastSent is the send time of the last packet received from each track. Only the waits before and after the
	// measured phase need it, so that phase is spared its cost.
	lastSent          map[string]history.Time
	isInMeasuredPhase bool
	windows           []*delayWindow
}

// delayWindow holds the delay of every packet received during one planned handover.
type delayWindow struct {
	delaysByTrack map[string][]time.Duration
}

func (m *Meter) recordPacket(trackID string, sent, arrival history.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isInMeasuredPhase {
		if m.lastSent == nil {
			m.lastSent = map[string]history.Time{}
		}
		m.lastSent[trackID] = sent
	}
	m.timings.Delay.Add(arrival - sent)
	for _, window := range m.windows {
		window.delaysByTrack[trackID] = append(window.delaysByTrack[trackID], arrival-sent)
	}
}

// SetInMeasuredPhase must be false while Participant.CheckSettled is in use.
func (m *Meter) SetInMeasuredPhase(isInMeasuredPhase bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isInMeasuredPhase = isInMeasuredPhase
}

func (m *Meter) recordPacingLag(lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.timings.PacingLag.Add(lag)
}

func (m *Meter) hasPacketSentAfter(trackID string, since history.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastSent[trackID] > since
}

// TakeTimings returns the samples since the previous call.
func (m *Meter) TakeTimings() Timings {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	timings := m.timings
	m.timings = Timings{}
	return timings
}

// MeasureAddedGaps observes the packets that arrive until finish is called. For each stream, finish
// returns the largest one-way delay minus the median.
func (m *Meter) MeasureAddedGaps() (finish func() []time.Duration) {
	window := &delayWindow{delaysByTrack: map[string][]time.Duration{}}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.windows = append(m.windows, window)
	return func() (gaps []time.Duration) {
		m.mutex.Lock()
		m.windows = slices.DeleteFunc(m.windows, func(other *delayWindow) bool { return other == window })
		m.mutex.Unlock()
		for _, delays := range window.delaysByTrack {
			slices.Sort(delays)
			last := len(delays) - 1
			gaps = append(gaps, delays[last]-delays[last/2])
		}
		return gaps
	}
}
