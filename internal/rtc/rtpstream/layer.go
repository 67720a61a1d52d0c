package rtpstream

import (
	"slices"
	"time"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
)

const (
	// maxRunCount covers MaxRepairAge of a stream of 30 frames a second of which every other frame is dropped.
	maxRunCount = 40
	// maxSharedClockSkew is the largest difference between the sender reports of two layers that share an RTP clock.
	maxSharedClockSkew = 100 * time.Millisecond
)

// layerFilter drops the padding and the upper temporal layers of a Sender's source, and closes the gaps that they
// leave in the indexes and frame numbers.
//
// It divides a segment into runs of source indexes that have output indexes. A run only ever grows at its end, and an
// output packet is a function of its source packet and its run. One output index therefore never has two contents.
type layerFilter struct {
	// runs belong to the current segment, and are sorted by both source and output index.
	runs []run
	// maxLayer follows targetLayer at the frames at which a decoder can.
	maxLayer, targetLayer uint8
	// droppedTimestamp is that of the newest frame, if isDropping.
	isDropping       bool
	droppedTimestamp uint32
}

// run describes the source indexes from firstIndex up to endIndex.
type run struct {
	firstIndex, endIndex uint64
	runMapping
}

type runMapping struct {
	indexOffset uint64
	shift       codec.FrameNumbers
	maxLayer    uint8
}

// EnableLayers makes s obey SetTemporalLayer.
func (s *Sender) EnableLayers() {
	if s.filter == nil {
		s.startFilter()
	}
}

// startFilter creates a filter whose only run has what the current segment has sent.
func (s *Sender) startFilter() {
	s.filter = &layerFilter{maxLayer: codec.MaxTemporalLayer, targetLayer: codec.MaxTemporalLayer}
	if s.hasSegment {
		s.extendRuns(s.minSourceIndex, s.nextIndex-s.indexOffset)
	}
}

// SetTemporalLayer sets the highest temporal layer to send. It requires EnableLayers.
func (s *Sender) SetTemporalLayer(layer uint8) { s.filter.targetLayer = layer }

// SwitchSource is Restart for another layer of the same track. Layers may have different RTP clocks, which their
// sender reports relate.
func (s *Sender) SwitchSource(minSourceIndex uint64, previous, next ClockReference) {
	s.Restart(minSourceIndex)
	if previous.localTime.IsZero() || next.localTime.IsZero() {
		return
	}
	interval := time.Duration(int64(next.ntpTime-previous.ntpTime)>>compactNTPShift) * time.Second >> compactNTPShift
	difference := int64(int32(previous.timestamp + uint32(countClockTicks(s.stream, interval)) - next.timestamp))
	if max(difference, -difference) > countClockTicks(s.stream, maxSharedClockSkew) {
		s.timestampOffset += uint32(difference)
	}
}

func (f *layerFilter) startSegment() {
	f.runs, f.maxLayer, f.isDropping = f.runs[:0], f.targetLayer, false
}

// filterPacket gives a source packet its output index and shift, or returns false if it has none.
//
// The layer of a lost packet is unknown, so it gets an index. If it turns out to be padding or to belong to a
// dropped frame, it is sent without its payload, which ends the receiver's NACKs.
func (s *Sender) filterPacket(packet *Packet) (hasIndex bool) {
	sourceIndex := packet.Index
	if packet.RandomAccess {
		packet.TemporalLayer = 0
	}
	if sourceIndex >= s.nextIndex-s.indexOffset {
		s.assignIndexes(packet)
	}
	for _, r := range slices.Backward(s.filter.runs) {
		if sourceIndex < r.firstIndex {
			continue
		}
		packet.Index, packet.Shift = sourceIndex+r.indexOffset, r.shift
		if packet.TemporalLayer > r.maxLayer {
			packet.Payload, packet.Marker, packet.Display = nil, false, Display{}
		}
		return sourceIndex < r.endIndex
	}
	return false
}

// assignIndexes decides on a source packet above all earlier ones, and on the gap before it.
func (s *Sender) assignIndexes(source *Packet) {
	f, firstIndex := s.filter, s.nextIndex-s.indexOffset
	if source.Index == firstIndex && source.StartsFrame() {
		f.approachTarget(source.Info)
	}
	isDropped := source.Part == codec.Padding || source.TemporalLayer > f.maxLayer
	switch {
	case !isDropped:
		s.extendRuns(firstIndex, source.Index+1)
	case !f.isDropping || source.Timestamp != f.droppedTimestamp:
		s.extendRuns(firstIndex, source.Index)
		s.nextIndex += source.Index - firstIndex
		if source.HasNumbers {
			s.shift.PictureID--
		}
	}
	if isDropped {
		s.indexOffset = s.nextIndex - (source.Index + 1)
	}
	if source.HasData() {
		f.isDropping, f.droppedTimestamp, s.frameNumbers = isDropped, source.Timestamp, source.AddShift(s.shift)
	}
}

// approachTarget runs at the start of a frame. A frame may refer to earlier ones of its own layer unless it is a layer sync.
func (f *layerFilter) approachTarget(frame codec.Info) {
	if frame.StartsKeyframe() || f.targetLayer < f.maxLayer {
		f.maxLayer = f.targetLayer
	} else if f.targetLayer > f.maxLayer && frame.IsLayerSync && frame.TemporalLayer == f.maxLayer+1 {
		f.maxLayer++
	}
}

// extendRuns gives the source indexes from firstIndex up to endIndex the current offsets.
func (s *Sender) extendRuns(firstIndex, endIndex uint64) {
	f := s.filter
	mapping := runMapping{s.indexOffset, s.shift, f.maxLayer}
	switch count := len(f.runs); {
	case firstIndex == endIndex:
	case count > 0 && f.runs[count-1].endIndex == firstIndex && f.runs[count-1].runMapping == mapping:
		f.runs[count-1].endIndex = endIndex
	default:
		f.runs = append(slices.Delete(f.runs, 0, max(count+1-maxRunCount, 0)), run{firstIndex, endIndex, mapping})
	}
}

// findSourceIndex returns the source index of the current segment's packet that precedes nextIndex by distance.
func (s *Sender) findSourceIndex(distance uint64) (sourceIndex uint64, found bool) {
	if s.filter == nil {
		nextSourceIndex := s.nextIndex - s.indexOffset
		return nextSourceIndex - distance, distance <= nextSourceIndex-s.minSourceIndex
	}
	for _, r := range slices.Backward(s.filter.runs) {
		if sourceIndex = s.nextIndex - distance - r.indexOffset; sourceIndex-r.firstIndex < r.endIndex-r.firstIndex {
			return sourceIndex, true
		}
	}
	return 0, false
}
