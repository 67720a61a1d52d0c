package room

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestWebhooksDescribeEveryConsequenceOfAnEvent(t *testing.T) {
	builder, reloaded := State{}.BeginBatch(7, startTime), HashSecret("reload")
	builder.Join(alice, newClaims("alice"), protocol.Join{Tracks: newTracks("a", 1)})
	builder.Join(reloaded, newClaims("alice"), protocol.Join{Tracks: newTracks("a", 1)})
	builder.Join(bob, newClaims("bob"), protocol.Join{})
	sendRequest(builder, bob, "subscribe", "a0")
	builder.SetPresence(bob, protocol.PresenceReconnecting)
	moderateIdentity(builder, "alice", ModerationMute, protocol.KindScreen)
	builder.AppendWebhooks()
	sendRequest(builder, reloaded, "mute", "a0")
	require.Nil(t, sendUnmute(builder, reloaded, "a0", 6))
	moderateIdentity(builder, "alice", ModerationSetGrants)
	moderateIdentity(builder, "", ModerationClose)
	builder.AppendWebhooks()

	var lines []string
	for index, webhook := range builder.Batch.Webhooks() {
		require.EqualValues(t, index+1, webhook.Number)
		lines = append(lines, strings.Join(strings.Fields(fmt.Sprintln(webhook.Sequence, webhook.Type, webhook.Identity, webhook.Reason)), " "))
	}
	require.Equal(t, []string{
		"1 room.started", "1 participant.joined alice", "1 track.published alice",
		"2 track.unpublished alice", "2 participant.left alice session_replaced", "2 participant.joined alice", "2 track.published alice",
		"3 participant.joined bob", "6 track.muted alice", "8 track.unmuted alice", "9 track.unpublished alice",
		"10 participant.left alice room_closed", "11 participant.left bob room_closed", "11 room.finished room_closed",
	}, lines)
}
