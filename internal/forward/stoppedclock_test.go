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

const audioTicksPerMs, audioPacketTicks = 48, 960

type forwardedHeader struct {
	sequenceNumber uint16
	timestamp      uint32
}

// forwardAfterPause returns the output for the publisher's third packet, which has timestamp and follows the first by
// pause. The second is lost. The room's epoch changes from 1 to epoch just before.
func forwardAfterPause(t *testing.T, pause time.Duration, epoch int64, timestamp uint32) (forwarded forwardedHeader) {
	room := newScreenRoom(t, 1e6, 1)
	room.publishPacket(room.audioSender, rtpstream.Packet{Payload: make([]byte, 80)})
	room.runFor(pause - slowLinkStep)
	room.applyEntries()
	room.next.table.Activation = table.Activation{Epoch: epoch}
	room.runStep()
	room.publishPacket(room.audioSender, rtpstream.Packet{Index: 2, Timestamp: timestamp, Payload: make([]byte, 80)})
	room.runStep()
	for _, datagram := range room.downstream {
		if data := datagram.data; transport.Classify(data) == transport.SRTP && transport.ReadSSRC(data) == room.audioStream.SSRC {
			forwarded = forwardedHeader{binary.BigEndian.Uint16(data[2:]), binary.BigEndian.Uint32(data[4:])}
		}
	}
	return forwarded
}

func TestAudioTimestampsCoverThePauseOfAReturningPublisher(t *testing.T) {
	t.Parallel()
	const pause, runningTicks, stoppedTicks = 5 * time.Second, 5000 * audioTicksPerMs, 2 * audioPacketTicks
	require.Equal(t, forwardedHeader{1, runningTicks}, forwardAfterPause(t, pause, 3, stoppedTicks), "a stopped clock gets an offset")
	require.Equal(t, forwardedHeader{2, runningTicks}, forwardAfterPause(t, pause, 3, runningTicks), "a running clock keeps the loss")
	require.Equal(t, forwardedHeader{2, stoppedTicks}, forwardAfterPause(t, pause, 1, stoppedTicks), "a backlog without a move is unchanged")
}
