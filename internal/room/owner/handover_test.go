package owner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/owner"
	"github.com/wovenleaf/rsfu/protocol"
)

var redirectMessage = protocol.ServerMessage{Redirect: &protocol.Redirect{Node: otherNode.Node}}

// startPlannedHandover returns the new owner of a room in which alice has resumed and bob has not.
func startPlannedHandover(t *testing.T) (f *fixture, alice *connection) {
	f = newFixture(t)
	f.joinRoom("alice")
	f.joinRoom("bob")
	f.startOwner(owner.Config{Planned: true})
	f.commits = nil
	return f, f.resumeSession("alice", 2, protocol.Resume{Sequence: 2})
}

func TestPlannedHandoverHoldsChangesThroughBothPhases(t *testing.T) {
	f, alice := startPlannedHandover(t)
	bob := f.resumeSession("bob", 2, protocol.Resume{Sequence: 2})
	require.Equal(t, protocol.HandoverPrepare, bob.welcome.Handover)
	f.stepOwner(alice.buildMute(1))
	alice.ping.MediaReady = true
	f.advanceTime(300 * time.Millisecond)
	require.Equal(t, protocol.HandoverPrepare, bob.heartbeat.Handover)

	bob.ping.MediaReady = true
	f.stepOwner(bob.buildPing())
	require.Equal(t, protocol.HandoverSwitch, bob.heartbeat.Handover)
	f.advanceTime(800*time.Millisecond - tick)
	require.Empty(t, f.commits)

	f.advanceTime(tick)
	require.Len(t, bob.events, 1)
	require.Equal(t, &protocol.Heartbeat{Handover: protocol.HandoverNone}, bob.messages[len(bob.messages)-2].Heartbeat, "the phase ends before the event")
}

func TestStreamStartsInTheSwitchPhaseUnlessAnEarlierRequestIsHeld(t *testing.T) {
	f, alice := startPlannedHandover(t)
	bob := f.resumeSession("bob", 2, protocol.Resume{Sequence: 2})
	f.stepOwner(
		bob.buildMute(1),
		bob.buildRequest(protocol.Request{ID: 2, Action: protocol.ActionUnmute, TrackID: "bob"}),
		alice.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionPublish, Track: &protocol.Track{ID: "music", Kind: protocol.KindAudio, Muted: true}}),
		alice.buildRequest(protocol.Request{ID: 2, Action: protocol.ActionUnmute, TrackID: "music"}),
		alice.buildRequest(protocol.Request{ID: 3, Action: protocol.ActionSubscribe, TrackID: "bob"}),
		alice.buildRequest(protocol.Request{ID: 4, Action: protocol.ActionUnpublish, TrackID: "music"}),
	)
	require.Empty(t, f.commits, "publishers still send to the old owner")

	alice.ping.MediaReady, bob.ping.MediaReady = true, true
	f.stepOwner(alice.buildPing(), bob.buildPing())
	require.Equal(t, protocol.HandoverSwitch, alice.heartbeat.Handover)
	require.Len(t, alice.outcomes, 3)
	require.Empty(t, bob.outcomes)

	f.advanceTime(800 * time.Millisecond)
	require.Len(t, alice.outcomes, 4)
	require.Len(t, bob.outcomes, 2)
}

func TestJoinCommitsInTheSwitchPhaseUnlessItReplacesASession(t *testing.T) {
	f, alice := startPlannedHandover(t)
	f.advanceTime(time.Second)
	require.Equal(t, protocol.HandoverSwitch, alice.heartbeat.Handover)
	reloaded := f.sendHello("bob", protocol.Hello{Join: &protocol.Join{}, Secret: "new secret", Generation: 1})
	require.NotNil(t, f.joinRoom("carol").welcome)
	require.Nil(t, reloaded.welcome)
	f.advanceTime(time.Second)
	require.NotNil(t, reloaded.welcome)
}

