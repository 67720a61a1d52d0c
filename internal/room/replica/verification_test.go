package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var standbyLink, candidateLink = protocol.Link{URL: otherNode.URL}, protocol.Link{URL: thirdNode.URL, Urgent: true}

func newCandidateFixture(t *testing.T) *fixture {
	f := newLinkFixture(t)
	f.sendsMedia = true
	f.stepOwner(replica.Status{StandbyURL: otherNode.URL, CandidateURL: thirdNode.URL, FallbackNodes: []store.Node{otherNode}, OtherNodes: []store.Node{thirdNode}})
	return f
}

// listLinks returns the links that heartbeats have named, the newest first.
func (c *connection) listLinks() (links []protocol.Link) {
	for _, message := range c.messages {
		if message.Heartbeat != nil && message.Heartbeat.Link != nil {
			links = append([]protocol.Link{*message.Heartbeat.Link}, links...)
		}
	}
	return links
}

func TestServedClientsKeepTheirStandbyUntilAClientWithoutMediaReachesTheCandidate(t *testing.T) {
	f := newCandidateFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.isMediaBlocked = true
	f.advanceTime(100 * time.Second)
	require.True(t, f.report.Size.HasClientWithoutMedia)
	require.Contains(t, alice.listLinks(), candidateLink)
	require.NotContains(t, bob.listLinks(), candidateLink)

	alice.ping.ReadyURL, bob.ping.ReadyURL = thirdNode.URL, thirdNode.URL
	f.advanceTime(10 * time.Second)
	require.Contains(t, bob.listLinks(), candidateLink)
	require.Equal(t, &thirdNode, f.handover)
}

func TestOnlyOneServedClientRepeatsAFailedAttempt(t *testing.T) {
	f := newCandidateFixture(t)
	alice, carol := f.joinRoom("alice"), f.joinRoom("carol")
	f.closeSocket(f.joinRoom("bob"))
	report := buildWaiting(thirdNode, "bob")
	f.repeatInputs(time.Second, report)
	require.Equal(t, candidateLink, carol.listLinks()[0])
	f.repeatInputs(3*time.Second, report)
	require.Equal(t, standbyLink, carol.listLinks()[0])
	carol.messages = nil
	f.repeatInputs(time.Minute, report)
	require.NotContains(t, carol.listLinks(), candidateLink)

	alice.ping.ReadyURL = thirdNode.URL
	f.repeatInputs(tick, report)
	require.Equal(t, candidateLink, carol.listLinks()[0])
	require.Nil(t, f.handover)
	carol.ping.ReadyURL = thirdNode.URL
	f.repeatInputs(tick, report)
	require.Equal(t, &thirdNode, f.handover)
}

func TestClientThatCannotLinkMustReachTheTargetWithAHello(t *testing.T) {
	// With keepsLinks it is the target that accepts no feed.
	for _, keepsLinks := range []bool{false, true} {
		f := newFixture(t)
		f.keepsLinks, f.sendsMedia = keepsLinks, true
		alice := f.joinRoom("alice")
		f.closeSocket(f.joinRoom("bob"))
		f.repeatInputs(time.Minute, buildWaiting(thirdNode, "bob"))
		require.Nil(t, f.handover)
		request := &protocol.Heartbeat{Degraded: true, SearchURL: thirdNode.URL, FallbackURLs: []string{thirdNode.URL}}
		require.Contains(t, alice.messages, protocol.ServerMessage{Epoch: f.epoch, Heartbeat: request})

		f.repeatInputs(tick, buildWaiting(thirdNode, "bob"), buildWaiting(thirdNode, "alice"))
		require.Equal(t, &thirdNode, f.handover)
		f.advanceTime(5 * time.Second)
		require.False(t, alice.heartbeat.Degraded)
	}
}

func TestServedClientsKeepTheirStandbyWhileAClientWithoutLinksPreventsTheMove(t *testing.T) {
	f := newCandidateFixture(t)
	carol := f.joinRoom("carol")
	carol.ping.ReadyURL, f.keepsLinks = thirdNode.URL, false
	f.joinRoom("alice")
	f.closeSocket(f.joinRoom("bob"))
	f.repeatInputs(time.Minute, buildWaiting(thirdNode, "bob"))
	require.NotContains(t, carol.listLinks(), candidateLink)

	carol.ping.ReadyURL = ""
	f.repeatInputs(tick, buildWaiting(thirdNode, "bob"), buildWaiting(thirdNode, "alice"))
	require.Equal(t, candidateLink, carol.listLinks()[0])
	carol.ping.ReadyURL = thirdNode.URL
	f.repeatInputs(tick, buildWaiting(thirdNode, "bob"), buildWaiting(thirdNode, "alice"))
	require.Equal(t, &thirdNode, f.handover)

	f.repeatInputs(5*time.Second, buildWaiting(thirdNode, "bob"))
	require.Equal(t, standbyLink, carol.listLinks()[0], "the target has not claimed, and alice no longer reaches it")
}

