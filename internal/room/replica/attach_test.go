package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/protocol"
)

func TestHelloDoesNotDisplaceAConnectionThatItListsAsPending(t *testing.T) {
	f := newFixture(t)
	first := f.joinRoom("alice")
	hello := protocol.Hello{Join: &protocol.Join{}, Generation: 2, PendingGenerations: []uint64{1}}
	require.Equal(t, protocol.CodeRetry, f.sendHello("alice", hello).errorCode)
	require.Empty(t, first.errorCode)

	f.closeSocket(first)
	require.NotNil(t, f.sendHello("alice", hello).welcome)
}

func TestResumeOfACanceledJoinWaitsForItsCommit(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("bob")
	f.writesBlocked = true
	f.closeSocket(f.joinRoom("alice"))
	leave := protocol.Resume{Requests: []protocol.Request{{ID: 1, Action: protocol.ActionLeave}}}
	require.Equal(t, protocol.CodeRetry, f.resumeSession("alice", 2, leave).errorCode)

	f.unblockWrites()
	require.Equal(t, protocol.CodeSessionLeft, f.resumeSession("alice", 3, leave).errorCode)
}
