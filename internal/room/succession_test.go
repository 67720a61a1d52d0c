package room

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func joinRecorder(builder *BatchBuilder, identity string) protocol.ErrorCode {
	return joinWithClaims(builder, HashSecret(identity), newHiddenClaims(identity, protocol.ParticipantRecorder))
}

// newSuccession returns a room whose recorder "first" has asked for a successor.
func newSuccession(t *testing.T) *BatchBuilder {
	builder, claims := newFinalizedRoom(), newClaims("alice")
	claims.Record = true
	joinWithClaims(builder, alice, claims)
	require.Empty(t, joinRecorder(builder, "first"))
	require.Equal(t, protocol.CodeRecorderPresent, joinRecorder(builder, "early"))
	require.Zero(t, builder.State.getPendingRecording())
	require.Equal(t, protocol.CodePermissionDenied, sendRequest(builder, alice, protocol.ActionRequestSuccessor, "").Error.Code)
	takeWebhooks(builder)
	require.Nil(t, sendRequest(builder, HashSecret("first"), protocol.ActionRequestSuccessor, "").Error)
	return builder
}

func TestRecorderThatAsksForASuccessorOverlapsWithExactlyOne(t *testing.T) {
	builder := newSuccession(t)
	require.NotZero(t, builder.State.getPendingRecording())
	require.False(t, builder.State.getPendingRecording().IsRecorderReconnecting)
	eventCount := len(builder.Batch.Events())
	require.Empty(t, joinRecorder(builder, "second"))
	require.Zero(t, builder.State.getPendingRecording())
	successions := convertAll(builder.State.listRecorders(), func(recorder protocol.Participant) protocol.Succession { return recorder.Succession })
	require.Equal(t, []protocol.Succession{protocol.SuccessionStarted, protocol.SuccessionSuccessor}, successions)
	restored, err := decodeSnapshot(builder.State.EncodeSnapshot())
	require.NoError(t, err)
	require.Equal(t, builder.State.Roster, restored.Roster)

	sendRequest(builder, HashSecret("second"), protocol.ActionRequestSuccessor, "")
	require.Equal(t, protocol.CodeRecorderPresent, joinRecorder(builder, "third"))
	sendRequest(builder, HashSecret("first"), protocol.ActionLeave, "")
	require.NotZero(t, builder.State.getPendingRecording())
	for _, event := range builder.Batch.Events()[eventCount:] {
		require.True(t, event.IsHidden, "the mark stays, and nobody else learns of %+v", event)
	}
	require.Equal(t, []string{"recording.started second", "recording.stopped first session_left"}, takeWebhooks(builder))
}

func TestStoppedRecordingEndsBothRecorders(t *testing.T) {
	builder := newSuccession(t)
	joinRecorder(builder, "second")
	require.EqualValues(t, 2, builder.Moderate(Moderation{IdempotencyKey: "stop", Action: ModerationStopRecording}).SessionCount)
	require.False(t, builder.State.Room.IsRecording)
}

func TestSuccessorThatHasVanishedIsReplaced(t *testing.T) {
	builder := newSuccession(t)
	joinRecorder(builder, "second")
	builder.SetPresence(HashSecret("second"), protocol.PresenceReconnecting)
	require.True(t, builder.State.getPendingRecording().IsRecorderReconnecting)
	require.Empty(t, joinRecorder(builder, "third"))
	require.Equal(t, []string{"first", "third"}, convertAll(builder.State.listRecorders(), func(recorder protocol.Participant) string { return recorder.Identity }))
}
