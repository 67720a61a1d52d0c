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

func TestIdleRoomIsReleasedAndItsNextOwnerEnforcesItsBan(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.advanceTime(replica.IdleTimeout + time.Second)
	f.stepOwner(buildModeration(room.ModerationBan))
	expectedExpiry := f.now.Add(auth.MaxTokenLifetime)
	f.advanceTime(replica.IdleTimeout - time.Second)
	require.True(t, f.report.IsOwner)

	f.advanceTime(2 * time.Second)
	require.False(t, f.report.IsOwner)
	require.Contains(t, f.transitions, replica.TransitionRoomReleased)
	require.Equal(t, expectedExpiry, f.releases[0].ExpiresAt)
	require.Empty(t, f.store.ListRecords().Ownerships)
	require.Equal(t, []int{0}, f.readStoredRoom().EventCounts)

	f.epoch = 0
	f.startOwner(replica.Config{})
	require.Equal(t, protocol.CodeBanned, f.joinRoom("alice").errorCode)
}

func TestClosedRoomIsReleasedEarlyAndItsNextOwnerRefusesEarlierTokens(t *testing.T) {
	f := newFixture(t)
	f.stepOwner(buildModeration(room.ModerationClose))
	expectedExpiry := f.now.Add(auth.MaxTokenLifetime)
	f.advanceTime(replica.IdleTimeout / 2)
	require.Len(t, f.releases, 1)
	require.Equal(t, expectedExpiry, f.releases[0].ExpiresAt)

	f.epoch = 0
	f.startOwner(replica.Config{})
	require.Equal(t, protocol.CodeTokenRevoked, f.joinRoom("alice").errorCode)
	f.tokenIssuedAt = f.now
	require.NotNil(t, f.joinRoom("bob").welcome)
}

func TestJoinAndCommandThatCrossAReleaseGetRetry(t *testing.T) {
	f := newFixture(t)
	f.stepOwner(buildModeration(room.ModerationBan))
	f.writesBlocked = true
	f.advanceTime(replica.IdleTimeout + 2*time.Second)
	f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	require.Len(t, f.releases, 1)

	bob := f.joinRoom("bob")
	f.stepOwner(buildModeration(room.ModerationUnban))
	f.unblockWrites()
	require.Equal(t, protocol.CodeRetry, bob.errorCode)
	require.Equal(t, protocol.CodeRetry, f.moderationResults[1].Error.Code)
}

func TestEmptyRoomIsDeletedWhenItsLastTokenExpires(t *testing.T) {
	f := newFixture(t)
	f.stepOwner(f.joinRoom("alice").buildRequest(protocol.Request{ID: 1, Action: protocol.ActionLeave}))
	f.advanceTime(tokenLifetime - tick)
	require.Equal(t, protocol.CodeSessionLeft, f.joinRoom("alice").errorCode)

	f.advanceTime(2 * tick)
	require.Empty(t, f.store.ListRecords().Ownerships)
	require.Contains(t, f.transitions, replica.TransitionRoomDeleted)
	require.False(t, f.report.IsOwner)
}

func TestFencedDeleteKeepsTheRoom(t *testing.T) {
	f := newFixture(t)
	f.stepOwner(f.joinRoom("alice").buildRequest(protocol.Request{ID: 1, Action: protocol.ActionLeave}))
	f.claimRoom()
	f.advanceTime(tokenLifetime + tick)

	require.Len(t, f.store.ListRecords().Ownerships, 1)
	require.NotContains(t, f.transitions, replica.TransitionRoomDeleted)
	require.False(t, f.report.IsOwner)
}

func TestOpenedRoomWaitsFiveSecondsForItsCommand(t *testing.T) {
	f := newFixture(t)
	log := f.claimRoom()
	f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log, IsOpened: true})
	f.advanceTime(5*time.Second - tick)
	require.True(t, f.report.IsOwner)
	f.advanceTime(tick)
	require.Contains(t, f.transitions, replica.TransitionRoomDeleted)
}
