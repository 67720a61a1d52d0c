package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

func TestMoveContinuesTheTimestampsOfARestartedEncoder(t *testing.T) {
	splicer := splice.New(codec.Opus)
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{SequenceNumber: 0, Timestamp: 1e8})
	splicer.RewriteHeader(time.UnixMilli(20), 1, &rtp.Header{SequenceNumber: 1, Timestamp: 0})
	header := rtp.Header{Timestamp: 960}
	splicer.RewriteHeader(time.UnixMilli(40), 2, &header)
	require.Equal(t, uint32(960), header.Timestamp)
}

func TestLostStartOfTheNextNodesVideoLeavesAGap(t *testing.T) {
	const keyframe, interframe = 0, 1
	for kind, expectedSequenceNumber := range map[byte]uint16{keyframe: 1, interframe: 2} {
		splicer := splice.New(codec.VP8)
		splicer.RewritePacket(time.Unix(0, 0), 1, &rtp.Packet{Payload: []byte{0x10, keyframe, 0, 0}})
		for index := range uint16(2) {
			packet := rtp.Packet{Header: rtp.Header{SequenceNumber: 50 + index, Timestamp: 180_000}, Payload: []byte{0x10, kind, 0, 0}}
			require.True(t, splicer.RewritePacket(time.Unix(2, 0), 2, &packet))
			require.Equal(t, expectedSequenceNumber+index, packet.SequenceNumber)
		}
	}
}

func TestPacketFromBeforeALostStartReusesNoSequenceNumber(t *testing.T) {
	splicer := splice.New(codec.Opus)
	require.True(t, splicer.RewriteHeader(time.Unix(0, 0), 1, &rtp.Header{}))
	require.True(t, splicer.RewriteHeader(time.Unix(2, 0), 2, &rtp.Header{SequenceNumber: 50, Timestamp: 96_000}))
	require.False(t, splicer.RewriteHeader(time.Unix(2, 0), 2, &rtp.Header{SequenceNumber: 49, Timestamp: 95_040}))
}

// Every other node has a path that is 300 ms longer. Each outage omits 400 ms of the publisher's audio.
func TestCrashesBetweenANearAndADistantNodeAccumulateNoDrift(t *testing.T) {
	splicer := splice.New(codec.Opus)
	for nodeIndex := range int64(8) {
		for packetIndex := range int64(2) {
			sentMilliseconds := 1400*nodeIndex + 1000*packetIndex
			header := rtp.Header{SequenceNumber: uint16(packetIndex), Timestamp: uint32(48 * sentMilliseconds)}
			require.True(t, splicer.RewriteHeader(time.UnixMilli(sentMilliseconds+300*(nodeIndex%2)), uint64(nodeIndex), &header))
			require.InDelta(t, sentMilliseconds, header.Timestamp/48, 301, "node %d", nodeIndex)
		}
	}
}

// The publisher repeats a clip of 4 s with the clip's own timestamps.
func TestReturnWithARepeatedTimestampIsNoBacklog(t *testing.T) {
	splicer := splice.New(codec.Opus)
	splicer.RewriteHeader(time.UnixMilli(0), 1, &rtp.Header{Timestamp: 48 * 1000})
	splicer.RewriteHeader(time.UnixMilli(100), 2, &rtp.Header{Timestamp: 48 * 1100})
	splicer.RewriteHeader(time.UnixMilli(3000), 2, &rtp.Header{SequenceNumber: 1})
	require.False(t, splicer.IsLate(time.UnixMilli(4020), 1, &rtp.Header{SequenceNumber: 1, Timestamp: 48 * 1020}))
}