// measureRelocation returns how long a room takes to move for alice's media. Each client links to thirdNode once that has
// been named for its entry in linkDurations, and to no other node.
func (f *fixture) measureRelocation(alice *connection, linkDurations map[*connection]time.Duration) (elapsed time.Duration) {
	alice.isMediaBlocked = true
	namedFor := map[*connection]time.Duration{}
	for ; f.handover == nil && elapsed < 2*time.Minute; elapsed += tick {
		f.advanceTime(tick)
		for c, duration := range linkDurations {
			if links := c.listLinks(); len(links) == 0 || links[0] != candidateLink {
				namedFor[c], c.ping.ReadyURL = 0, ""
			} else if namedFor[c] += tick; namedFor[c] >= duration {
				c.ping.ReadyURL = thirdNode.URL
			}
		}
	}
	return elapsed
}

func TestRelocationWaitsForTheLinkOfADistantClient(t *testing.T) {
	const roundTripTime = time.Second
	for name, test := range map[string]struct {
		distantIdentity   string
		helloDelay, limit time.Duration
	}{
		"unserved client":                 {"alice", roundTripTime, 25 * time.Second},
		"served client":                   {"bob", roundTripTime, 18 * time.Second},
		"round trip grew after the Hello": {"alice", 0, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCandidateFixture(t)
			clients, linkDurations := map[string]*connection{}, map[*connection]time.Duration{}
			for _, identity := range []string{"alice", "bob"} {
				linkDuration := tick
				if f.helloDelay = 0; identity == test.distantIdentity {
					f.helloDelay, linkDuration = test.helloDelay, 9*roundTripTime
				}
				clients[identity] = f.joinRoom(identity)
				linkDurations[clients[identity]] = linkDuration
			}
			require.Less(t, f.measureRelocation(clients["alice"], linkDurations), test.limit)
		})
	}
}

func TestLongAttemptEndsForAClientThatWaitsAtAnotherNode(t *testing.T) {
	f := newCandidateFixture(t)
	bob := f.joinRoom("bob")
	f.helloDelay = 2 * time.Second
	f.joinRoom("alice").isMediaBlocked = true
	f.waitForAttempt(otherNode)
	f.closeSocket(bob)
	f.repeatInputs(4*time.Second, buildWaiting(thirdNode, "bob"))
	require.Equal(t, &thirdNode, f.handover)
}

// newSearchFixture returns a room with three candidates, none of which alice's media reaches.
func newSearchFixture(t *testing.T) *fixture {
	f := newLinkFixture(t)
	f.sendsMedia = true
	f.stepOwner(replica.Status{OtherNodes: []store.Node{otherNode, thirdNode, {Node: protocol.Node{URL: "ws://fourth"}}}})
	f.joinRoom("alice").isMediaBlocked = true
	return f
}

// measureAttempt returns the time until the owner tries another node.
func (f *fixture) measureAttempt() (elapsed time.Duration) {
	for target := *f.attemptTarget; *f.attemptTarget == target && elapsed < time.Minute; elapsed += tick {
		f.advanceTime(tick)
	}
	return elapsed
}

func TestRoundOfAttemptsHasAtMostOneLongAttempt(t *testing.T) {
	f := newSearchFixture(t)
	f.waitForAttempt(otherNode)
	var durations []time.Duration
	longAttemptCounts := map[store.Node]int{}
	for range 3 * 16 {
		target := *f.attemptTarget
		if durations = append(durations, f.measureAttempt()); durations[len(durations)-1] >= 12*time.Second {
			longAttemptCounts[target]++
		}
	}
	for index := range len(durations) - 2 {
		require.Less(t, durations[index]+durations[index+1]+durations[index+2], 23*time.Second, "durations %v", durations)
	}
	require.Len(t, longAttemptCounts, 3)
}

func TestLongAttemptEndsForAFurtherClientWithoutMedia(t *testing.T) {
	f := newSearchFixture(t)
	bob := f.joinRoom("bob")
	for range 3 {
		f.waitForAttempt(otherNode)
		f.waitForAttempt(thirdNode)
	}
	f.waitForAttempt(otherNode)
	bob.isMediaBlocked = true
	require.Less(t, f.measureAttempt(), 5*time.Second)
}

func TestLongAttemptThatInvolvesClientsWithoutLinksEndsForAFurtherClient(t *testing.T) {
	f := newCandidateFixture(t)
	bob, carol := f.joinRoom("bob"), f.joinRoom("carol")
	f.keepsLinks = false
	f.joinRoom("alice")
	f.closeSocket(bob)
	f.repeatInputs(time.Second, buildWaiting(thirdNode, "bob"))
	// The fourth attempt with thirdNode starts after three of 3.2 s, and backoffs of 2, 4 and 8 s.
	f.repeatInputs(24*time.Second, buildWaiting(thirdNode, "bob"))
	f.closeSocket(carol)
	f.repeatInputs(4*time.Second, buildWaiting(thirdNode, "bob"), buildWaiting(otherNode, "carol"))
	require.Equal(t, &otherNode, f.attemptTarget)
}

// measureAttemptAfterDelayedHello returns the duration of an attempt for a near client whose Hello took 1.2 s.
func measureAttemptAfterDelayedHello(t *testing.T) time.Duration {
	f := newCandidateFixture(t)
	f.helloDelay = 1200 * time.Millisecond
	alice := f.joinRoom("alice")
	alice.isMediaBlocked, alice.firstPingAt = true, f.now.Add(protocol.PingInterval)
	f.waitForAttempt(otherNode)
	return f.measureAttempt()
}

func TestFirstPingLimitsTheRoundTripOfADelayedHello(t *testing.T) {
	require.LessOrEqual(t, measureAttemptAfterDelayedHello(t), 5*time.Second)
}
