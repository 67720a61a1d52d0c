package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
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

func TestKnownIssueMediaThatReturnsToOneNodeWaitsForTheBackoff(t *testing.T) {
	f := newLinkFixture(t)
	f.stepOwner(replica.Status{StandbyURL: otherNode.URL, FallbackNodes: []store.Node{otherNode, thirdNode}})
	alice := f.joinRoom("alice")
	alice.isMediaBlocked = true
	f.advanceTime(100 * time.Second)

	alice.ping.ReadyURL = thirdNode.URL
	f.advanceTime(30 * time.Second)
	require.Nil(t, f.handover)
	f.advanceTime(35 * time.Second)
	require.Equal(t, &thirdNode, f.handover)
}
