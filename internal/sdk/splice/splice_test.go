package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/sdk/splice"
)

func TestSplicerJoinsSourcesIntoOneStream(t *testing.T) {
	type packet struct {
		arrivalMilliseconds    int64
		transportID            uint64
		sequenceNumber         uint16
		timestamp              uint32
		expectedSequenceNumber uint16
		expectedTimestamp      uint32
	}
	for name, packets := range map[string][]packet{
		"a move advances the timestamp by the outage": {
			{0, 1, 100, 5000, 100, 5000}, {500, 2, 0, 4e9, 101, 29000}, {520, 2, 1, 4e9 + 960, 102, 29960},
		},
		"loss and reordering stay visible across a wrap": {
			{0, 1, 65535, 0, 65535, 0}, {40, 1, 1, 1920, 1, 1920}, {90, 1, 0, 960, 0, 960}, {540, 2, 0, 7, 2, 25920},
		},
		"a new source's lost first packet keeps its number": {
			{0, 1, 100, 0, 100, 0}, {500, 2, 1, 960, 102, 24000}, {550, 2, 0, 0, 101, 23040},
		},
		"the old source repairs its gap after the move": {
			{0, 1, 100, 0, 100, 0}, {40, 1, 102, 1920, 102, 1920}, {540, 2, 0, 0, 103, 25920}, {550, 1, 101, 960, 101, 960},
		},
		"the old source's late last packet gets an unused number": {
			{0, 1, 100, 0, 100, 0}, {500, 2, 0, 0, 101, 24000}, {540, 2, 2, 1920, 103, 25920},
			{550, 1, 101, 960, 104, 960}, {560, 2, 3, 2880, 105, 26880}, {590, 2, 1, 960, 102, 24960},
		},
		"a pause of a day does not turn the timestamp back": {
			{0, 1, 0, 0, 0, 0}, {86_400_000, 2, 5000, 0, 1, 1 << 30},
		},
	} {
		splicer := splice.New(false)
		for index, p := range packets {
			header := rtp.Header{SSRC: uint32(p.transportID), SequenceNumber: p.sequenceNumber, Timestamp: p.timestamp}
			splicer.RewriteHeader(time.UnixMilli(p.arrivalMilliseconds), p.transportID, &header)
			expected := rtp.Header{SSRC: 1, SequenceNumber: p.expectedSequenceNumber, Timestamp: p.expectedTimestamp}
			require.Equal(t, expected, header, "%s, packet %d", name, index)
		}
	}
}

func TestVideoStaysContinuousThroughManyMoves(t *testing.T) {
	const packetsPerSource = 1000
	splicer := splice.New(true)
	for index := range int64(100 * packetsPerSource) {
		header := rtp.Header{SequenceNumber: uint16(index % packetsPerSource), Timestamp: uint32(index % packetsPerSource * 45_000)}
		splicer.RewriteHeader(time.UnixMilli(index*500), uint64(index/packetsPerSource), &header)
		require.Equal(t, rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(index * 45_000)}, header)
	}
}
