package clients_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/rtc/codec"
	"github.com/wovenleaf/rsfu/internal/rtc/rtpstream"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestKnownIssueGStreamerFailsOnAReusedSection(t *testing.T) {
	requireStacks(t)
	c := startSingleNode(t)
	gstreamer := startStackPeer(t, "gstreamer")
	gstreamer.joinRoom(c, "gstreamer", gstreamer.readDescription())
	first := c.joinParticipant("first")
	for gstreamer.offeredTrackCount < 2 {
		gstreamer.negotiate()
	}
	require.NoError(t, first.Leave(newContext(t)))
	for gstreamer.offeredTrackCount > 0 {
		gstreamer.negotiate()
	}

	c.joinParticipant("second")
	offer := gstreamer.socket.readUntil(func(message protocol.ServerMessage) bool { return message.Negotiation != nil }).Negotiation.Offer
	require.NoError(t, gstreamer.input.Encode(stackMessage{Type: "offer", SDP: offer.SDP}))
	message := gstreamer.readMessage()
	for message.Type == "decoded" {
		message = gstreamer.readMessage()
	}
	require.Contains(t, message.Text, "transceiver direction changes are not implemented")
}

// aiortc keeps one jitter buffer for a section, which takes the next track's first sequence numbers for late ones.
func TestKnownIssueAiortcDropsTheStartOfATrackAfterAShortOne(t *testing.T) {
	requireStacks(t)
	const script = `
import sys
from aiortc.jitterbuffer import JitterBuffer
from aiortc.rtp import RtpPacket
buffer, frame_count = JitterBuffer(capacity=128, is_video=True), 0
for timestamp, number in enumerate(sys.argv[1:]):
    packet = RtpPacket(sequence_number=int(number), timestamp=timestamp)
    packet._data = b""
    frame_count += buffer.add(packet)[1] is not None
print(len(sys.argv) - 1 - frame_count, end="")`
	countUndeliveredFrames := func(packetCounts ...uint64) string {
		arguments, registry := []string{"-c", script}, new(rtpstream.SenderRegistry)
		for trackIndex, packetCount := range packetCounts {
			sender := registry.OpenSender(table.Stream{SSRC: uint32(trackIndex + 1), Codec: codec.VP8})
			for index := range packetCount {
				packet, _ := sender.Rewrite(time.Now(), rtpstream.Packet{Index: index, RandomAccess: true})
				arguments = append(arguments, fmt.Sprint(packet.Index))
			}
		}
		output, err := exec.CommandContext(newContext(t), systemPython, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	require.Equal(t, "66", countUndeliveredFrames(65, 100))
	require.Equal(t, "2", countUndeliveredFrames(200, 100), "only each track's last frame is missing after a long track")
}
