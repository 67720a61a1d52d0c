package rtpstream

import (
	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// Offsets are what a Sender adds to the packets of its source.
type Offsets struct {
	Index     uint64
	Timestamp uint32
	Shift     codec.FrameNumbers
}

// GetOffsets returns false unless s forwards every frame of its source, with constant offsets.
func (s *Sender) GetOffsets() (offsets Offsets, isConstant bool) {
	isConstant = s.hasSegment && (s.filter == nil || min(s.filter.maxLayer, s.filter.targetLayer) == codec.MaxTemporalLayer)
	return Offsets{s.indexOffset, s.timestampOffset, s.shift}, isConstant
}

// GetNextIndex returns the lowest output index above all that s has used.
func (s *Sender) GetNextIndex() uint64 { return s.nextIndex }

// ContinueSender returns a Sender that continues another one's segment with offsets. It sends no source packet below
// minSourceIndex, and expects nextSourceIndex next.
func ContinueSender(stream table.Stream, offsets Offsets, minSourceIndex, nextSourceIndex uint64) *Sender {
	nextIndex := max(minSourceIndex, nextSourceIndex) + offsets.Index
	return &Sender{
		stream: stream, hasSegment: true, minSourceIndex: minSourceIndex,
		indexOffset: offsets.Index, timestampOffset: offsets.Timestamp, shift: offsets.Shift,
		position: position{nextIndex: nextIndex},
		// The packets of the outage arrive after newer ones, and share their transport-wide numbers.
		TransportNumbers: NumberHistory{ring: make([]uint16, minNumberCount), firstIndex: nextIndex, nextIndex: nextIndex},
	}
}

// SkipTo ends the segment, and makes the next one start on the output index nextIndex, unless s has passed that. Like
// Restart it takes the lowest source index of that segment, which it raises to the current one's.
func (s *Sender) SkipTo(nextIndex, minSourceIndex uint64) {
	s.nextIndex = max(s.nextIndex, nextIndex)
	s.Restart(max(minSourceIndex, s.minSourceIndex))
}

// GetRepairStart returns the lowest index that r still expects: that of its first missing packet, or NextIndex.
func (r *Receiver) GetRepairStart() uint64 {
	if len(r.missing) > 0 {
		return r.missing[0].index
	}
	return r.nextIndex
}

// ContinueReceiver returns a Receiver that continues another one, whose GetRepairStart was nextIndex.
func ContinueReceiver(stream table.Stream, nextIndex uint64) Receiver {
	return Receiver{stream: stream, nextIndex: nextIndex, isRestarting: true, statistics: receiverStatistics{firstIndex: nextIndex}}
}

// ContinueReplayWindow returns a window that accepts no index below nextIndex.
func ContinueReplayWindow(nextIndex uint64) ReplayWindow {
	window := ReplayWindow{nextIndex: nextIndex}
	for i := range window.accepted {
		window.accepted[i] = 1<<64 - 1
	}
	return window
}
