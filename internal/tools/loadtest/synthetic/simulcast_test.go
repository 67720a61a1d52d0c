package synthetic

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/tools/loadtest/history"
)

func TestLayersAreValidVP8AndSurviveARewrittenPictureID(t *testing.T) {
	video := newCapture(Config{IsVideo: true, Kbps: 1500, FramesPerSecond: 30, LayerCount: 3})
	for _, layerCount := range []int{3, 1, 2} {
		video.LimitLayers(layerCount)
		video.sendFrame(t.Context(), time.Second)
	}

	var keyframeHeights []int
	for index, packet := range video.packets {
		var descriptor codecs.VP8Packet
		frame, err := descriptor.Unmarshal(packet.Payload)
		require.NoError(t, err)
		packet.Payload[layerDescriptorBytes-1]++
		content, err := ParsePayload(trackID, packet.Payload)
		require.NoError(t, err)
		require.Equal(t, video.contents[index], content)
		require.EqualValues(t, content.Number, descriptor.PictureID)
		if descriptor.S == 1 && frame[0]&1 == 0 {
			keyframeHeights = append(keyframeHeights, int(binary.LittleEndian.Uint16(frame[8:])))
		}
	}
	assert.Equal(t, []int{180, 360, 720, 360}, keyframeHeights)
}

func TestAssemblerReportsEachFrameOnceAndRejectsARepeatedPacket(t *testing.T) {
	var assembler FrameAssembler
	var frames []history.Packet
	for _, packet := range []history.Packet{
		{Number: 1, Height: 180, Count: 1},
		{Number: 1, Height: 360, Count: 2, Index: 1, Keyframe: true},
		{Number: 1, Height: 360, Count: 2, Keyframe: true},
		{Number: 2, Height: 360, Count: 1},
		{Number: 3, Height: 360, Count: 2},
		{Number: 4, Height: 360, Count: 1},
	} {
		frame, isComplete, err := assembler.AddPacket(packet)
		require.NoError(t, err)
		if isComplete {
			frames = append(frames, frame)
		}
	}
	assert.Equal(t, []history.Packet{
		{Number: 1, Height: 180, Count: 1}, {Number: 2, Height: 360, Count: 1, Keyframe: true}, {Number: 4, Height: 360, Count: 1},
	}, frames)
	_, _, err := assembler.AddPacket(history.Packet{Number: 3, Height: 360, Count: 2})
	assert.ErrorContains(t, err, "delivered twice")
}

func TestAssemblerCountsARepairedKeyframeOnceAllLaterFramesAreComplete(t *testing.T) {
	for name, test := range map[string]struct {
		missing           history.Packet
		expectedKeyframes []uint64
	}{
		"all packets arrive":         {expectedKeyframes: []uint64{3}},
		"the keyframe is incomplete": {missing: history.Packet{Number: 1, Height: 360, Count: 2, Index: 1, Keyframe: true}},
		"a later frame is absent":    {missing: history.Packet{Number: 2, Height: 360, Count: 1}},
		"a later frame is partial":   {missing: history.Packet{Number: 3, Height: 360, Count: 2, Index: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var assembler FrameAssembler
			var keyframes []uint64
			for _, packet := range []history.Packet{
				{Number: 1, Height: 180, Count: 1},
				{Number: 1, Height: 360, Count: 2, Keyframe: true},
				{Number: 2, Height: 360, Count: 1},
				{Number: 3, Height: 360, Count: 2},
				{Number: 1, Height: 360, Count: 2, Index: 1, Keyframe: true},
				{Number: 4, Height: 360, Count: 1},
				{Number: 3, Height: 360, Count: 2, Index: 1},
				{Number: 5, Height: 360, Count: 1},
				{Number: 6, Height: 360, Count: 1},
			} {
				if packet == test.missing {
					continue
				}
				frame, _, err := assembler.AddPacket(packet)
				require.NoError(t, err)
				if frame.Keyframe {
					keyframes = append(keyframes, frame.Number)
				}
			}
			assert.Equal(t, test.expectedKeyframes, keyframes)
		})
	}
}

func TestAssemblerDoesNotCountAnUnreportedDeltaFrameAsAKeyframe(t *testing.T) {
	var assembler FrameAssembler
	for _, packet := range []history.Packet{{Number: 1, Height: 180, Count: 1}, {Number: 1, Height: 360, Count: 1}, {Number: 2, Height: 360, Count: 1}} {
		frame, _, err := assembler.AddPacket(packet)
		require.NoError(t, err)
		assert.False(t, frame.Keyframe, "frame %d", packet.Number)
	}
}
