package rtpstream

import (
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/parity"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

const (
	// maxTimestampStep keeps the timestamp after a pause of many hours from appearing to go backward.
	maxTimestampStep = 1 << 30
	// maxDelayVariation is how far a source's timestamp step may differ from the time between the two
	// packets. A larger difference means that the source has another RTP clock.
	maxDelayVariation = 2 * time.Second
)

// position is the end of a Sender's output.
type position struct {
	nextIndex uint64
	// timestamp and sentAt describe the packet before nextIndex. sentAt is zero if there is none.
	timestamp uint32
	// frameNumbers are the highest that the output has taken.
	frameNumbers codec.FrameNumbers
	sentAt       time.Time
}

// Sender rewrites the packets of a source into one outgoing stream.
//
// Its output is a series of segments. A segment starts on a random access point, directly after the
// highest index sent so far, and adds constant offsets to the source's indexes and timestamps, so loss
// and reordering stay visible. Segments never overlap. Therefore one output index never has two
// different packets, which AES-GCM requires, provided that the same holds for the source between
// calls of Restart.
type Sender struct {
	position
	// minSourceIndex is the start of the segment, or the lowest index on which the next one may start.
	minSourceIndex uint64
	// The offsets use modular arithmetic.
	indexOffset     uint64
	timestampOffset uint32
	// shift is added to the frame numbers of new packets.
	shift      codec.FrameNumbers
	protected  protectedFrame
	hasSegment bool
	// needsClockCheck lasts from ExpectStoppedClock until the next new packet.
	needsClockCheck bool
	// allowsLongGap exempts one gap of up to MaxOutageCount from skippedIndexLimit.
	allowsLongGap bool
	// filter is nil until EnableLayers or the first padding. It lowers indexOffset for each packet that it drops.
	filter *layerFilter

	// Rollover belongs to the caller that holds an index grant.
	Rollover Rollover

	stream table.Stream
	// TransportNumbers and Parity belong to the caller that encrypts the output.
	TransportNumbers             NumberHistory
	Parity                       *parity.Encoder
	statistics                   senderStatistics
	skippedIndexes, cacheLookups tokenBucket
}

// Stream returns the outgoing stream.
func (s *Sender) Stream() table.Stream { return s.stream }

// IsWaiting reports whether the sender drops packets until a random access point.
func (s *Sender) IsWaiting() bool { return !s.hasSegment }

// Restart ends the segment. The next one starts at or above minSourceIndex. The caller must restart
// when the source changes, and after it has withheld packets.
func (s *Sender) Restart(minSourceIndex uint64) {
	s.hasSegment, s.minSourceIndex = false, minSourceIndex
}

// ExpectStoppedClock tells s that its source has paused, and that its RTP clock may have stopped meanwhile. If so, the
// next packet starts a segment. Otherwise the segment continues, so that a loss before that packet is repaired.
func (s *Sender) ExpectStoppedClock() { s.needsClockCheck = true }

// Rewrite returns the outgoing form of a source packet, or false if it must be dropped.
func (s *Sender) Rewrite(now time.Time, source Packet) (Packet, bool) {
	if s.hasSegment {
		s.limitGap(now, source.Index)
	}
	if s.needsClockCheck && s.hasSegment && source.Index >= s.nextIndex-s.indexOffset {
		if s.needsClockCheck = false; s.hasClockStopped(now, source) {
			s.Restart(source.Index)
		}
	}
	if source.Index < s.minSourceIndex || !s.hasSegment && !source.RandomAccess {
		return Packet{}, false
	}
	if !s.hasSegment {
		s.startSegment(now, source)
	}
	if source.Part == codec.Padding && s.filter == nil {
		s.startFilter()
	}
	packet := source
	if s.filter == nil {
		packet.Index, packet.Shift = packet.Index+s.indexOffset, s.shift
	} else if !s.filterPacket(&packet) {
		return Packet{}, false
	}
	packet.Timestamp += s.timestampOffset
	if s.stream.IsVideo() {
		packet.Protection = s.selectProtection(now, packet)
	}
	if packet.Index >= s.nextIndex {
		s.nextIndex, s.timestamp, s.sentAt = packet.Index+1, packet.Timestamp, now
		if packet.HasData() {
			s.frameNumbers = packet.AddShift(packet.Shift)
		}
	}
	s.statistics.packetCount++
	s.statistics.octetCount += uint32(len(packet.Payload))
	return packet, true
}

// Retransmit returns the packet that has sequenceNumber in the current segment, if the source's cache
// has it and budget allows it. A packet that the source lost takes nothing from budget.
//
// The receiver also sees the source's gaps. Within one round trip of the late packet that filled such a gap,
// a NACK has crossed that packet, and is ignored.
func (s *Sender) Retransmit(now time.Time, sequenceNumber uint16, cache *Cache, budget *RetransmissionBudget) (Packet, bool) {
	sourceIndex, isInSegment := s.FindSourceIndex(sequenceNumber)
	if !isInSegment || !s.cacheLookups.takeTokens(now, retransmissionLimit, 1) {
		return Packet{}, false
	}
	source, found := cache.findPacket(now, sourceIndex, budget.minRoundTripTime, cache.getMaxRepairAge(sourceIndex))
	if !found || !budget.bucket.takeTokens(now, retransmissionLimit, 1) {
		return Packet{}, false
	}
	packet, ok := s.Rewrite(now, source)
	packet.Protection = Unprotected // A receiver that needs two retransmissions sends two NACKs.
	return packet, ok
}

// FindSourceIndex returns the source index of the packet that has sequenceNumber in the current segment. A number that is
// nearer to the following packets than to the previous ones is in no segment.
func (s *Sender) FindSourceIndex(sequenceNumber uint16) (sourceIndex uint64, found bool) {
	distance := uint64(uint16(s.nextIndex-1)-sequenceNumber) + 1
	if !s.hasSegment || distance > SequenceNumberCount/2 {
		return 0, false
	}
	return s.findSourceIndex(distance)
}

// limitGap ends the segment if the gap before sourceIndex exceeds skippedIndexLimit.
func (s *Sender) limitGap(now time.Time, sourceIndex uint64) {
	nextSourceIndex := s.nextIndex - s.indexOffset
	if sourceIndex <= nextSourceIndex {
		return
	}
	skippedCount := int(min(sourceIndex-nextSourceIndex, SequenceNumberCount))
	switch {
	case s.skippedIndexes.takeTokens(now, skippedIndexLimit, skippedCount):
	case s.allowsLongGap && skippedCount <= MaxOutageCount:
		s.allowsLongGap = false
	default:
		s.Restart(sourceIndex)
	}
}

// startSegment maps first to the next index. It keeps the timestamp offset if the source's clock has
// continued: a browser fits one line through 20 sender reports, so any new offset disturbs its
// synchronization. Otherwise it advances the timestamp by the time since the last packet.
func (s *Sender) startSegment(now time.Time, first Packet) {
	s.hasSegment, s.minSourceIndex, s.indexOffset = true, first.Index, s.nextIndex-first.Index
	s.needsClockCheck = false
	if s.filter != nil {
		s.filter.startSegment()
	}
	if s.ProtectNextKeyframe(); s.sentAt.IsZero() {
		return
	}
	s.shift = first.ComputeShiftAfter(s.frameNumbers)
	elapsedTicks, sourceTicks := s.measurePause(now, first)
	deviation := max(sourceTicks-elapsedTicks, elapsedTicks-sourceTicks)
	if first.ID.IsValid() {
		s.timestampOffset = 0 // The publisher keeps the timeline, which must be the same through every node.
	} else if s.hasClockStopped(now, first) || deviation > countClockTicks(s.stream, maxDelayVariation) {
		s.timestampOffset = s.timestamp + uint32(elapsedTicks) - first.Timestamp
	}
}

// measurePause returns the time from the last packet until next, by the local clock and by the source's.
func (s *Sender) measurePause(now time.Time, next Packet) (elapsedTicks, sourceTicks int64) {
	elapsedTicks = min(max(countClockTicks(s.stream, now.Sub(s.sentAt)), 1), maxTimestampStep)
	return elapsedTicks, int64(int32(next.Timestamp + s.timestampOffset - s.timestamp))
}

func (s *Sender) hasClockStopped(now time.Time, next Packet) bool {
	elapsedTicks, sourceTicks := s.measurePause(now, next)
	return sourceTicks <= elapsedTicks/2
}
