package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// No node can then tell the page from a closed one.
func TestKnownIssueBlockedPageExpiresOnceItsNodesHaveStopped(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	alice.silent = true
	packet := replica.MediaReceived{TransportID: uint64(alice.id)}
	f.repeatInputs(time.Minute, packet)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)

	f.startOwner(replica.Config{})
	f.repeatInputs(expiryTimeout, packet)
	require.Empty(t, f.readStoredRoom().State.Sessions())
}

// Only media tells a blocked page from a dead connection.
func TestKnownIssueBlockedPageWithoutMediaLosesItsConnection(t *testing.T) {
	f := newFixture(t)
	alice := f.openConnection("alice", protocol.Hello{Join: &protocol.Join{}, Generation: 1})
	alice.silent = true
	f.advanceTime(2500 * time.Millisecond)
	require.Empty(t, alice.errorCode)
	f.advanceTime(time.Second)
	require.Equal(t, protocol.CodeRetry, alice.errorCode)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
}

// An SDK of the previous release searches every node on Degraded.
func TestKnownIssueSilentNodeInAStoreOutageMakesReleasedSDKsSearch(t *testing.T) {
	f := newLinkFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(replica.Status{Degraded: true, SearchURL: thirdNode.URL})
	require.True(t, alice.heartbeat.Degraded)
}
