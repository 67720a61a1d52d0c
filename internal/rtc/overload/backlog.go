package overload

import "time"

const (
	// A batch is late if its oldest packet has spent minLateDelay in the node.
	minLateDelay = 40 * time.Millisecond
	// A window of consecutive late batches ends after longWindow, or after shortWindow if the last two took urgentDelay.
	// It has at least minWindowBatchCount batches, because two stalls of the process can make two batches late.
	longWindow          = time.Second
	shortWindow         = 300 * time.Millisecond
	urgentDelay         = 100 * time.Millisecond
	minWindowBatchCount = 3
	// A delay that falls by catchUpFraction of its value, or of the elapsed time, is the remainder of a stall.
	catchUpFraction = 0.2
	// maxPacketDelay is the delay from which a node that sheds all video drops packets.
	maxPacketDelay = time.Second
)

// Backlog is a period in which every batch of a room was late, and the room did not catch up. The zero value is none.
type Backlog struct {
	StartedAt time.Time
	// Delay is the lower one of the last two batches.
	Delay time.Duration
	// ServiceRatio is the fraction of the arriving work that the room completed.
	ServiceRatio float64
}

// BacklogMeter distinguishes a room that lacks CPU time from one whose process has stalled. A stall delays one batch, after
// which the delay falls. The zero value is ready to use.
type BacklogMeter struct {
	// The current window started with the end of a batch at startedAt. Its last batch ended at lastEndedAt.
	startedAt, lastEndedAt time.Time
	batchCount             int
	firstDelay, lastDelay  time.Duration
	followsReduction       bool
	backlog                Backlog
}

// RecordBatch takes the time that the oldest packet of a batch has spent in the node when that batch ends at now.
// It reports whether GetBacklog has a new result.
func (m *BacklogMeter) RecordBatch(now time.Time, delay time.Duration) (hasNewBacklog bool) {
	if delay < minLateDelay {
		*m = BacklogMeter{}
		return false
	}
	previousDelay, previousEndedAt := m.lastDelay, m.lastEndedAt
	if m.lastDelay, m.lastEndedAt, m.batchCount = delay, now, m.batchCount+1; m.batchCount == 1 {
		m.startedAt, m.firstDelay = now, delay
	}
	// A stall may have delayed this batch, so the previous one must confirm it.
	elapsed, confirmedDelay := now.Sub(m.startedAt), min(delay, previousDelay)
	isComplete := previousEndedAt.Sub(m.startedAt) >= longWindow || elapsed >= shortWindow && confirmedDelay >= urgentDelay
	if m.backlog.Delay > 0 {
		m.backlog.Delay = confirmedDelay
	}
	// A room that has been behind since before a reduction needs no third batch.
	isConfirmed := m.batchCount >= minWindowBatchCount || m.batchCount > 1 && m.followsReduction
	if !isComplete || !isConfirmed || isCatchingUp(delay, previousDelay, now.Sub(previousEndedAt)) {
		return false
	}
	m.backlog = Backlog{}
	if hasNewBacklog = !isCatchingUp(delay, m.firstDelay, elapsed); hasNewBacklog {
		m.backlog = Backlog{StartedAt: m.startedAt, Delay: confirmedDelay, ServiceRatio: min(1-float64(delay-m.firstDelay)/float64(elapsed), 1)}
	}
	m.startedAt, m.firstDelay, m.batchCount = now, delay, 1
	return hasNewBacklog
}

func isCatchingUp(delay, earlierDelay, elapsed time.Duration) bool {
	return float64(earlierDelay-delay) > catchUpFraction*float64(min(earlierDelay, elapsed))
}

// DiscardBefore forgets the batches that preceded reducedAt, which tell nothing about the load since then.
func (m *BacklogMeter) DiscardBefore(reducedAt time.Time) {
	if m.startedAt.Before(reducedAt) {
		m.batchCount, m.followsReduction = 0, m.IsLate()
	}
	if m.backlog.StartedAt.Before(reducedAt) {
		m.backlog = Backlog{}
	}
}

// GetBacklog returns the result of the last window, unless a batch has been on time since.
func (m *BacklogMeter) GetBacklog() Backlog { return m.backlog }

// IsLate reports whether the last batch was late.
func (m *BacklogMeter) IsLate() bool { return m.lastDelay > 0 }

// IsExpired reports whether both the last batch and a packet that has waited for delay exceed maxPacketDelay.
func (m *BacklogMeter) IsExpired(delay time.Duration) bool {
	return min(m.lastDelay, delay) >= maxPacketDelay
}
