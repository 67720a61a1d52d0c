package client

import (
	"testing"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

func TestNumbersThatANodeSkipsDoNotReachTheApplication(t *testing.T) {
	const keyframe, interframe, dropped = 0, 1, -1
	type step struct {
		input          uint16
		kind           byte
		expectedOutput int
	}
	for name, test := range map[string]struct {
		codec       codec.Codec
		transportID uint64
		steps       []step
	}{
		"audio":                     {codec.Opus, 1, []step{{0, 0, 0}, {16384, 0, 1}, {1, 0, dropped}, {16386, 0, 3}, {16385, 0, 2}}},
		"video at a keyframe":       {codec.VP8, 1, []step{{0, keyframe, 0}, {16384, keyframe, 1}, {16385, interframe, 2}}},
		"video with a late start":   {codec.VP8, 1, []step{{0, keyframe, 0}, {16385, interframe, 2}, {16384, keyframe, 1}}},
		"a gap that is repaired":    {codec.VP8, 1, []step{{0, keyframe, 0}, {1000, interframe, 1000}, {1, interframe, 1}}},
		"a gap of identified audio": {codec.Opus, mergedTransportID, []step{{0, 0, 0}, {1400, 0, 1400}}},
	} {
		var tracks remoteTracks
		tracks.addStreams([]table.Stream{{TrackID: "track", Codec: test.codec}})
		for _, step := range test.steps {
			packet := &rtp.Packet{Header: rtp.Header{SequenceNumber: step.input, Timestamp: uint32(step.input), Marker: true}, Payload: []byte{0x10, step.kind, 0, 0}}
			outputNumber := dropped
			if output, _ := tracks.splicePacket(nil, test.transportID, Packet{TrackID: "track", RTP: packet}); len(output) > 0 {
				outputNumber = int(output[0].RTP.SequenceNumber)
			}
			require.Equal(t, step.expectedOutput, outputNumber, "%s, input %d", name, step.input)
		}
	}
}

func TestNumbersThatAReplacedNodeSkipsDoNotReachTheApplication(t *testing.T) {
	var tracks remoteTracks
	tracks.addStreams([]table.Stream{{TrackID: "track", Codec: codec.VP8}})
	var outputNumbers []uint16
	for _, step := range []struct {
		transportID    uint64
		sequenceNumber uint16
		frameIndex     uint32
	}{{1, 0, 0}, {2, 0, 2}, {1, 8195, 1}, {2, 1, 3}} {
		header := rtp.Header{SequenceNumber: step.sequenceNumber, Timestamp: 3000 * step.frameIndex, Marker: true}
		output, _ := tracks.splicePacket(nil, step.transportID, Packet{TrackID: "track", RTP: &rtp.Packet{Header: header, Payload: []byte{0x10, 0, 0, 0}}})
		for _, packet := range output {
			outputNumbers = append(outputNumbers, packet.RTP.SequenceNumber)
		}
	}
	require.Equal(t, []uint16{0, 1, 2, 3}, outputNumbers)
}
