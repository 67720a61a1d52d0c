package rtpstream

import (
	"cmp"
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// MaxOutageCount is the longest gap that is repaired after a takeover. A publisher keeps no more packets.
	MaxOutageCount = maxCachedPackets
	// MaxFetchCount is how many packets before its checkpoint a continued stream can still repair.
	MaxFetchCount = minNumberCount - 1
	// outageRepairPeriod is how long after the first packet that follows a takeover a long gap belongs to its outage.
	outageRepairPeriod = time.Second
)

// Offsets are what a Sender adds to the packets of its source.
type Offsets struct {
	Index     uint64
	Timestamp uint32
	Shift     codec.FrameNumbers
}

// Rollover converts a Sender's output indexes to SRTP indexes. The zero value leaves them unchanged.
type Rollover struct {
	// Offset is a multiple of SequenceNumberCount. A packet below FirstIndex has no SRTP index, and is not sent.
	Offset, FirstIndex uint64
}

// Position is what the next segment of a stream must follow.
type Position struct {
	// Timestamp is that of a packet that was sent at SentAt, which is zero if there is none.
	Timestamp, TimestampOffset uint32
	SentAt                     time.Time
	// FrameNumbers are at least the highest that the stream has taken.
	FrameNumbers codec.FrameNumbers
}

// GetPosition returns the end of the output of s.
func (s *Sender) GetPosition() Position {
	return Position{s.timestamp, s.timestampOffset, s.sentAt, s.frameNumbers}
}

// NewSenderAt returns a Sender whose first segment follows end, and starts on the output index nextIndex.
func NewSenderAt(stream table.Stream, nextIndex uint64, end Position) Sender {
	return Sender{
		stream: stream, timestampOffset: end.TimestampOffset,
		position: position{nextIndex: nextIndex, timestamp: end.Timestamp, frameNumbers: end.FrameNumbers, sentAt: end.SentAt},
	}
}

// ForwardsEveryFrame reports whether s has a segment in which it drops no frame.
func (s *Sender) ForwardsEveryFrame() bool {
	return s.hasSegment && (s.filter == nil || min(s.filter.maxLayer, s.filter.targetLayer) == codec.MaxTemporalLayer)
}

// GetShift returns what s adds to the frame numbers of its next packet.
func (s *Sender) GetShift() codec.FrameNumbers { return s.shift }

// GetNextIndex returns the lowest output index above all that s has used.
func (s *Sender) GetNextIndex() uint64 { return s.nextIndex }

// ContinueSegment makes s, which has sent nothing, continue another Sender's segment with offsets. It sends no source
// packet below minSourceIndex, and expects nextSourceIndex next.
func (s *Sender) ContinueSegment(offsets Offsets, minSourceIndex, nextSourceIndex uint64) {
	nextSourceIndex = max(minSourceIndex, nextSourceIndex)
	s.hasSegment, s.allowsLongGap, s.minSourceIndex, s.nextIndex = true, true, minSourceIndex, nextSourceIndex+offsets.Index
	s.indexOffset, s.timestampOffset, s.shift = offsets.Index, offsets.Timestamp, offsets.Shift
	if s.filter != nil {
		s.startFilter()
	}
	// Packets that arrive after newer ones share their transport-wide numbers.
	firstIndex := s.nextIndex - min(nextSourceIndex-minSourceIndex, MaxFetchCount)
	s.TransportNumbers = NumberHistory{ring: make([]uint16, 2*minNumberCount), firstIndex: firstIndex, nextIndex: firstIndex}
}

// SkipTo ends the segment, and makes the next one start on the output index nextIndex, unless s has passed that. Like
// Restart it takes the lowest source index of that segment, which it raises to the current one's.
func (s *Sender) SkipTo(nextIndex, minSourceIndex uint64) {
	s.nextIndex = max(s.nextIndex, nextIndex)
	s.Restart(max(minSourceIndex, s.minSourceIndex))
}

// Rewind takes the output timestamp of a packet from which on nothing has been sent. A segment that starts there keeps that timestamp.
func (s *Sender) Rewind(now time.Time, timestamp uint32) { s.timestamp, s.sentAt = timestamp-1, now }

// FollowPosition makes the next segment follow other as well as the output of s. The two must be less than a few minutes apart.
func (s *Sender) FollowPosition(other Position) {
	if other.SentAt.IsZero() {
		return
	}
	if int32(other.Timestamp+uint32(countClockTicks(s.stream, s.sentAt.Sub(other.SentAt)))-s.timestamp) > 0 {
		s.timestamp, s.sentAt = other.Timestamp, other.SentAt
	}
	// A picture id has 15 bits.
	if int16((other.FrameNumbers.PictureID-s.frameNumbers.PictureID)<<1) > 0 {
		s.frameNumbers.PictureID = other.FrameNumbers.PictureID
	}
	if int8(other.FrameNumbers.TL0Index-s.frameNumbers.TL0Index) > 0 {
		s.frameNumbers.TL0Index = other.FrameNumbers.TL0Index
	}
}

