package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestDelayedJoinDoesNotReplaceALaterSession(t *testing.T) {
	for _, hasMoved := range []bool{false, true} {
		f := newFixture(t)
		current := f.joinRoom("alice")
		if hasMoved {
			f.startOwner(replica.Config{})
			current = f.resumeSession("alice", 2, protocol.Resume{Sequence: 1})
		}
		f.advanceTime(time.Second)
		f.helloDelay = 2 * time.Second
		hello := protocol.Hello{Join: &protocol.Join{}, Secret: "earlier", Generation: 1}
		require.Equal(t, protocol.CodeRetry, f.sendHello("alice", hello).errorCode)
		require.Empty(t, current.errorCode)

		f.helloDelay, hello.Generation = 0, 2
		require.NotNil(t, f.sendHello("alice", hello).welcome)
		require.Equal(t, protocol.CodeSessionReplaced, current.errorCode)
	}
}

func TestJoinDoesNotReplaceASessionOfTheSameBatch(t *testing.T) {
	f := newFixture(t)
	f.writesBlocked = true
	f.joinRoom("bob")
	current := f.joinRoom("alice")
	delayed := f.sendHello("alice", protocol.Hello{Join: &protocol.Join{}, Secret: "earlier", Generation: 1})
	f.unblockWrites()
	require.NotNil(t, current.welcome)
	require.Equal(t, protocol.CodeRetry, delayed.errorCode)
}

func TestResumeOfACanceledJoinWithdrawsItFromTheQueue(t *testing.T) {
	f := newFixture(t)
	f.writesBlocked = true
	f.joinRoom("bob")
	f.joinRoom("alice")
	leave := protocol.Resume{Requests: []protocol.Request{{ID: 1, Action: protocol.ActionLeave}}}
	require.Equal(t, protocol.CodeSessionNotFound, f.resumeSession("alice", 2, leave).errorCode)
	f.unblockWrites()
	require.Len(t, f.committed.State.Sessions(), 1)
}
