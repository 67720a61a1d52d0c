package forward

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/table"
)

var testOrientation, testColorSpace = []byte{3}, []byte{1, 13, 1, 0x10}

func (r *browserRoom) buildTurnedFrame(sequenceNumber uint16) rtp.Packet {
	packet := r.buildFrame(sequenceNumber, false)
	require.NoError(r.t, packet.SetExtension(r.uplink.Extensions.Orientation, testOrientation))
	require.NoError(r.t, packet.SetExtension(r.uplink.Extensions.ColorSpace, testColorSpace))
	return packet
}

func TestOrientationAndColorSpaceAreForwardedUnderTheSubscribersIDs(t *testing.T) {
	for _, extensions := range []table.Extensions{{Orientation: 2, ColorSpace: 5}, {TransportSequence: 1, Orientation: 2, ColorSpace: 5}} {
		room := newBrowserRoomWithExtensions(t, createBrowserUplink(), extensions)
		room.sendOriginal(room.buildTurnedFrame(1002))
		room.sendRTX(room.buildTurnedFrame(1001))
		room.runFor(400 * time.Millisecond)
		require.Len(t, room.received, 3)
		require.Nil(t, room.received[0].GetExtension(2))
		for _, packet := range room.received[1:] {
			require.Equal(t, [][]byte{testOrientation, testColorSpace}, [][]byte{packet.GetExtension(2), packet.GetExtension(5)})
		}

		// receiveMedia compares the retransmission with its original.
		retransmissionCount := room.engine.Stats().Retransmissions
		room.router.peers[peerKey{transportID: 1}].downlinks[200].retransmitPacket(room.received[1].SequenceNumber, false)
		room.runFor(10 * time.Millisecond)
		require.Greater(t, room.engine.Stats().Retransmissions, retransmissionCount)
	}
}

// Firefox does not negotiate the extension.
func TestKnownIssueSubscriberWithoutTheExtensionGetsNoRotation(t *testing.T) {
	room := newBrowserRoom(t, createBrowserUplink())
	room.sendOriginal(room.buildTurnedFrame(1001))
	room.runFor(10 * time.Millisecond)
	require.Len(t, room.received, 2)
	require.False(t, room.received[1].Extension)
}
