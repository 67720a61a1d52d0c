package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var thirdNode = store.Node{Node: protocol.Node{Name: "third", Incarnation: "third", URL: "ws://third"}}

func buildWaiting(node store.Node, identity string) replica.Waiting {
	return replica.Waiting{Node: node, Sessions: []room.SecretHash{room.HashSecret(identity)}}
}

// repeatInputs delivers inputs on every tick of duration.
func (f *fixture) repeatInputs(duration time.Duration, inputs ...replica.Input) {
	for range duration / tick {
		f.stepOwner(inputs...)
		f.advanceTime(tick)
	}
}

func (f *fixture) startRelocatedOwner(relocationCount int) {
	log := f.claimRoom()
	f.startReplica(replica.Config{})
	f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log, RelocationCount: relocationCount})
}

func TestRoomMovesToTheNodeThatItsClientsReachByMedia(t *testing.T) {
	f := newLinkFixture(t)
	f.sendsMedia = true
	f.stepOwner(replica.Status{StandbyURL: otherNode.URL, FallbackNodes: []store.Node{otherNode, thirdNode}})
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.isMediaBlocked, bob.ping.ReadyURL = true, thirdNode.URL
	f.advanceTime(9 * time.Second)
	require.Nil(t, f.handover, "alice has media on no node")

	alice.ping.ReadyURL = thirdNode.URL
	f.advanceTime(tick)
	require.Equal(t, &thirdNode, f.handover)
}

func TestRoomMovesToTheSecondReporterIfAClientCannotReachTheFirst(t *testing.T) {
	f := newLinkFixture(t)
	f.sendsMedia = true
	f.joinRoom("alice").ping.ReadyURL = thirdNode.URL
	f.closeSocket(f.joinRoom("bob"))
	f.repeatInputs(5*time.Second, buildWaiting(otherNode, "bob"), buildWaiting(thirdNode, "bob"))
	require.Equal(t, &thirdNode, f.handover)
}

func TestRoomMovesForAWaitingJoinUnlessItIsBanned(t *testing.T) {
	for identity, expected := range map[string]*store.Node{"alice": nil, "bob": &otherNode} {
		f := newFixture(t)
		f.stepOwner(buildModeration(room.ModerationBan))
		report := buildWaiting(otherNode, identity)
		report.Joins = []replica.WaitingJoin{{SecretHash: report.Sessions[0], Identity: identity, IssuedAtMicroseconds: f.now.UnixMicro()}}
		f.repeatInputs(3*time.Second, report)
		require.Equal(t, expected, f.handover)
	}
}

func TestIntervalBetweenRelocationsGrows(t *testing.T) {
	for count, expected := range map[int]time.Duration{1: 3 * time.Second, 2: 6 * time.Second, 100: 15 * time.Second} {
		f := newFixture(t)
		f.joinRoom("alice")
		f.startRelocatedOwner(count)
		f.reportWaiting("alice", expected-tick)
		require.Nil(t, f.handover)
		f.reportWaiting("alice", tick)
		require.Equal(t, &otherNode, f.handover)
	}
}

func TestRepeatedRelocationWaitsForTheExpiryOfAnAbsentSession(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.joinRoom("bob")
	f.startRelocatedOwner(replica.RelocationBurst)
	f.reportWaiting("alice", expiryTimeout-tick)
	require.Nil(t, f.handover)
	f.reportWaiting("alice", 2*tick)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
	require.Equal(t, &otherNode, f.handover)
}

func TestResumeWindowContinuesOnlyIfNoOtherNodeHasOwnedTheRoom(t *testing.T) {
	for otherClaimCount := range 2 {
		f := newFixture(t)
		f.closeSocket(f.joinRoom("alice"))
		f.advanceTime(expiryTimeout - time.Second)
		for range otherClaimCount {
			f.claimRoom()
		}
		previousEpoch := f.epoch
		log := f.claimRoom()
		f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log, PreviousEpoch: previousEpoch})
		f.advanceTime(time.Second)
		require.Len(t, f.readStoredRoom().State.Sessions(), otherClaimCount)
	}
}

func TestNoSessionExpiresWhileTheWatchLags(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	f.stepOwner(replica.Status{MayHaveUnseenClients: true})
	f.advanceTime(2 * expiryTimeout)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
}

