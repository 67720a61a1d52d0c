package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// buildModeration returns a command about alice's audio whose idempotency key is its action.
func buildModeration(action room.ModerationAction) replica.Moderate {
	return replica.Moderate{Command: room.Moderation{
		IdempotencyKey: string(action), Action: action, Identity: "alice", Kinds: []protocol.TrackKind{protocol.KindAudio},
	}}
}

func TestMuteOfAnOfflineParticipantOverrulesItsQueuedUnmute(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	f.stepOwner(buildModeration(room.ModerationMute))

	f.startOwner(replica.Config{})
	unmute := protocol.Request{ID: 1, Action: protocol.ActionUnmute, TrackID: "alice", Sequence: 1}
	alice := f.resumeSession("alice", 2, protocol.Resume{Sequence: 1, Requests: []protocol.Request{unmute}})
	require.Equal(t, protocol.CodeMutedByModerator, alice.outcomes[0].Error.Code)
	require.True(t, f.table.Transports[0].Uplinks[0].Muted)
}

func TestModerationIsAnsweredOnceItIsSavedAndEnforced(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.writesBlocked = true
	f.stepOwner(buildModeration(room.ModerationSetGrants))
	f.stepOwner(buildModeration(room.ModerationSetGrants))
	require.Empty(t, f.moderationResults)
	require.Len(t, f.table.Transports[0].Uplinks, 1)

	f.unblockWrites()
	expected := room.ModerationResult{Sequence: 2, SessionCount: 1}
	require.Equal(t, []room.ModerationResult{expected, expected}, f.moderationResults)
	require.Empty(t, f.table.Transports[0].Uplinks)
	require.Contains(t, f.transitions, replica.TransitionModerationSaved)
}

func TestModerationWithAnUnknownOutcomeAppliesOnceAcrossOwners(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.writesBlocked = true
	f.stepOwner(buildModeration(room.ModerationMute))
	require.NoError(t, f.executeWrite())
	f.advanceTime(time.Second)
	require.Equal(t, protocol.CodeRetry, f.moderationResults[0].Error.Code)

	f.startOwner(replica.Config{})
	f.stepOwner(buildModeration(room.ModerationMute))
	require.Equal(t, room.ModerationResult{Sequence: 2, SessionCount: 1}, f.moderationResults[1])
	require.Len(t, f.readStoredRoom().Events, 2)
}

func TestFencedOwnerAnswersEveryModerationWithRetry(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.claimRoom()
	for index := range 2 {
		f.stepOwner(buildModeration(room.ModerationBan))
		require.Equal(t, protocol.CodeRetry, f.moderationResults[index].Error.Code)
	}
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
}

func TestWelcomeHasTheCurrentGrants(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, auth.AllGrants(), f.joinRoom("alice").welcome.Grants)

	input := buildModeration(room.ModerationSetGrants)
	input.Command.Grants.Subscribe = true
	f.stepOwner(input)
	require.Equal(t, input.Command.Grants, f.resumeSession("alice", 2, protocol.Resume{}).welcome.Grants)
}

func TestOnlyCommitsThatOutdateAForcedDeletionChangeTheVersion(t *testing.T) {
	f := newFixture(t)
	requireChange := func(expected bool) { require.Equal(t, expected, f.commits[len(f.commits)-1].ChangesVersion) }
	alice := f.joinRoom("alice")
	requireChange(true)
	f.joinRoom("bob")
	requireChange(false)
	f.stepOwner(alice.buildMute(1))
	requireChange(false)
	f.stepOwner(buildModeration(room.ModerationMute))
	requireChange(true)
}
