package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

func TestPictureIDContinuesAcrossSourcesThatNumberDifferently(t *testing.T) {
	splicer, sequenceNumbers := splice.New(codec.VP8), map[uint64]uint16{}
	for frame, transportID := range []uint64{0, 0, 1, 1, 0, 0} {
		number := byte(frame) + 100*byte(transportID)
		packet := rtp.Packet{
			Header:  rtp.Header{SequenceNumber: sequenceNumbers[transportID], Timestamp: uint32(frame) * 90_000},
			Payload: []byte{0x90, 0xc0, 0x80, number, number, 0},
		}
		sequenceNumbers[transportID]++
		require.True(t, splicer.RewritePacket(time.Unix(int64(frame), 0), transportID, &packet))
		require.Equal(t, []byte{0x90, 0xc0, 0x80, byte(frame), byte(frame), 0}, packet.Payload)
	}
}

func TestPictureIDSkipsOnlyAsManyFramesAsTheTimestampsAllow(t *testing.T) {
	for timestamp, expectedID := range map[uint32]byte{3000: 1, 22 * 3000: 22} {
		splicer := splice.New(codec.VP8)
		splicer.RewritePacket(time.Unix(0, 0), 1, &rtp.Packet{Payload: []byte{0x90, 0x80, 0x80, 0, 0}})
		packet := rtp.Packet{Header: rtp.Header{Timestamp: timestamp}, Payload: []byte{0x90, 0x80, 0x80, 22, 0}}
		splicer.RewritePacket(time.UnixMilli(int64(timestamp/90)), 2, &packet)
		require.Equal(t, expectedID, packet.Payload[3])
	}
}

func TestTL0IndexContinuesIfOnlyThePictureIDsAgree(t *testing.T) {
	for name, test := range map[string]struct{ pictureID, temporalLayer, tl0Index, expectedIndex byte }{
		"the next frame of the base layer":  {1, 0, 2, 1},
		"the next frame of an upper layer":  {1, 1, 0, 0},
		"a frame that follows skipped ones": {5, 0, 2, 2},
	} {
		splicer := splice.New(codec.VP8)
		splicer.RewritePacket(time.UnixMilli(0), 1, &rtp.Packet{Payload: []byte{0x90, 0xe0, 0x80, 0, 0, 0, 0}})
		packet := rtp.Packet{Header: rtp.Header{Timestamp: 3600}, Payload: []byte{0x90, 0xe0, 0x80, test.pictureID, test.tl0Index, test.temporalLayer << 6, 0}}
		splicer.RewritePacket(time.UnixMilli(40), 2, &packet)
		require.Equal(t, []byte{test.pictureID, test.expectedIndex}, packet.Payload[3:5], name)
	}
}
