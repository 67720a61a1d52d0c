package splice_test

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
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
		"sources with one clock keep their timestamps despite different delays": {
			{0, 1, 100, 0, 100, 0}, {90, 2, 0, 960, 101, 960}, {91, 1, 101, 1920, 102, 1920}, {190, 2, 1, 2880, 103, 2880},
		},
		"a return does not fall behind the timestamps of a slower source": {
			{0, 1, 100, 0, 100, 0}, {400, 2, 0, 7e8, 101, 19200}, {1400, 2, 1, 7e8 + 48000, 102, 67200},
			{1410, 1, 101, 49920, 103, 67680}, {1430, 1, 102, 50880, 104, 68640}, {1930, 3, 0, 5, 105, 92640},
		},
		"a return after the source's clock stopped advances by the elapsed time": {
			{0, 1, 100, 0, 100, 0}, {500, 2, 0, 7e8, 101, 24000}, {10_500, 2, 1, 7e8 + 480_000, 102, 504_000},
			{10_520, 1, 101, 960, 103, 504_960},
		},
		"a return's lost first packet and an older repair keep their numbers and timestamps": {
			{0, 1, 100, 0, 100, 0}, {40, 1, 102, 1920, 102, 1920}, {540, 2, 0, 7e8, 103, 25920},
			{1040, 1, 104, 96_960, 105, 49920}, {1050, 1, 103, 96_000, 104, 48960}, {1060, 1, 101, 960, 101, 960},
		},
		"a return after a day does not turn the timestamp back": {
			{0, 1, 0, 0, 0, 0}, {20, 2, 0, 960, 1, 960}, {86_400_000, 1, 1, 4_147_200_000, 2, 960 + 1<<30},
		},
		"a pause of a day does not turn the timestamp back": {
			{0, 1, 0, 0, 0, 0}, {86_400_000, 2, 5000, 0, 1, 1 << 30},
		},
	} {
		splicer := splice.New(codec.Opus)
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
	splicer := splice.New(codec.VP8)
	for index := range int64(100 * packetsPerSource) {
		header := rtp.Header{SequenceNumber: uint16(index % packetsPerSource), Timestamp: uint32(index % packetsPerSource * 45_000)}
		splicer.RewriteHeader(time.UnixMilli(index*500), uint64(index/packetsPerSource), &header)
		require.Equal(t, rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(index * 45_000)}, header)
	}
}

func TestASourceThatKeepsReturningIsNotEvicted(t *testing.T) {
	splicer := splice.New(codec.Opus)
	for index := range int64(40) {
		header, transportID := rtp.Header{SequenceNumber: uint16(index / 2), Timestamp: uint32(index * 960)}, uint64(0)
		if index%2 == 1 {
			header.SequenceNumber, transportID = 0, uint64(index)
		}
		splicer.RewriteHeader(time.UnixMilli(index*20), transportID, &header)
		require.Equal(t, rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(index * 960)}, header)
	}
}

func TestReturningSourceDoesNotShowWhatItSentWhileReplacedAsLoss(t *testing.T) {
	splicer, start := splice.New(codec.Opus), time.Unix(1_800_000_000, 0)
	rewrite := func(seconds int, transportID uint64, sequenceNumber uint16) (uint16, bool) {
		header := rtp.Header{SequenceNumber: sequenceNumber, Timestamp: uint32(seconds) * 48_000}
		isNumbered := splicer.RewriteHeader(start.Add(time.Duration(seconds)*time.Second), transportID, &header)
		return header.SequenceNumber, isNumbered
	}
	rewrite(0, 1, 0)
	rewrite(5, 2, 0)
	sequenceNumber, _ := rewrite(10, 1, 150)
	require.Equal(t, uint16(2), sequenceNumber)
	_, isNumbered := rewrite(10, 1, 149)
	require.False(t, isNumbered, "a retransmission from the gap would take the number of another packet")
}