// gapRule is how a Receiver treats the gap that a takeover has caused.
type gapRule uint8

const (
	usualGap gapRule = iota
	// ignoredGap and repairedGap apply to the gap before the next new packet.
	ignoredGap
	repairedGap
)

// GetRepairStart returns the lowest index that r still expects: that of its first missing packet, or NextIndex.
func (r *Receiver) GetRepairStart() uint64 {
	if len(r.missing) > 0 {
		return r.missing[0].index
	}
	return r.nextIndex
}

// ContinueReceiver returns a Receiver that continues another one, whose GetRepairStart was nextIndex. It neither repairs
// the gap before its first packet nor requests a keyframe for that, unless ExpectOutage is called.
func ContinueReceiver(now time.Time, stream table.Stream, nextIndex uint64) Receiver {
	return Receiver{
		stream: stream, nextIndex: nextIndex, arrivedAt: now, minRecoveryIndex: nextIndex, nextGap: ignoredGap,
		statistics: receiverStatistics{firstIndex: nextIndex},
	}
}

// ExpectOutage makes r repair a gap of up to MaxOutageCount packets, however long the source has been silent.
func (r *Receiver) ExpectOutage() { r.nextGap = repairedGap }

// RepeatRequests makes r ask the next node for its missing packets at once, and twice.
func (r *Receiver) RepeatRequests(now time.Time) {
	for i := range r.missing {
		r.missing[i] = missingPacket{index: r.missing[i].index, dueAt: now, isDoubled: len(r.missing) <= maxDoubledCount}
	}
}

// IgnoreOutage reverses ExpectOutage.
func (r *Receiver) IgnoreOutage() { r.nextGap = ignoredGap }

// ExpectsOutage reports whether no new packet has followed ExpectOutage.
func (r *Receiver) ExpectsOutage() bool { return r.nextGap == repairedGap }

// IgnoresOutage reports whether no new packet has followed ContinueReceiver or IgnoreOutage.
func (r *Receiver) IgnoresOutage() bool { return r.nextGap == ignoredGap }

// applyGapRule precedes the handling of a packet above all earlier ones.
func (r *Receiver) applyGapRule(now time.Time, next Packet) {
	if r.nextGap == repairedGap {
		r.outageEndsAt = now.Add(outageRepairPeriod)
	}
	// A longer gap consists of the numbers that the next node has skipped, and is no loss.
	if gap := next.Index - r.nextIndex; r.nextIndex > 0 && (r.nextGap == ignoredGap || gap > MaxOutageCount) {
		r.statistics.firstIndex += gap
	}
	if r.nextIndex > 0 && r.nextGap == ignoredGap {
		r.nextIndex = next.Index
	}
	r.nextGap = usualGap
}

// RequestPacket makes r ask for an index below NextIndex, which it has not received.
func (r *Receiver) RequestPacket(now time.Time, index uint64) {
	position, found := slices.BinarySearchFunc(r.missing, index, func(m missingPacket, index uint64) int { return cmp.Compare(m.index, index) })
	if !found {
		r.missing = slices.Insert(r.missing, position, missingPacket{index: index, dueAt: now})
	}
}

// ClockSnapshot is a ClockReference in a form that another node can restore. NTPTime is 0 if the clock is unknown.
type ClockSnapshot struct {
	NTPTime   uint64
	Timestamp uint32
	Age       time.Duration
}

// GetClockSnapshot returns the content of the last sender report.
func (r *Receiver) GetClockSnapshot(now time.Time) ClockSnapshot {
	if clock := r.statistics.clock; !clock.localTime.IsZero() {
		return ClockSnapshot{clock.ntpTime, clock.timestamp, now.Sub(clock.localTime)}
	}
	return ClockSnapshot{}
}

// RestoreClock takes the result that another Receiver's GetClockSnapshot had at takenAt.
func (r *Receiver) RestoreClock(takenAt time.Time, snapshot ClockSnapshot) {
	if snapshot.NTPTime != 0 {
		r.statistics.clock = ClockReference{snapshot.NTPTime, snapshot.Timestamp, takenAt.Add(-snapshot.Age)}
	}
}

// ContinueReplayWindow returns a window that accepts no index below nextIndex.
func ContinueReplayWindow(nextIndex uint64) ReplayWindow {
	window := ReplayWindow{nextIndex: nextIndex}
	for i := range window.accepted {
		window.accepted[i] = 1<<64 - 1
	}
	return window
}

// Reopen makes w accept index once more. That must be below NextIndex, and this process must not have received it.
func (w *ReplayWindow) Reopen(index uint64) {
	if index+replayWindowSize >= w.nextIndex {
		word, mask := w.locateBit(index)
		*word &^= mask
	}
}
