package negotiation

import (
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

// GetLabel returns the label of one of Receiving, which is zero unless the stream's SSRC is.
func (n *Negotiator) GetLabel(stream table.Stream) table.Label { return n.labels[stream.GetName()] }

func (n *Negotiator) allocateSource(track Track) source {
	allocated := source{trackID: track.ID, ssrc: n.allocateSSRC(), syncGroup: track.SyncGroup, isStereo: track.IsStereo}
	for layer := 1; layer < int(track.LayerCount); layer++ {
		allocated.upperSSRCs[layer-1] = n.allocateSSRC()
	}
	return allocated
}

func (s *source) isActive() bool { return s.ssrc != 0 || s.rids != "" }

// listSSRCs yields the declared SSRCs, from the smallest layer, and then those of RTX.
func (s *source) listSSRCs(yield func(uint32) bool) {
	if s.ssrc == 0 || !yield(s.ssrc) {
		return
	}
	for _, ssrc := range s.upperSSRCs.GetSSRCs() {
		if !yield(ssrc) {
			return
		}
	}
	for _, ssrc := range s.rtxSSRCs {
		if ssrc != 0 && !yield(ssrc) {
			return
		}
	}
}

// countLayers returns a table.Stream.LayerCount.
func (s *source) countLayers() uint8 {
	if s.upperSSRCs[0] != 0 {
		return uint8(1 + len(s.upperSSRCs.GetSSRCs()))
	}
	return uint8(len(s.rids.SplitRIDs()))
}

// appendStreams appends one stream for each layer of from.
func (s *section) appendStreams(streams []table.Stream, from source, payloadType uint8) []table.Stream {
	stream := table.Stream{
		TrackID: from.trackID, Codec: s.codec, LayerCount: from.countLayers(),
		SSRC: from.ssrc, PayloadType: payloadType, Extensions: s.extensions,
	}
	for ; stream.Layer < max(stream.LayerCount, 1); stream.Layer++ {
		if stream.Layer > 0 {
			stream.SSRC = from.upperSSRCs[stream.Layer-1]
		}
		stream.RTXSSRC, stream.RTXPayloadType = from.rtxSSRCs[stream.Layer], 0
		if stream.RTXSSRC != 0 || from.rids != "" {
			stream.RTXPayloadType = s.rtxPayloadType
		}
		streams = append(streams, stream)
	}
	return streams
}

// addLabels adds the labels of the remote source to labels, which may be nil.
func (s *section) addLabels(labels map[string]table.Label) map[string]table.Label {
	for layer, rid := range s.remote.rids.SplitRIDs() {
		if labels == nil {
			labels = map[string]table.Label{}
		}
		labels[table.Stream{TrackID: s.remote.trackID, Layer: uint8(layer)}.GetName()] = table.Label{MID: s.mid, RID: rid}
	}
	return labels
}
