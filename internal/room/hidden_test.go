package room

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var recorder = HashSecret("recorder")

func newFinalizedRoom() *BatchBuilder {
	builder := State{}.BeginBatch(7, startTime)
	builder.MarkFinalized()
	return builder
}

// joinWithClaims returns the code of the refusal, or "".
func joinWithClaims(builder *BatchBuilder, hash SecretHash, claims auth.Claims) protocol.ErrorCode {
	builder.Join(hash, claims, protocol.Join{AutoSubscribe: true})
	if ended, isRefused := builder.State.FindEndedSession(hash); isRefused {
		return ended.Reason.Code
	}
	return ""
}

func newHiddenClaims(identity string, kind protocol.ParticipantKind) auth.Claims {
	claims := newClaims(identity)
	claims.Kind, claims.Grants.Publish = kind, nil
	return claims
}

// takeWebhooks describes the webhooks since its last call.
func takeWebhooks(builder *BatchBuilder) (lines []string) {
	previousCount := len(builder.Batch.Webhooks())
	builder.AppendWebhooks()
	for _, webhook := range builder.Batch.Webhooks()[previousCount:] {
		fields := fmt.Sprintln(webhook.Type, webhook.Identity, webhook.Kind, webhook.Reason, webhook.Detail, webhook.MutedBy)
		lines = append(lines, strings.Join(strings.Fields(fields), " "))
	}
	return lines
}

func TestHiddenParticipantsDoNotKeepARoomOpen(t *testing.T) {
	builder, noteTaker := newFinalizedRoom(), HashSecret("notes")
	require.Equal(t, protocol.CodeRoomEmpty, joinWithClaims(builder, HashSecret("early"), newHiddenClaims("recorder", protocol.ParticipantRecorder)))
	require.Empty(t, joinWithClaims(builder, alice, newClaims("alice")))
	require.Equal(t, protocol.CodeRoomEmpty, joinWithClaims(builder, HashSecret("self"), newHiddenClaims("alice", protocol.ParticipantHidden)))
	require.Empty(t, joinWithClaims(builder, noteTaker, newHiddenClaims("notes", protocol.ParticipantHidden)))
	require.False(t, builder.State.Room.IsRecording)
	require.Empty(t, joinWithClaims(builder, recorder, newHiddenClaims("recorder", protocol.ParticipantRecorder)))
	require.Empty(t, joinWithClaims(builder, HashSecret("reload"), newClaims("alice")))
	require.Equal(t, protocol.RoomInfo{StartedAtUnixMs: startTime.UnixMilli(), IsRecording: true}, builder.State.Room)

	require.EqualValues(t, 6, sendRequest(builder, HashSecret("reload"), protocol.ActionLeave, "").Sequence)
	requireEnded(t, builder.State, noteTaker, protocol.CodeRoomEmpty, 7)
	requireEnded(t, builder.State, recorder, protocol.CodeRoomEmpty, 8)
	require.Zero(t, builder.State.Room)
	require.Equal(t, []string{
		"room.started", "participant.joined alice", "participant.joined notes hidden", "recording.started recorder",
		"participant.left alice session_replaced", "participant.joined alice", "participant.left alice session_left",
		"participant.left notes hidden room_empty", "recording.stopped recorder room_empty", "room.finished session_left",
	}, takeWebhooks(builder))
}

func TestEachKindHasItsOwnLimit(t *testing.T) {
	builder := newFinalizedRoom()
	joinMany := func(kind protocol.ParticipantKind) (count int) {
		for ; ; count++ {
			identity := string(kind) + strconv.Itoa(count)
			if joinWithClaims(builder, HashSecret(identity), newHiddenClaims(identity, kind)) != "" {
				return count
			}
		}
	}
	joinWithClaims(builder, alice, newClaims("alice"))
	require.Equal(t, protocol.MaxHiddenParticipants, joinMany(protocol.ParticipantHidden))
	require.Equal(t, protocol.MaxParticipants-1, joinMany(""))
	require.Equal(t, 1, joinMany(protocol.ParticipantRecorder))
	require.Equal(t, protocol.MaxParticipants, builder.State.CountVisibleParticipants())

	result := moderateIdentity(builder, "", ModerationClose)
	require.EqualValues(t, protocol.MaxParticipants+protocol.MaxHiddenParticipants+1, result.SessionCount)
	for _, ended := range builder.State.ended {
		require.True(t, ended.LastSequence == 0 || ended.Reason.Code == protocol.CodeRoomClosed, ended.Reason)
	}
}

func TestHiddenParticipantCannotGetAPublishGrant(t *testing.T) {
	builder := newFinalizedRoom()
	joinWithClaims(builder, alice, newClaims("alice"))
	for _, hash := range []SecretHash{recorder, HashSecret("again")} {
		require.Empty(t, joinWithClaims(builder, hash, newHiddenClaims("notes", protocol.ParticipantHidden)))
		require.Equal(t, protocol.CodePermissionDenied, sendRequest(builder, hash, protocol.ActionPublish, "camera").Error.Code)
		moderateIdentity(builder, "notes", ModerationSetGrants, protocol.KindVideo)
		require.Equal(t, protocol.CodePermissionDenied, sendRequest(builder, hash, protocol.ActionPublish, "camera").Error.Code)
	}
}

