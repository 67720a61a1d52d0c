// Package splice joins the RTP streams that carry one track in turn, such as those of a room's successive
// owners, into one stream. It is pure.
package splice

import (
	"slices"
	"time"

	"github.com/pion/rtp"
)

const (
	audioClockRate, videoClockRate = 48_000, 90_000
	// maxTimestampStep keeps the timestamp after a pause of many hours from appearing to go backward.
	maxTimestampStep = 1 << 30
	// maxInitialLoss is the highest first sequence number that implies lost packets, which may still be
	// retransmitted. A node starts each stream at 0.
	maxInitialLoss = 32
	// maxSourceCount exceeds the two transports that can deliver a track at one time.
	maxSourceCount = 4
)

// Splicer rewrites the headers of one track. Its output has the SSRC and payload type of the first packet.
// Loss and reordering within a source stay visible, and no two packets get the same index.
type Splicer struct {
	clockRate float64
	// sources are in the order of their first packets.
	sources []*source

	ssrc        uint32
	payloadType uint8
	// highestIndex is an output sequence number, extended beyond 16 bits.
	highestIndex int64
	// timestamp is the highest one of the newest source, and arrivedAt the time of its first packet.
	timestamp uint32
	arrivedAt time.Time
}

// source is one incoming stream.
type source struct {
	transportID     uint64
	ssrc            uint32
	highestIndex    int64
	timestampOffset uint32
	// segments are sorted by firstIndex. A new one starts after packets of another source.
	segments []segment
}

type segment struct{ firstIndex, indexOffset int64 }

// New returns a Splicer for a VP8 track if isVideo, and otherwise for an Opus track.
func New(isVideo bool) *Splicer {
	if isVideo {
		return &Splicer{clockRate: videoClockRate}
	}
	return &Splicer{clockRate: audioClockRate}
}

// RewriteHeader rewrites the header of a packet that arrived at now on the transport transportID.
func (s *Splicer) RewriteHeader(now time.Time, transportID uint64, header *rtp.Header) {
	sourceIndex := slices.IndexFunc(s.sources, func(source *source) bool {
		return source.transportID == transportID && source.ssrc == header.SSRC
	})
	if sourceIndex < 0 {
		s.addSource(now, transportID, header)
		sourceIndex = len(s.sources) - 1
	}
	source := s.sources[sourceIndex]
	header.SSRC, header.PayloadType = s.ssrc, s.payloadType
	header.SequenceNumber = uint16(s.assignIndex(source, header.SequenceNumber))
	header.Timestamp += source.timestampOffset
	if sourceIndex == len(s.sources)-1 && int32(header.Timestamp-s.timestamp) > 0 {
		s.timestamp, s.arrivedAt = header.Timestamp, now
	}
}

// addSource starts a source whose first timestamp follows the output's last one by the time between them.
func (s *Splicer) addSource(now time.Time, transportID uint64, first *rtp.Header) {
	added := &source{transportID: transportID, ssrc: first.SSRC, highestIndex: -1}
	if first.SequenceNumber > maxInitialLoss {
		added.highestIndex = int64(first.SequenceNumber) - 1
	}
	if len(s.sources) == 0 {
		s.ssrc, s.payloadType, s.highestIndex, s.timestamp = first.SSRC, first.PayloadType, added.highestIndex, first.Timestamp
	} else {
		s.timestamp += uint32(min(max(now.Sub(s.arrivedAt).Seconds()*s.clockRate, 1), maxTimestampStep))
	}
	s.arrivedAt, added.timestampOffset = now, s.timestamp-first.Timestamp
	s.sources = append(s.sources[max(len(s.sources)+1-maxSourceCount, 0):], added)
}

// assignIndex returns the output index of the packet of source that has sequenceNumber.
func (s *Splicer) assignIndex(source *source, sequenceNumber uint16) int64 {
	index := source.highestIndex + int64(int16(sequenceNumber-uint16(source.highestIndex)))
	if index > source.highestIndex {
		offset := s.highestIndex - source.highestIndex
		if count := len(source.segments); count == 0 || source.segments[count-1].indexOffset != offset {
			source.segments = append(source.segments, segment{firstIndex: source.highestIndex + 1, indexOffset: offset})
		}
		source.highestIndex, s.highestIndex = index, index+offset
	}
	segmentIndex := len(source.segments) - 1
	for segmentIndex > 0 && source.segments[segmentIndex].firstIndex > index {
		segmentIndex--
	}
	return index + source.segments[segmentIndex].indexOffset
}