func TestDegradedOwnerReversesAnActivationThatSplitsClientsWhoAllReachIt(t *testing.T) {
	for _, isCarolSilent := range []bool{false, true} {
		f := newLinkFixture(t)
		f.sendsMedia = true
		f.joinRoom("alice").ping.Activation = protocol.Activation{Epoch: f.epoch, Number: 1}
		f.joinRoom("bob")
		f.joinRoom("carol").silent = isCarolSilent
		f.writesBlocked = true
		f.stepOwner(replica.Status{Degraded: true})
		f.advanceTime(5 * time.Second)
		require.Equal(t, !isCarolSilent, f.needsReclaim)
	}
}

func TestAnotherUnservedClientEndsTheBackoffOfACandidate(t *testing.T) {
	// Each attempt of the longest period is tested, because they differ in duration.
	for attemptCount := 1; attemptCount <= 10; attemptCount++ {
		f := newLinkFixture(t)
		f.sendsMedia = true
		f.stepOwner(replica.Status{StandbyURL: otherNode.URL, FallbackNodes: []store.Node{otherNode, thirdNode}})
		f.joinRoom("alice").isMediaBlocked = true
		bob := f.joinRoom("bob")
		for range attemptCount {
			f.waitForAttempt(thirdNode)
			f.waitForAttempt(otherNode)
		}

		f.closeSocket(bob)
		f.repeatInputs(4*time.Second, buildWaiting(thirdNode, "bob"))
		require.Equal(t, &thirdNode, f.handover, "after %d attempts", attemptCount)
	}
}

func (f *fixture) waitForAttempt(node store.Node) {
	for deadline := f.now.Add(30 * time.Second); f.attemptTarget == nil || *f.attemptTarget != node; f.advanceTime(tick) {
		require.True(f.t, f.now.Before(deadline), "no attempt with %s", node.Name)
	}
}

func TestRoomIsNotRelocatedAwayFromABlockedPage(t *testing.T) {
	f := newLinkFixture(t)
	alice := f.joinRoom("alice")
	alice.silent = true
	f.closeSocket(f.joinRoom("bob"))
	packet := replica.MediaReceived{TransportID: uint64(alice.id)}
	f.repeatInputs(4*time.Second, packet)
	f.repeatInputs(time.Minute, packet, buildWaiting(otherNode, "bob"))
	require.Nil(t, f.handover)
	f.reportWaiting("bob", 8*time.Second)
	require.Equal(t, &otherNode, f.handover)
}

func TestRoomWithABlockedPageMovesToItsStandbyOrForMoreClients(t *testing.T) {
	for target, identities := range map[store.Node][]string{otherNode: {"bob"}, thirdNode: {"bob", "carol"}} {
		f := newLinkFixture(t)
		f.stepOwner(replica.Status{StandbyURL: otherNode.URL, FallbackNodes: []store.Node{otherNode, thirdNode}})
		alice := f.joinRoom("alice")
		alice.silent = true
		inputs := []replica.Input{replica.MediaReceived{TransportID: uint64(alice.id)}}
		f.repeatInputs(4*time.Second, inputs...)
		for _, identity := range identities {
			f.closeSocket(f.joinRoom(identity))
			inputs = append(inputs, buildWaiting(target, identity))
		}
		f.repeatInputs(time.Second, inputs...)
		require.Equal(t, &target, f.handover)
	}
}

func TestRoomMovesIfOnlyItsOutgoingMediaIsDropped(t *testing.T) {
	f := newCandidateFixture(t)
	alice := f.joinRoom("alice")
	alice.ping.ReadyURL = otherNode.URL
	for range 9 {
		alice.ping.MediaSilent = !alice.ping.MediaSilent
		f.advanceTime(time.Second)
	}
	require.Nil(t, f.attemptTarget)
	f.advanceTime(1500 * time.Millisecond)
	require.Equal(t, &otherNode, f.handover)
}

func TestUntriedCandidatePrecedesOneThatHasNotClaimed(t *testing.T) {
	for _, isReclaimed := range []bool{false, true} {
		f := newCandidateFixture(t)
		alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
		alice.isMediaBlocked, alice.ping.ReadyURL, bob.ping.ReadyURL = true, otherNode.URL, otherNode.URL
		f.advanceTime(time.Second)
		bob.isMediaBlocked = true
		f.advanceTime(5 * time.Second)
		require.Equal(t, &otherNode, f.handover)
		if previousEpoch := f.epoch; isReclaimed {
			log := f.claimRoom()
			f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log, PreviousEpoch: previousEpoch}, replica.Status{FallbackNodes: []store.Node{otherNode, thirdNode}})
		}
		f.advanceTime(time.Second)
		require.Equal(t, &thirdNode, f.attemptTarget)
	}
}

