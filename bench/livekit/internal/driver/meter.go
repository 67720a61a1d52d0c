package driver

import (
	"sync"
	"time"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/distribution"
	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

// duplicateWindow is the number of recent packets of a stream among which a duplicate is recognized.
const duplicateWindow = 256

// streamMeter is the reception of one track by one subscriber.
type streamMeter struct {
	firstArrival  history.Time
	recentNumbers [duplicateWindow]uint64
}

// samples describes the packets that were sent in one period.
type samples struct {
	// expectedCount counts each sent packet once per subscriber.
	expectedCount, deliveredCount uint64
	delay, pacingLag              distribution.Histogram
}

// meter measures the packets of one participant that were sent in the current period. Participants
// share no lock. The zero value has an empty period.
type meter struct {
	mutex      sync.Mutex
	start, end history.Time
	samples    samples
	// streams has an entry for each track that has delivered a packet of the period.
	streams map[string]*streamMeter
}

// startPeriod discards all earlier measurements. The period excludes end.
func (m *meter) startPeriod(start, end history.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.start, m.end, m.samples, m.streams = start, end, samples{}, map[string]*streamMeter{}
}

func (m *meter) isInPeriod(packet history.Packet) bool {
	return packet.Sent >= m.start && packet.Sent < m.end
}

func (m *meter) recordPacingLag(lag time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples.pacingLag.Add(lag)
}

func (m *meter) recordSent(packet history.Packet, subscriberCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isInPeriod(packet) {
		m.samples.expectedCount += uint64(subscriberCount)
	}
}

// recordReceived ignores duplicates.
func (m *meter) recordReceived(trackName string, packet history.Packet, arrival history.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isInPeriod(packet) {
		return
	}
	stream := m.streams[trackName]
	if stream == nil {
		stream = &streamMeter{firstArrival: arrival}
		m.streams[trackName] = stream
	}
	if recent := &stream.recentNumbers[packet.Number%duplicateWindow]; *recent != packet.Number {
		*recent = packet.Number
		m.samples.deliveredCount++
		m.samples.delay.Add(arrival - packet.Sent)
	}
}

// countStreams returns the number of tracks that have delivered, and when the last of them began to.
func (m *meter) countStreams() (count int, lastStart history.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, stream := range m.streams {
		lastStart = max(lastStart, stream.firstArrival)
	}
	return len(m.streams), lastStart
}

func (m *meter) addSamplesTo(total *samples) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total.expectedCount += m.samples.expectedCount
	total.deliveredCount += m.samples.deliveredCount
	total.delay.Merge(&m.samples.delay)
	total.pacingLag.Merge(&m.samples.pacingLag)
}
