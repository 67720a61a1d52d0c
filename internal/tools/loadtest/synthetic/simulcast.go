package synthetic

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

const (
	// minLayerHeight is that of layer 0. Each further layer doubles it.
	minLayerHeight = 180
	// layerDescriptorBytes is the size of a VP8 payload descriptor with a picture id of 15 bits.
	layerDescriptorBytes = 4
	// assemblyWindow is the number of frames for which a FrameAssembler accepts packets.
	assemblyWindow = 128
)

// layerRates are the relative bitrates of the layers: 150, 500 and 1,500 kbit/s for a camera at 720p.
var layerRates = [...]float64{3, 10, 30}

// GetLayer returns the index of the simulcast layer of content, or 0 if its track has one layer.
func GetLayer(content history.Packet) int {
	return max(bits.Len(uint(content.Height/minLayerHeight))-1, 0)
}

// appendLayerHeader converts the header of a single layer: it adds a picture id, and sets the size of a keyframe.
func appendLayerHeader(buffer, header []byte, content history.Packet) []byte {
	const extensionBit, pictureIDBit, longPictureIDBit, sizeBytes = 0x80, 0x80, 0x8000, 4
	buffer = binary.BigEndian.AppendUint16(append(buffer, header[0]|extensionBit, pictureIDBit), uint16(content.Number)|longPictureIDBit)
	buffer = append(buffer, header[1:]...)
	if content.Keyframe && content.Index == 0 {
		buffer = binary.LittleEndian.AppendUint16(buffer[:len(buffer)-sizeBytes], uint16(content.Height*16/9))
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(content.Height))
	}
	return buffer
}

// ConvertToSentFrame returns the record of the frame that the first packet of layer 0 starts. Its size is
// that of layer 0, which is all that a link must carry.
func ConvertToSentFrame(first history.Packet) history.Packet {
	return history.Packet{Number: first.Number, Sent: first.Sent, Keyframe: first.Keyframe, Count: 1, PayloadBytes: first.PayloadBytes * first.Count}
}

// FrameAssembler turns the received packets of one simulcast track into frames. The zero value is ready for use.
type FrameAssembler struct {
	// frames is indexed by the frame's number modulo assemblyWindow.
	frames [assemblyWindow]partialFrame
	// hiddenKeyframeNumbers has each layer's newest complete keyframe of which another layer was reported, or 0.
	hiddenKeyframeNumbers [len(layerRates)]uint64
}

type partialFrame struct {
	number     uint64
	isReported bool
	layers     [len(layerRates)]partialLayer
}

type partialLayer struct {
	arrived      []bool
	arrivedCount int
}

// AddPacket returns the frame that packet completes, if it is the first complete layer of that frame. The first
// frame that is decodable from an unreported keyframe counts as a keyframe. A packet that has arrived before is an error.
func (a *FrameAssembler) AddPacket(packet history.Packet) (frame history.Packet, isComplete bool, err error) {
	partial, layerIndex := &a.frames[packet.Number%assemblyWindow], GetLayer(packet)
	if packet.Number < partial.number {
		return frame, false, nil
	}
	if packet.Number > partial.number {
		*partial = partialFrame{number: packet.Number}
	}
	layer := &partial.layers[layerIndex]
	if layer.arrived == nil {
		layer.arrived = make([]bool, packet.Count)
	}
	if layer.arrived[packet.Index] {
		return frame, false, fmt.Errorf("packet %d of frame %d at height %d was delivered twice", packet.Index, packet.Number, packet.Height)
	}
	layer.arrived[packet.Index] = true
	if layer.arrivedCount++; layer.arrivedCount < packet.Count {
		return frame, false, nil
	}
	if partial.isReported {
		if packet.Keyframe {
			a.hiddenKeyframeNumbers[layerIndex] = max(a.hiddenKeyframeNumbers[layerIndex], packet.Number)
		}
		return frame, false, nil
	}
	isKeyframe := a.takeHiddenKeyframe(layerIndex, packet.Number) || packet.Keyframe
	partial.isReported = true
	return history.Packet{Number: packet.Number, Sent: packet.Sent, Keyframe: isKeyframe, Count: 1, Height: packet.Height}, true, nil
}

// takeHiddenKeyframe clears the layer's hidden keyframe and returns true if all frames from it up to number are complete.
func (a *FrameAssembler) takeHiddenKeyframe(layerIndex int, number uint64) bool {
	keyframeNumber := a.hiddenKeyframeNumbers[layerIndex]
	if keyframeNumber == 0 || keyframeNumber >= number {
		return false
	}
	for current := keyframeNumber; current < number; current++ {
		partial := &a.frames[current%assemblyWindow]
		if layer := &partial.layers[layerIndex]; partial.number != current || layer.arrived == nil || layer.arrivedCount < len(layer.arrived) {
			return false
		}
	}
	a.hiddenKeyframeNumbers[layerIndex] = 0
	return true
}
