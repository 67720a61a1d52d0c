package replica

import (
	"slices"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

const (
	// snapshotInterval is the number of batches between snapshots, and so bounds the replay of a claim.
	snapshotInterval = 32
	// maxEventLag ends a session that keeps the log from being trimmed. It allows 40 participants 75
	// changes a second each while one of them is away for the whole resume window.
	maxEventLag = 100_000
	// maxLogBatches and maxLogBytes bound what a claim reads. Rejections make batches without events, so a
	// limit on events is not enough. The batches before the newest ones that fit both limits are the excess.
	maxLogBatches = 10_000
	maxLogBytes   = 8 << 20
)

// eventLog mirrors the untrimmed part of the stored log, from which resumes are replayed.
type eventLog struct {
	// events are never modified in place, because queued messages share them.
	events []protocol.Event
	// eventCounts has the number of events in each untrimmed batch, and byteCounts its stored size.
	eventCounts, byteCounts  []int
	lastIndex, snapshotIndex uint64
	// newest measures the batches after the excess.
	newest struct{ batchCount, eventCount, byteCount int }
}

func newEventLog(restored *room.Restored) eventLog {
	log := eventLog{events: restored.Events, lastIndex: restored.LastIndex, snapshotIndex: restored.SnapshotIndex}
	for index, eventCount := range restored.EventCounts {
		log.countBatch(eventCount, restored.ByteCounts[index])
	}
	return log
}

// getEventsAfter returns the untrimmed events after sequence. An event is trimmed only when every
// live session has reported it as applied, so a lower sequence comes from an outdated Hello.
func (l *eventLog) getEventsAfter(sequence uint64) []protocol.Event {
	if len(l.events) == 0 || sequence < l.events[0].Sequence {
		return l.events
	}
	return l.events[sequence-l.events[0].Sequence+1:]
}

func (l *eventLog) isSnapshotDue() bool {
	return l.lastIndex+1-l.snapshotIndex >= snapshotInterval || len(l.events) > maxEventLag
}

func (l *eventLog) getFirstIndex() uint64 {
	return l.lastIndex + 1 - uint64(len(l.eventCounts))
}

// findTrimIndex returns the index of the first batch that has an event after appliedSequence, or
// else the next index.
func (l *eventLog) findTrimIndex(appliedSequence uint64) uint64 {
	appliedCount := len(l.events) - len(l.getEventsAfter(appliedSequence))
	index := l.getFirstIndex()
	for _, eventCount := range l.eventCounts {
		if appliedCount -= eventCount; appliedCount < 0 {
			break
		}
		index++
	}
	return index
}

// appendCommit records a saved commit and its events.
func (l *eventLog) appendCommit(commit store.Commit, events []protocol.Event) {
	if commit.Snapshot != nil {
		batchCount, eventCount := commit.TrimBelow-l.getFirstIndex(), 0
		for _, count := range l.eventCounts[:batchCount] {
			eventCount += count
		}
		l.limitNewest(len(l.eventCounts[batchCount:]))
		l.events, l.eventCounts, l.byteCounts = slices.Clone(l.events[eventCount:]), l.eventCounts[batchCount:], l.byteCounts[batchCount:]
		l.snapshotIndex = commit.NextIndex
	}
	l.events = append(l.events, events...)
	l.countBatch(len(events), len(commit.Data))
	l.lastIndex = commit.NextIndex
}

func (l *eventLog) countBatch(eventCount, byteCount int) {
	l.eventCounts, l.byteCounts = append(l.eventCounts, eventCount), append(l.byteCounts, byteCount)
	l.newest.batchCount++
	l.newest.eventCount += eventCount
	l.newest.byteCount += byteCount
	l.limitNewest(maxLogBatches)
}

// limitNewest removes the oldest batches from l.newest until it fits maxBatchCount and maxLogBytes.
func (l *eventLog) limitNewest(maxBatchCount int) {
	for l.newest.batchCount > maxBatchCount || l.newest.byteCount > maxLogBytes {
		index := len(l.eventCounts) - l.newest.batchCount
		l.newest.batchCount--
		l.newest.eventCount -= l.eventCounts[index]
		l.newest.byteCount -= l.byteCounts[index]
	}
}

// retainsExcess reports whether a reader that has applied appliedSequence still needs an event of the excess.
func (l *eventLog) retainsExcess(appliedSequence uint64) bool {
	return len(l.getEventsAfter(appliedSequence)) > l.newest.eventCount
}