func TestPlannedHandoverTimesOutForAnAbsentSession(t *testing.T) {
	f, alice := startPlannedHandover(t)
	alice.ping.MediaReady = true
	f.stepOwner(alice.buildMute(1))
	f.advanceTime(time.Second - tick)
	require.Equal(t, protocol.HandoverPrepare, alice.heartbeat.Handover)
	f.advanceTime(tick)
	require.Equal(t, protocol.HandoverSwitch, alice.heartbeat.Handover)

	f.advanceTime(time.Second - tick)
	require.Equal(t, protocol.HandoverNone, alice.heartbeat.Handover)
	require.Empty(t, f.commits)
	f.advanceTime(tick)
	require.Len(t, alice.outcomes, 1)
}

func TestHandoverWaitsForEveryStandby(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	f.stepOwner(owner.PrepareHandover{Target: otherNode})
	require.Equal(t, otherNode.URL, alice.heartbeat.Standby.URL)
	require.True(t, alice.heartbeat.Standby.Urgent)

	alice.ping.StandbyURL, bob.ping.StandbyURL = otherNode.URL, "ws://third"
	f.advanceTime(tick)
	require.Nil(t, f.handover)
	bob.ping.StandbyURL = otherNode.URL
	f.advanceTime(tick)
	require.Equal(t, &otherNode, f.handover)
}

func TestHandoverWaitsBrieflyForStartingStreams(t *testing.T) {
	for name, isCommitBlocked := range map[string]bool{"commit in flight": true, "unanswered offer": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			alice := f.joinRoom("alice")
			bob := f.sendHello("bob", protocol.Hello{Join: &protocol.Join{}, Generation: 1})
			alice.ping.StandbyURL, bob.ping.StandbyURL = otherNode.URL, otherNode.URL
			f.advanceTime(time.Second)
			f.writesBlocked = isCommitBlocked
			f.stepOwner(bob.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionSubscribe, TrackID: "alice"}))
			f.stepOwner(owner.PrepareHandover{Target: otherNode})
			f.advanceTime(300*time.Millisecond - tick)
			require.Nil(t, f.handover)
			f.advanceTime(tick)
			require.Equal(t, &otherNode, f.handover)
		})
	}
}

func TestHandoverWaitsBetweenACommitAndItsOffer(t *testing.T) {
	f := newFixture(t)
	alice, bob := f.joinRoom("alice"), f.joinRoom("bob")
	alice.ping.StandbyURL, bob.ping.StandbyURL = otherNode.URL, otherNode.URL
	f.advanceTime(time.Second)
	f.stepOwner(bob.buildRequest(protocol.Request{ID: 1, Action: protocol.ActionSubscribe, TrackID: "alice"}), owner.PrepareHandover{Target: otherNode})
	require.Len(t, bob.outcomes, 1)
	require.Nil(t, f.handover)
}

func TestHandoverProceedsWithoutStandbysAfterATimeout(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.stepOwner(owner.PrepareHandover{Target: otherNode})
	f.advanceTime(1500*time.Millisecond - tick)
	require.Nil(t, f.handover)
	f.advanceTime(tick)
	require.Equal(t, &otherNode, f.handover)
}

func TestOptionalHandoverWaitsForStandbysUntilItIsCanceled(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(owner.Status{FallbackURLs: []string{"ws://third"}}, owner.PrepareHandover{Target: otherNode, Optional: true})
	f.advanceTime(10 * time.Second)
	require.Nil(t, f.handover)

	f.stepOwner(owner.CancelHandover{})
	require.Equal(t, "ws://third", alice.heartbeat.Standby.URL)
	alice.ping.StandbyURL = otherNode.URL
	f.advanceTime(time.Second)
	require.Nil(t, f.handover)
}

func TestCanceledHandoverEndsTheUrgencyWithoutAFallback(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(owner.PrepareHandover{Target: otherNode}, owner.Status{}, owner.CancelHandover{})
	require.NotNil(t, alice.heartbeat.Standby)
	require.False(t, alice.heartbeat.Standby.Urgent)
}

func TestPartlyUnreachableRoomMovesOnlyWhenConnectedClientsHaveAStandby(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.closeSocket(f.joinRoom("bob"))
	f.reportWaiting("bob", 5*time.Second)
	require.Nil(t, f.handover)

	alice.ping.StandbyURL = otherNode.URL
	f.reportWaiting("bob", 2*tick)
	require.Equal(t, &otherNode, f.handover)
}
