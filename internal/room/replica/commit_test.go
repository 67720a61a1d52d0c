package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestJoinIsWelcomedOnlyAfterItsCommit(t *testing.T) {
	f := newFixture(t)
	f.writesBlocked = true
	alice := f.joinRoom("alice")
	require.Empty(t, alice.messages)

	f.unblockWrites()
	require.Len(t, alice.welcome.Participants, 1)
}

func TestRequestTakesEffectOnlyAfterItsCommit(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	alice.messages, f.writesBlocked = nil, true
	f.stepOwner(alice.buildMute(1))
	require.Empty(t, alice.messages)
	require.False(t, f.table.Transports[0].Uplinks[0].Muted)

	f.unblockWrites()
	event := protocol.Event{Sequence: 2, Epoch: f.epoch, Type: protocol.EventMuted, Identity: "alice", RequestID: 1, TrackID: "alice"}
	require.Equal(t, []protocol.ServerMessage{
		{Epoch: f.epoch, Events: []protocol.Event{event}},
		{Epoch: f.epoch, Outcome: &protocol.Outcome{RequestID: 1, Sequence: 2}},
	}, alice.messages)
	require.True(t, f.table.Transports[0].Uplinks[0].Muted)
}

func TestRejectionIsCommittedAndRepeatedByTheNextOwner(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	subscribe := protocol.Request{ID: 1, Action: protocol.ActionSubscribe, TrackID: "bob"}
	f.writesBlocked = true
	f.stepOwner(alice.buildRequest(subscribe))
	require.Empty(t, alice.outcomes)
	f.unblockWrites()
	require.Equal(t, protocol.CodeTrackNotFound, alice.outcomes[0].Error.Code)

	f.joinRoom("bob") // The track now exists.
	f.startOwner(replica.Config{})
	resumed := f.resumeSession("alice", 2, protocol.Resume{Requests: []protocol.Request{subscribe}})
	require.Equal(t, alice.outcomes, resumed.outcomes)
}

func TestUnknownCommitIsRepeatedUnchanged(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.commits, f.writesBlocked = nil, true
	f.stepOwner(alice.buildMute(1))
	require.NoError(t, f.executeWrite())
	f.stepOwner(replica.WriteResult{Err: context.DeadlineExceeded}, alice.buildMute(2))
	f.advanceTime(tick)
	require.Len(t, f.commits, 2)
	require.Equal(t, f.commits[0], f.commits[1])
	require.Empty(t, alice.outcomes)

	f.unblockWrites()
	require.Equal(t, []protocol.Outcome{{RequestID: 1, Sequence: 2}, {RequestID: 2, Sequence: 3}}, alice.outcomes)
}

func TestClientsGetRetryWhileACommitIsUnknown(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.writesBlocked = true
	f.stepOwner(alice.buildMute(1))
	f.stepOwner(replica.WriteResult{Err: context.DeadlineExceeded})
	bob := f.joinRoom("bob")
	f.advanceTime(time.Second)
	require.Equal(t, protocol.CodeRetry, bob.errorCode)
	require.Len(t, alice.outcomes, 1)
	require.Equal(t, protocol.CodeRetry, alice.outcomes[0].Error.Code)

	f.unblockWrites()
	require.Contains(t, alice.outcomes, protocol.Outcome{RequestID: 1, Sequence: 2})
}

func TestFencedCommitAcknowledgesNothing(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.claimRoom()
	f.stepOwner(alice.buildMute(1))

	require.Empty(t, alice.events)
	require.Empty(t, alice.outcomes)
	require.Equal(t, protocol.CodeRetry, alice.errorCode)
	require.False(t, f.report.IsOwner)
	require.Equal(t, protocol.CodeRetry, f.joinRoom("bob").errorCode)
}

func TestRepeatedRequestIDTakesEffectOnce(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.writesBlocked = true
	f.stepOwner(alice.buildMute(1))
	f.stepOwner(alice.buildMute(1)) // during the commit
	f.unblockWrites()
	f.stepOwner(alice.buildMute(1)) // after the commit

	require.Len(t, alice.events, 1)
	require.Equal(t, []protocol.Outcome{{RequestID: 1, Sequence: 2}, {RequestID: 1, Sequence: 2}}, alice.outcomes)
}

func TestGapInRequestIDsClosesTheConnection(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(alice.buildMute(2))
	require.Equal(t, protocol.CodeInvalidMessage, alice.errorCode)
	require.Equal(t, 1, f.report.Size.ParticipantCount)
}