func TestClientsWithoutLinksCannotMoveARoomBackAndForth(t *testing.T) {
	for count := range replica.RelocationBurst + 1 {
		f := newFixture(t)
		f.sendsMedia = true
		f.startRelocatedOwner(count)
		f.joinRoom("alice")
		f.closeSocket(f.joinRoom("bob"))
		f.reportWaiting("bob", time.Minute)
		require.Nil(t, f.handover, "relocation count %d", count)
		f.repeatInputs(tick, buildWaiting(otherNode, "bob"), buildWaiting(otherNode, "alice"))
		require.Equal(t, &otherNode, f.handover, "relocation count %d", count)
	}
}

func TestRoomMovesToAReporterThatAcceptsNoFeed(t *testing.T) {
	f := newLinkFixture(t)
	f.sendsMedia = true
	f.joinRoom("alice")
	f.closeSocket(f.joinRoom("bob"))
	reports := []replica.Input{buildWaiting(thirdNode, "bob"), buildWaiting(thirdNode, "alice")}
	f.repeatInputs(5*time.Second, reports...)
	require.Nil(t, f.handover)
	f.repeatInputs(time.Second, reports...)
	require.Equal(t, &thirdNode, f.handover)
}

func TestRoomReturnsLastToANodeThatItHasLeft(t *testing.T) {
	for _, test := range []struct {
		abandonedURLs []string
		expected      store.Node
	}{
		{nil, otherNode},
		{[]string{otherNode.URL}, thirdNode},
		{[]string{thirdNode.URL, otherNode.URL}, thirdNode},
		{[]string{otherNode.URL, thirdNode.URL}, otherNode},
	} {
		f := newFixture(t)
		f.joinRoom("alice")
		log := f.claimRoom()
		f.startReplica(replica.Config{})
		status := replica.Status{StandbyURL: otherNode.URL, FallbackNodes: []store.Node{otherNode, thirdNode}}
		f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log, RelocationCount: 1, AbandonedURLs: test.abandonedURLs}, status)
		f.repeatInputs(4*time.Second, buildWaiting(otherNode, "alice"), buildWaiting(thirdNode, "alice"))
		require.Equal(t, test.expected, *f.attemptTarget, "abandoned %v", test.abandonedURLs)
	}
}

func TestRoomDoesNotMoveBeforeADistantClientCanAnswerItsWelcome(t *testing.T) {
	f := newFixture(t)
	f.helloDelay = 2 * time.Second
	alice := f.joinRoom("alice")
	alice.silent = true
	f.reportWaiting("alice", f.helloDelay+protocol.PingInterval)
	require.Nil(t, f.attemptTarget)
	f.reportWaiting("alice", 1500*time.Millisecond)
	require.Equal(t, &otherNode, f.handover)
}

func TestJoinThatWaitsElsewhereAfterAStalledWriteMovesTheRoomOnlyIfItStays(t *testing.T) {
	f := newFixture(t)
	f.writesBlocked = true
	f.joinRoom("alice")
	f.advanceTime(3 * time.Second)
	f.unblockWrites()
	f.reportWaiting("alice", 5900*time.Millisecond)
	require.Nil(t, f.attemptTarget)
	f.reportWaiting("alice", 300*time.Millisecond)
	require.Equal(t, &otherNode, f.handover)
}

func TestClientThatReturnsFromAnOutageHasTimeToDialItsOwner(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice").silent = true
	f.advanceTime(10 * time.Second)
	f.reportWaiting("alice", 1900*time.Millisecond)
	require.Nil(t, f.attemptTarget)
	f.reportWaiting("alice", 300*time.Millisecond)
	require.Equal(t, &otherNode, f.handover)
}

