package pacing

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
)

// stream holds the packets of one Sender.
type stream struct {
	sender *rtpstream.Sender
	// isBackground is set by Pacer.SetBackground.
	isBackground bool
	// queued and retained are sorted by index.
	queued, retained []*entry
	// minIndex is above the packets that were discarded. Their retransmissions are refused too.
	minIndex uint64
	// A packet below nextIndex is a repair.
	nextIndex uint64
	// delayedAt is when the last packet of a keyframe or a backlog was sent.
	delayedAt time.Time
	// backlogStartedAt is when the last packet of a keyframe, or the last new packet that was not delayed, was sent.
	backlogStartedAt time.Time

	// The newest keyframe that was queued has keyframeTimestamp, and the last one that was sent from, startedTimestamp.
	hasKeyframe, hasStarted             bool
	keyframeIndex                       uint64
	keyframeTimestamp, startedTimestamp uint32
}

// isUrgent reports whether s has a packet that yields to no other stream.
func (s *stream) isUrgent(now time.Time) bool {
	return len(s.queued) > 0 && (!s.isBackground || now.Sub(s.queued[0].changedAt) >= maxBackgroundWait)
}

// entry owns the payload of its packet.
type entry struct {
	packet rtpstream.Packet
	// changedAt is when it was last queued or sent.
	changedAt            time.Time
	isKeyframe, isRepair bool
}

func searchEntries(entries []*entry, index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(entries, index, func(e *entry, index uint64) int { return cmp.Compare(e.packet.Index, index) })
}

func searchSequenceNumber(entries []*entry, sequenceNumber uint16) (position int, found bool) {
	if len(entries) == 0 {
		return 0, false
	}
	firstIndex := entries[0].packet.Index
	return searchEntries(entries, firstIndex+uint64(sequenceNumber-uint16(firstIndex)))
}

// insertEntry replaces an entry with the same index.
func insertEntry(entries []*entry, e *entry) []*entry {
	position, found := searchEntries(entries, e.packet.Index)
	if found {
		entries[position] = e
		return entries
	}
	return slices.Insert(entries, position, e)
}
