package clients_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestKnownIssueGStreamerFailsOnAReusedSection(t *testing.T) {
	requireStacks(t)
	c := startCluster(t)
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