func TestClientWhosePacketsStillArriveHasTimeToDialAnOwnerThatOthersReach(t *testing.T) {
	for isBobConnected, delay := range map[bool]time.Duration{true: 5 * time.Second, false: 500 * time.Millisecond} {
		f := newLinkFixture(t)
		f.sendsMedia = true
		alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
		if f.closeSocket(alice); !isBobConnected {
			f.closeSocket(bob)
		}
		inputs := []replica.Input{buildWaiting(otherNode, "alice"), replica.MediaReceived{TransportID: uint64(alice.id)}}
		f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id)})
		f.repeatInputs(delay-tick, inputs...)
		require.Nil(t, f.attemptTarget)
		f.repeatInputs(3*tick, inputs...)
		require.Equal(t, &otherNode, f.attemptTarget)
	}
}

func TestRoomDoesNotMoveWhileADistantClientWithoutMediaDialsAgain(t *testing.T) {
	f := newCandidateFixture(t)
	f.helloDelay = 1500 * time.Millisecond
	alice := f.joinRoom("alice")
	alice.isMediaBlocked = true
	f.advanceTime(11 * time.Second)
	f.closeSocket(alice)
	f.reportWaiting("alice", 3*f.helloDelay)
	require.Nil(t, f.handover)
	f.reportWaiting("alice", 2*f.helloDelay)
	require.Equal(t, &otherNode, f.handover)
}

func TestRoomDoesNotMoveWhileADistantClientRepeatsItsHello(t *testing.T) {
	f := newCandidateFixture(t)
	f.helloDelay = 1500 * time.Millisecond
	alice := f.joinRoom("alice")
	alice.silent, alice.isMediaBlocked = true, true
	f.advanceTime(f.helloDelay)
	f.closeSocket(alice)
	f.reportWaiting("alice", 3*f.helloDelay)
	require.Nil(t, f.handover)
	f.reportWaiting("alice", 2*f.helloDelay)
	require.Equal(t, &otherNode, f.handover)
}

func TestRoomDoesNotMoveForAnOutdatedReportOfADistantClient(t *testing.T) {
	for reportDuration, expected := range map[time.Duration]*store.Node{2 * time.Second: nil, 3 * time.Second: &otherNode} {
		f := newCandidateFixture(t)
		f.helloDelay = 1500 * time.Millisecond
		alice := f.joinRoom("alice")
		f.advanceTime(5 * time.Second)
		alice.isMediaBlocked, alice.ping.ReadyURL = true, otherNode.URL
		f.waitForAttempt(otherNode)
		f.advanceTime(reportDuration)
		require.Equal(t, expected, f.handover)
	}
}

func TestRefusableJoinThatWaitsElsewhereIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		identity   string
		lifetime   time.Duration
		isDraining bool
		expected   protocol.ErrorCode
	}{
		"banned":           {identity: "alice", lifetime: time.Hour, expected: protocol.CodeBanned},
		"at draining node": {identity: "alice", lifetime: time.Hour, isDraining: true, expected: protocol.CodeBanned},
		"expired token":    {identity: "bob", lifetime: -time.Second, expected: protocol.CodeTokenExpired},
		"admissible":       {identity: "bob", lifetime: time.Hour, isDraining: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.stepOwner(buildModeration(room.ModerationBan))
			report := buildWaiting(otherNode, test.identity)
			report.Draining, report.Joins = test.isDraining, []replica.WaitingJoin{{
				SecretHash: report.Sessions[0], Identity: test.identity,
				IssuedAtMicroseconds: f.now.UnixMicro(), ExpiresAtMicroseconds: f.now.Add(test.lifetime).UnixMicro(),
			}}
			f.repeatInputs(10*time.Second, report)
			state := f.readStoredRoom().State
			ended, isRefused := state.FindEndedSession(report.Sessions[0])
			if require.Equal(t, test.expected != "", isRefused); isRefused {
				require.Equal(t, test.expected, ended.Reason.Code)
			}
			require.Zero(t, state.Sequence, "a report admits nobody")
			require.Nil(t, f.handover)
		})
	}
}

func TestReportedJoinIsNotAdmittedByAnUnbanInTheSameBatch(t *testing.T) {
	f := newFixture(t)
	f.stepOwner(buildModeration(room.ModerationBan))
	report := buildWaiting(otherNode, "alice")
	report.Joins = []replica.WaitingJoin{{SecretHash: report.Sessions[0], Identity: "alice", IssuedAtMicroseconds: f.now.Add(time.Second).UnixMicro()}}
	f.stepOwner(report, buildModeration(room.ModerationUnban))
	require.Zero(t, f.readStoredRoom().State.Sequence)
}
