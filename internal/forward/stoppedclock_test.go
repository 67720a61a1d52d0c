package forward

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/internal/rtc/transport"
)

func TestAudioTimestampsCoverThePauseOfAReturningPublisher(t *testing.T) {
	t.Parallel()
	const pauseTicks, packetTicks = 5 * 48_000, 960
	type header struct {
		sequenceNumber uint16
		timestamp      uint32
	}
	// The publisher's packet with index 1 is lost in each case.
	for name, test := range map[string]struct {
		epoch     int64
		timestamp uint32
		expected  header
	}{
		"a stopped clock gets an offset":        {3, 2 * packetTicks, header{1, pauseTicks}},
		"a running clock keeps the loss":        {3, pauseTicks + packetTicks, header{2, pauseTicks + packetTicks}},
		"a backlog without a move is unchanged": {1, 2 * packetTicks, header{2, 2 * packetTicks}},
	} {
		room := newScreenRoom(t, 1e6, 1)
		forwardAudio := func(index uint64, timestamp uint32) (forwarded header) {
			room.publishPacket(room.audioSender, rtpstream.Packet{Index: index, Timestamp: timestamp, Payload: make([]byte, 80)})
			room.runStep()
			for _, datagram := range room.downstream {
				if data := datagram.data; transport.Classify(data) == transport.SRTP && transport.ReadSSRC(data) == room.audioStream.SSRC {
					forwarded = header{binary.BigEndian.Uint16(data[2:]), binary.BigEndian.Uint32(data[4:])}
				}
			}
			return forwarded
		}
		forwardAudio(0, 0)
		room.runFor(5*time.Second - 2*slowLinkStep)
		room.applyEntries()
		room.next.table.Activation = table.Activation{Epoch: test.epoch}
		room.runStep()
		require.Equal(t, test.expected, forwardAudio(2, test.timestamp), name)
	}
}