func TestRecorderIsReplacedOnlyWhileItIsReconnecting(t *testing.T) {
	builder := newFinalizedRoom()
	joinWithClaims(builder, alice, newClaims("alice"))
	joinWithClaims(builder, recorder, newHiddenClaims("first", protocol.ParticipantRecorder))
	takeWebhooks(builder)
	current := recorder
	for _, identity := range []string{"first", "second"} {
		claims := newHiddenClaims(identity, protocol.ParticipantRecorder)
		require.Equal(t, protocol.CodeRecorderPresent, joinWithClaims(builder, HashSecret("refused "+identity), claims))
		builder.SetPresence(current, protocol.PresenceReconnecting)
		current = HashSecret(identity)
		require.Empty(t, joinWithClaims(builder, current, claims))
		require.Equal(t, []string{"recording.failed first session_replaced", "recording.started " + identity}, takeWebhooks(builder))
	}
	require.Len(t, copyWithout(builder.Batch.Events(), func(event protocol.Event) bool { return event.Type != protocol.EventRecording }), 1)

	builder.Request(current, protocol.Request{ID: 1, Action: protocol.ActionLeave, Failure: &protocol.RecordingFailure{Cause: "disk_full", Detail: "ENOSPC"}})
	require.Equal(t, []string{"recording.failed second disk_full ENOSPC"}, takeWebhooks(builder))
	require.False(t, builder.State.Room.IsRecording)
	builder.Request(alice, protocol.Request{ID: 1, Action: protocol.ActionLeave, Failure: &protocol.RecordingFailure{Cause: "forged"}})
	require.Equal(t, []string{"participant.left alice session_left", "room.finished session_left"}, takeWebhooks(builder))
}

func TestPendingRecordingFollowsTheRequestAndTheRecorder(t *testing.T) {
	builder := newFinalizedRoom()
	previous, entry := builder.State, []byte(nil)
	// commitBatch returns "" if the index has no entry.
	commitBatch := func() string {
		var commit store.Commit
		builder.UpdatePendingRecording(&commit, previous)
		if len(commit.PendingRecording) > 0 || commit.DeletesPendingRecording {
			entry = commit.PendingRecording
		}
		previous, builder = builder.State, builder.State.BeginBatch(7, builder.Batch.Time.Add(time.Second))
		if entry == nil {
			return ""
		}
		pending, err := DecodePendingRecording(entry)
		require.NoError(t, err)
		return fmt.Sprint(pending.StartedAt.Sub(startTime), pending.Since.Sub(startTime), pending.IsRecorderReconnecting)
	}
	asking, recorderClaims := newClaims("bob"), newHiddenClaims("recorder", protocol.ParticipantRecorder)
	asking.Record = true

	joinWithClaims(builder, alice, newClaims("alice"))
	require.Empty(t, commitBatch())
	joinWithClaims(builder, bob, asking)
	require.Equal(t, "0s 1s false", commitBatch())
	builder.EndSession(bob, protocol.CodeSessionExpired)
	require.Equal(t, "0s 1s false", commitBatch())
	joinWithClaims(builder, recorder, recorderClaims)
	require.Empty(t, commitBatch())
	builder.SetPresence(recorder, protocol.PresenceReconnecting)
	require.Equal(t, "0s 4s true", commitBatch())

	require.EqualValues(t, 1, moderateIdentity(builder, "", ModerationStopRecording).SessionCount)
	joinWithClaims(builder, HashSecret("bob again"), asking)
	require.Empty(t, commitBatch(), "a token does not override the backend")
	require.Equal(t, protocol.CodeRecordingStopped, joinWithClaims(builder, HashSecret("refused"), recorderClaims))
	moderateIdentity(builder, "", ModerationStartRecording)
	require.Equal(t, "0s 6s false", commitBatch())
	moderateIdentity(builder, "", ModerationClose)
	require.Empty(t, commitBatch())
	require.False(t, builder.State.IsRecordingRequested())
}

func TestNewClaimsAreRefusedBeforeTheFinalization(t *testing.T) {
	for index, claims := range []auth.Claims{{Kind: protocol.ParticipantRecorder}, {Record: true}, {Attributes: protocol.Attributes{"role": "tutor"}}} {
		builder := newRoom()
		claims.Identity, claims.ExpiresAt = "carol", startTime.Add(time.Hour)
		require.Equal(t, protocol.CodeNotFinalized, joinWithClaims(builder, HashSecret(strconv.Itoa(index)), claims))
		require.EqualValues(t, 3, builder.State.Sequence)
	}
	builder := newRoom()
	require.Equal(t, protocol.CodeRetry, moderateIdentity(builder, "", ModerationStartRecording).Error.Code)
	require.Equal(t, newRoom().Batch, builder.Batch)
}

func TestMuteWebhookNamesItsSourceAfterTheFinalization(t *testing.T) {
	builder := newRoom()
	takeWebhooks(builder)
	sendRequest(builder, bob, protocol.ActionMute, "b1")
	require.Equal(t, []string{"track.muted bob"}, takeWebhooks(builder))
	builder.MarkFinalized()
	sendRequest(builder, bob, protocol.ActionMute, "b0")
	moderateIdentity(builder, "alice", ModerationMute, protocol.KindScreen)
	require.Equal(t, []string{"track.muted bob user", "track.muted alice moderator"}, takeWebhooks(builder))
}
