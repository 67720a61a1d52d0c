package signaling

import (
	"slices"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestBroadcastReachesClientsWithAndWithoutCompression(t *testing.T) {
	compressed := newFixture(t, protocol.Subprotocol, websocket.CompressionNoContextTakeover, DefaultLimits)
	plain := new(*compressed)
	plain.dialServer(protocol.Subprotocol, websocket.CompressionDisabled)
	ids := []replica.ConnectionID{compressed.sendResume(), plain.sendResume()}

	events := slices.Repeat([]protocol.Event{{Type: protocol.EventLeft, Identity: "alice"}}, 400)
	batches := [][]protocol.Event{events, events[:1], {{Type: protocol.EventLeft, Identity: "bob"}}}
	var sends []replica.Send
	for _, batch := range batches {
		for _, id := range ids {
			sends = append(sends, replica.Send{Connection: id, Message: protocol.ServerMessage{Events: batch}})
		}
	}
	compressed.server.Send(sends...)
	for _, expected := range batches {
		require.Equal(t, expected, compressed.readMessage().Events)
		require.Equal(t, expected, plain.readMessage().Events)
	}
}

func TestEmptyObjectsAreSent(t *testing.T) {
	f := connectClient(t)
	id := f.sendResume()
	for _, expected := range []protocol.ServerMessage{
		{Heartbeat: &protocol.Heartbeat{}},
		{Events: []protocol.Event{{Type: protocol.EventGrantsChanged, Grants: &protocol.Grants{}}}},
	} {
		f.server.Send(replica.Send{Connection: id, Message: expected})
		require.Equal(t, expected, f.readMessage())
	}
}

func TestLossyMessagesAreDroppedForAClientThatDoesNotRead(t *testing.T) {
	f := newFixture(t, protocol.Subprotocol, websocket.CompressionDisabled, DefaultLimits)
	id := f.sendResume()
	lossy := []*protocol.Message{{From: "alice", MessageContent: protocol.MessageContent{Topic: "cursor", Data: strings.Repeat("x", 2000)}}}
	const sentCount = 10 * maxQueuedMessages
	for range sentCount {
		f.server.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Lossy: lossy}})
	}
	f.server.Send(replica.Send{Connection: id, Message: protocol.ServerMessage{Heartbeat: &protocol.Heartbeat{}}})

	receivedCount := 0
	for f.readMessage().Heartbeat == nil {
		receivedCount++
	}
	require.Positive(t, receivedCount)
	require.Less(t, receivedCount, sentCount)
	require.Zero(t, f.server.Stats().QueueOverflows)
}
