// Package splice joins the RTP streams that carry one track in turn, such as those of a room's successive
// owners, into one stream. It is pure.
package splice

import (
	"math"
	"slices"
	"time"

	"github.com/pion/rtp"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const (
	// maxTimestampStep keeps the timestamp after a pause of many hours from appearing to go backward.
	maxTimestampStep = 1 << 30
	// maxInitialLoss is the highest first sequence number that implies lost packets, which may still be
	// retransmitted. A node starts each stream at 0.
	maxInitialLoss = 32
	// maxSourceCount exceeds the three transports that can deliver a track at one time.
	maxSourceCount = 4
	// maxDelayDifference is how far the timestamp step between two sources may differ from the time between their
	// packets. A larger difference means that they have different RTP clocks.
	maxDelayDifference = 250 * time.Millisecond
	// maxLateness is how long a replaced source may still deliver packets from before its replacement.
	maxLateness = 3 * time.Second
	// maxBacklogAge replaces maxLateness if both sources have one RTP clock. It is far below the wrap of a timestamp.
	maxBacklogAge = time.Minute
	// maxReordering is the distance from which a sequence number is taken for a newer one.
	maxReordering = 1 << 15
)

// Splicer rewrites the headers of one track. Its output has the SSRC and payload type of the first packet.
// Loss and reordering within a source stay visible, and no two packets get the same index.
type Splicer struct {
	codec     codec.Codec
	clockRate float64
	// sources end with the current one, and begin with the one that was replaced first.
	sources []*source
	// firstSource and its storage keep the state of a track that never moves in one allocation, which saves cache misses.
	firstSource   source
	firstSources  [1]*source
	firstSegments [1]segment

	ssrc        uint32
	payloadType uint8
	// highestIndex is an output sequence number, extended beyond 16 bits.
	highestIndex int64
	// timestamp is the output timestamp of the current source's newest packet, and arrivedAt the time of its first packet.
	timestamp uint32
	arrivedAt time.Time
	// timestampStep is the last increase of timestamp within one source.
	timestampStep uint32
	// hasMarker is that of the current source's newest packet, and usesMarkers tells that any packet had one.
	hasMarker, usesMarkers bool
	// frameNumbers are the output picture id and TL0 index of the newest frame, which came from frameSource.
	frameNumbers codec.FrameNumbers
	frameSource  *source
	// expectsReturn lasts from ExpectReturn until OpenGap or the next source.
	expectsReturn bool
	// gapTicks is the step to the packet for which OpenGap was true, or 0 once the output has advanced.
	gapTicks int32
}

// source is one incoming stream.
type source struct {
	transportID  uint64
	ssrc         uint32
	highestIndex int64
	// firstIndex is the lowest index that has a number in the output.
	firstIndex int64
	// timestampOffset applies from highestIndex on, and lastTimestamp is that packet's output timestamp.
	timestampOffset, lastTimestamp uint32
	// leadTicks is how far timestampOffset puts the output ahead of the arrival times. The next new offset subtracts it.
	leadTicks float64
	// endTimestamp is the first output timestamp of the source that replaced this one at replacedAt.
	endTimestamp uint32
	replacedAt   time.Time
	// sharesClock tells that the source that replaced this one has its timestampOffset.
	sharesClock bool
	// isStale is set from DropIfStale until the source returns.
	isStale bool
	// segments are sorted by firstIndex. A new one starts after packets of another source.
	segments []segment
	shift    codec.FrameNumbers
}

type segment struct {
	firstIndex, indexOffset int64
	timestampOffset         uint32
}

// New returns a Splicer for a track with this codec.
func New(format codec.Codec) *Splicer {
	return &Splicer{codec: format, clockRate: float64(format.GetClockRate())}
}

// RewriteHeader rewrites the header of a packet that arrived at now on the transport transportID. It returns false
// for a packet that has no number in the output, which the caller must drop.
func (s *Splicer) RewriteHeader(now time.Time, transportID uint64, header *rtp.Header) bool {
	source := s.selectSource(now, transportID, header)
	index := source.extendSequenceNumber(header.SequenceNumber)
	if index < source.firstIndex {
		return false
	}
	isNewest := index > source.highestIndex
	if isNewest {
		offset := s.highestIndex - source.highestIndex
		source.continueSegment(offset)
		source.highestIndex, source.lastTimestamp, s.highestIndex = index, header.Timestamp+source.timestampOffset, index+offset
	}
	segment := source.findSegment(index)
	header.SSRC, header.PayloadType = s.ssrc, s.payloadType
	header.SequenceNumber = uint16(index + segment.indexOffset)
	header.Timestamp += segment.timestampOffset
	if isNewest && source == s.getCurrentSource() {
		s.gapTicks = 0
		s.hasMarker, s.usesMarkers = header.Marker, s.usesMarkers || header.Marker
		if int32(header.Timestamp-s.timestamp) < 0 {
			// The publisher has restarted its timestamps, so they no longer tell a backlog from a return.
			for _, replaced := range s.sources {
				replaced.sharesClock = false
			}
		}
		if header.Timestamp != s.timestamp {
			s.timestamp, s.timestampStep, s.arrivedAt = header.Timestamp, header.Timestamp-s.timestamp, now
		}
	}
	return true
}

// IsInFrame reports whether the next output number is inside a video frame of the current source.
func (s *Splicer) IsInFrame() bool {
	return s.codec.IsVideo() && s.usesMarkers && !s.hasMarker
}

// IsLate reports whether a packet is from a replaced source, precedes the replacement, and would get the next output number.
func (s *Splicer) IsLate(now time.Time, transportID uint64, header *rtp.Header) bool {
	index := s.findSourceIndex(transportID, header.SSRC)
	if index < 0 || index == len(s.sources)-1 {
		return false
	}
	found := s.sources[index]
	return found.extendSequenceNumber(header.SequenceNumber) > found.highestIndex && found.isLate(now, header)
}

// DropIfStale reports whether a packet for which IsLate holds is from the backlog of a stalled node: it, or an
// earlier one of its source, is more than maxDelayDifference behind the output. It then leaves no gap in the numbers.
func (s *Splicer) DropIfStale(transportID uint64, header *rtp.Header) bool {
	late := s.sources[s.findSourceIndex(transportID, header.SSRC)]
	ageTicks := float64(int32(s.timestamp - header.Timestamp - late.timestampOffset))
	if late.isStale = late.isStale || ageTicks > maxDelayDifference.Seconds()*s.clockRate; late.isStale {
		late.skipPacket(header)
	}
	return late.isStale
}

func (s *Splicer) findSourceIndex(transportID uint64, ssrc uint32) int {
	return slices.IndexFunc(s.sources, func(source *source) bool { return source.transportID == transportID && source.ssrc == ssrc })
}

func (s *Splicer) getCurrentSource() *source { return s.sources[len(s.sources)-1] }

// selectSource returns the source of a packet, which becomes the current one unless the packet is late.
func (s *Splicer) selectSource(now time.Time, transportID uint64, header *rtp.Header) *source {
	sourceIndex := s.findSourceIndex(transportID, header.SSRC)
	if sourceIndex < 0 {
		return s.addSource(now, transportID, header)
	}
	found := s.sources[sourceIndex]
	if found != s.getCurrentSource() && !found.isLate(now, header) {
		s.sources = slices.Delete(s.sources, sourceIndex, sourceIndex+1)
		// A long gap is what this source sent while the client could not receive it, and another one took over.
		if index := found.extendSequenceNumber(header.SequenceNumber); index-found.highestIndex > maxInitialLoss+1 {
			found.firstIndex, found.highestIndex = index, index-1
		}
		s.switchSource(now, found, header.Timestamp)
	}
	return found
}

func (s *Splicer) addSource(now time.Time, transportID uint64, first *rtp.Header) *source {
	added := &source{transportID: transportID, ssrc: first.SSRC, highestIndex: -1, firstIndex: math.MinInt64}
	if first.SequenceNumber > maxInitialLoss {
		added.highestIndex = int64(first.SequenceNumber) - 1
	}
	if len(s.sources) == 0 {
		s.ssrc, s.payloadType, s.highestIndex = first.SSRC, first.PayloadType, added.highestIndex
		s.firstSource, s.firstSources[0] = *added, &s.firstSource
		s.sources, s.firstSource.segments, s.timestamp, s.arrivedAt = s.firstSources[:], s.firstSegments[:0], first.Timestamp, now
		return &s.firstSource
	}
	if added.highestIndex >= 0 {
		// The numbers below belong to the previous source.
		added.firstIndex = added.highestIndex + 1
	}
	// Nodes usually forward the publisher's timestamps unchanged.
	added.timestampOffset, added.leadTicks = s.getCurrentSource().timestampOffset, s.getCurrentSource().leadTicks
	s.switchSource(now, added, first.Timestamp)
	return added
}

// switchSource makes next the current source. It keeps the timestamp offset of next if that continues the
// output. Otherwise firstTimestamp follows the output's last timestamp by the time between them, less the current
// source's leadTicks. That time is negative for a packet that was held while the current source delivered.
// A packet in an open gap has the current source's RTP clock, and gets its offset.
func (s *Splicer) switchSource(now time.Time, next *source, firstTimestamp uint32) {
	previous, elapsedTicks := s.getCurrentSource(), now.Sub(s.arrivedAt).Seconds()*s.clockRate
	maxDifferenceTicks := maxDelayDifference.Seconds() * s.clockRate
	step := float64(int32(firstTimestamp + next.timestampOffset - s.timestamp))
	// A stalled node's last packet can arrive just before the next node's first. A stopped clock cannot be ahead like that.
	followsStall := next.timestampOffset == previous.timestampOffset && step > clampStep(elapsedTicks) && step <= maxLateness.Seconds()*s.clockRate
	if s.isInGap(firstTimestamp) {
		next.timestampOffset, next.leadTicks = previous.timestampOffset, previous.leadTicks
	} else if step <= 0 || !followsStall && math.Abs(step-clampStep(elapsedTicks)) > maxDifferenceTicks {
		targetStep := elapsedTicks - previous.leadTicks
		next.timestampOffset = s.timestamp + uint32(clampStep(targetStep)) - firstTimestamp
		next.leadTicks = min(max(-targetStep, 0), maxDifferenceTicks)
	} else if excessTicks := step - clampStep(elapsedTicks); excessTicks > maxDifferenceTicks {
		// The cause may be a faster path and not a stall, so a later move to a slower one must not add its delay.
		next.leadTicks = excessTicks
	}
	s.timestamp, s.arrivedAt = firstTimestamp+next.timestampOffset, now
	next.isStale, s.expectsReturn = false, false
	previous.endTimestamp, previous.replacedAt = s.timestamp, now
	previous.sharesClock = previous.timestampOffset == next.timestampOffset
	s.sources = append(s.sources[max(len(s.sources)+1-maxSourceCount, 0):], next)
}

func clampStep(ticks float64) float64 { return min(max(ticks, 1), maxTimestampStep) }

// skipPacket gives no number to the packet with header, or to any earlier one.
func (s *source) skipPacket(header *rtp.Header) {
	s.highestIndex = s.extendSequenceNumber(header.SequenceNumber)
	s.firstIndex = s.highestIndex + 1
}

func (s *source) extendSequenceNumber(sequenceNumber uint16) int64 {
	return s.highestIndex + int64(int16(sequenceNumber-uint16(s.highestIndex)))
}

// isLate reports whether a packet of a replaced source precedes the replacement, or continues a frame.
func (s *source) isLate(now time.Time, header *rtp.Header) bool {
	timestamp, timeout := header.Timestamp+s.timestampOffset, maxLateness
	// A shared clock has not stopped, so a packet between the two sources is a backlog and not a return.
	if s.sharesClock && int32(timestamp-s.lastTimestamp) >= 0 {
		timeout = maxBacklogAge
	}
	return s.extendSequenceNumber(header.SequenceNumber) <= s.highestIndex ||
		now.Sub(s.replacedAt) < timeout && (timestamp == s.lastTimestamp || int32(timestamp-s.endTimestamp) < 0)
}

// continueSegment makes indexOffset and timestampOffset apply above highestIndex.
func (s *source) continueSegment(indexOffset int64) {
	if count := len(s.segments); count > 0 && s.segments[count-1].indexOffset == indexOffset {
		return
	}
	for len(s.segments) > 1 && s.segments[1].firstIndex < s.highestIndex-maxReordering {
		s.segments = s.segments[1:]
	}
	s.segments = append(s.segments, segment{s.highestIndex + 1, indexOffset, s.timestampOffset})
}

func (s *source) findSegment(index int64) segment {
	segmentIndex := len(s.segments) - 1
	for segmentIndex > 0 && s.segments[segmentIndex].firstIndex > index {
		segmentIndex--
	}
	return s.segments[segmentIndex]
}
