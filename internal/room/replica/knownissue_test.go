package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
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

func TestKnownIssueClientWithoutMediaTriesOneNodeAtATime(t *testing.T) {
	f := newLinkFixture(t)
	var nodes []store.Node
	for index := range 20 {
		nodes = append(nodes, store.Node{Node: protocol.Node{URL: fmt.Sprint("ws://node-", index)}})
	}
	f.stepOwner(replica.Status{OtherNodes: nodes})
	alice := f.joinRoom("alice")
	alice.isMediaBlocked, alice.ping.ReadyURL = true, nodes[19].URL
	f.advanceTime(time.Minute)
	require.Nil(t, f.handover)
	f.advanceTime(7 * time.Second)
	require.Equal(t, &nodes[19], f.handover)
}

// An SDK of the previous release makes no link and reports no media state.
func TestKnownIssueRelocationIgnoresTheMediaOfAClientWithoutLinks(t *testing.T) {
	f := newFixture(t)
	f.sendsMedia = true
	f.joinRoom("alice")
	f.closeSocket(f.joinRoom("bob"))
	f.repeatInputs(time.Minute, buildWaiting(thirdNode, "bob"))
	f.repeatInputs(tick, buildWaiting(thirdNode, "bob"), buildWaiting(thirdNode, "alice"))
	require.Equal(t, &thirdNode, f.handover, "a Hello alone verifies the target")

	f = newCandidateFixture(t)
	f.keepsLinks, f.sendsMedia = false, false
	f.joinRoom("alice").isMediaBlocked = true
	f.advanceTime(time.Minute)
	require.False(t, f.report.Size.HasClientWithoutMedia, "the new owner does not detect the missing media")
}

func TestKnownIssueRoomDoesNotMoveForMediaIfNoNodeAcceptsAFeed(t *testing.T) {
	f := newLinkFixture(t)
	f.stepOwner(replica.Status{FallbackNodes: []store.Node{otherNode, thirdNode}})
	alice := f.joinRoom("alice")
	alice.isMediaBlocked = true
	f.advanceTime(time.Minute)
	require.True(t, f.report.Size.HasClientWithoutMedia)
	require.NotContains(t, alice.listLinks(), candidateLink)
	require.Nil(t, f.handover)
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

// A path that drops large packets delivers a held Hello's heartbeats, but no Welcome.
func TestKnownIssueClientThatReceivesNoWelcomeKeepsMovingItsRoom(t *testing.T) {
	f := newFixture(t)
	f.startRelocatedOwner(100)
	f.joinRoom("alice").silent = true
	f.reportWaiting("alice", 15*time.Second+tick)
	require.Equal(t, &otherNode, f.handover)
}

// The owner cannot tell a client that does not reach a node from one whose round trip has grown since its Hello.
func TestKnownIssueNearClientWaitsForALongAttempt(t *testing.T) {
	f := newSearchFixture(t)
	f.waitForAttempt(otherNode)
	for range 3 * 3 {
		f.measureAttempt()
	}
	require.Equal(t, 12*time.Second, f.measureAttempt())
	require.Equal(t, 5*time.Second, measureAttemptAfterDelayedHello(t))
}

// A client whose round trip has grown since its Hello can link only in a long attempt.
func TestKnownIssueLongAttemptsStartLateInALargeCluster(t *testing.T) {
	f := newSearchFixture(t)
	var nodes []store.Node
	for index := range 20 {
		nodes = append(nodes, store.Node{Node: protocol.Node{URL: fmt.Sprint("ws://node-", index)}})
	}
	f.stepOwner(replica.Status{OtherNodes: nodes})
	f.waitForAttempt(nodes[0])
	var elapsed time.Duration
	for duration := f.measureAttempt(); duration < 12*time.Second; duration = f.measureAttempt() {
		elapsed += duration
		require.Less(t, elapsed, 4*time.Minute)
	}
	require.Greater(t, elapsed, 3*time.Minute)
}

// An SDK of the previous release searches every node on Degraded.
func TestKnownIssueSilentNodeInAStoreOutageMakesReleasedSDKsSearch(t *testing.T) {
	f := newLinkFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(replica.Status{Degraded: true, SearchURL: thirdNode.URL})
	require.True(t, alice.heartbeat.Degraded)
}
