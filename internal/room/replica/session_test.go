package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// expiryTimeout is the resume window plus the allowance for the reconnect.
const expiryTimeout = 33 * time.Second

func (f *fixture) readPresence(identity string) protocol.Presence {
	participant, _ := f.readStoredRoom().State.FindParticipant(identity)
	return participant.Presence
}

// reportWaiting has otherNode report a held resume of identity on every tick of duration.
func (f *fixture) reportWaiting(identity string, duration time.Duration) {
	for range duration / tick {
		f.stepOwner(replica.Waiting{Sessions: []room.SecretHash{room.HashSecret(identity)}})
		f.advanceTime(tick)
	}
}

func TestOwnerAsksForASearchOnlyIfOneCanHelp(t *testing.T) {
	for name, test := range map[string]struct {
		status   replica.Status
		expected protocol.Heartbeat
	}{
		"late store": {replica.Status{Degraded: true}, protocol.Heartbeat{CannotCommit: true}},
		"isolated":   {replica.Status{Degraded: true, IsIsolated: true}, protocol.Heartbeat{CannotCommit: true, Degraded: true}},
		"silent node": {
			replica.Status{Degraded: true, SearchURL: thirdNode.URL},
			protocol.Heartbeat{CannotCommit: true, Degraded: true, SearchURL: thirdNode.URL, FallbackURLs: []string{thirdNode.URL}},
		},
	} {
		f := newFixture(t)
		alice := f.joinRoom("alice")
		f.stepOwner(test.status)
		require.Equal(t, &test.expected, alice.messages[len(alice.messages)-1].Heartbeat, name)
	}
}

func TestPresenceFollowsTheConnection(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	require.Equal(t, protocol.PresenceReconnecting, f.readPresence("alice"))

	f.resumeSession("alice", 2, protocol.Resume{}).silent = true
	f.advanceTime(3*time.Second - tick)
	require.Equal(t, protocol.PresenceConnected, f.readPresence("alice"))
	f.advanceTime(tick)
	require.Equal(t, protocol.PresenceReconnecting, f.readPresence("alice"))
}

func TestPresenceIsUnchangedDuringTheGraceAfterAClaim(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.joinRoom("bob")
	f.startOwner(replica.Config{})
	f.advanceTime(3*time.Second - tick)
	require.Empty(t, f.resumeSession("alice", 2, protocol.Resume{Sequence: 2}).events)

	f.advanceTime(tick)
	require.Equal(t, protocol.PresenceConnected, f.readPresence("alice"))
	require.Equal(t, protocol.PresenceReconnecting, f.readPresence("bob"))
}

func TestSessionExpiry(t *testing.T) {
	const absence = 10 * time.Second
	for name, test := range map[string]struct {
		interrupt         func(*fixture)
		expectedRemainder time.Duration
	}{
		"runs while the session is detached": {func(*fixture) {}, expiryTimeout - absence},
		"starts at the disconnect, not at the previous Step": {func(f *fixture) {
			alice := f.resumeSession("alice", 2, protocol.Resume{})
			f.now = f.now.Add(tick)
			f.closeSocket(alice)
		}, expiryTimeout},
		"restarts on a new owner": {func(f *fixture) { f.startOwner(replica.Config{}) }, expiryTimeout},
		"is suspended while the node is degraded": {func(f *fixture) {
			f.stepOwner(replica.Status{Degraded: true})
			f.advanceTime(time.Minute)
			f.stepOwner(replica.Status{})
		}, expiryTimeout - absence},
		"is suspended once a write has stalled for 1 s": {func(f *fixture) {
			f.writesBlocked = true
			f.joinRoom("bob")
			f.advanceTime(time.Minute)
			f.unblockWrites()
		}, expiryTimeout - absence - (time.Second - tick)},
		"restarts 2 s after another node reports a held resume": {func(f *fixture) {
			f.reportWaiting("alice", time.Minute)
			f.advanceTime(2*time.Second - 2*tick)
		}, expiryTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.closeSocket(f.joinRoom("alice"))
			f.advanceTime(absence)
			test.interrupt(f)

			f.advanceTime(test.expectedRemainder - tick)
			require.Equal(t, protocol.PresenceReconnecting, f.readPresence("alice"))
			f.advanceTime(tick)
			require.Equal(t, protocol.CodeSessionExpired, f.resumeSession("alice", 2, protocol.Resume{}).errorCode)
		})
	}
}

func TestOnlyAHigherGenerationDisplacesAConnection(t *testing.T) {
	f := newFixture(t)
	first := f.joinRoom("alice")
	current := f.resumeSession("alice", 3, protocol.Resume{})
	require.Equal(t, protocol.CodeRetry, first.errorCode)

	for _, generation := range []uint64{2, 3} {
		require.Equal(t, protocol.CodeRetry, f.resumeSession("alice", generation, protocol.Resume{}).errorCode)
	}
	f.stepOwner(first.buildMute(1), replica.Detach{Connection: first.id})
	require.Empty(t, current.outcomes)
	f.stepOwner(current.buildMute(1))
	require.Len(t, current.outcomes, 1)
}

func TestResumeKeepsOnlyTheTransportThatItNames(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	firstTable := f.table
	require.EqualValues(t, 1, f.resumeSession("alice", 2, protocol.Resume{TransportID: 1}).welcome.TransportID)
	require.Equal(t, firstTable, f.table)

	require.EqualValues(t, 3, f.resumeSession("alice", 3, protocol.Resume{}).welcome.TransportID)
	require.NotEqual(t, firstTable.Transports[0].ID, f.table.Transports[0].ID)
}

func TestDrainingNodeKeepsAWaitingSessionAliveWithoutGettingTheRoom(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	for range 2 * expiryTimeout / tick {
		f.stepOwner(replica.Waiting{Sessions: []room.SecretHash{room.HashSecret("alice")}})
		f.advanceTime(tick)
	}
	require.Equal(t, protocol.PresenceReconnecting, f.readPresence("alice"))
	require.Nil(t, f.handover)
}

func TestJoinThatAHandoverHoldsGetsHeartbeats(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.stepOwner(replica.PrepareHandover{Target: otherNode})
	bob := f.joinRoom("bob")
	f.advanceTime(900 * time.Millisecond)
	require.Equal(t, []protocol.ServerMessage{{Epoch: f.epoch, Heartbeat: &protocol.Heartbeat{}}}, bob.messages)
}

func TestMaximumAgeCountsFromTheJoinAcrossOwners(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.advanceTime(6 * time.Second)
	f.startOwner(replica.Config{MaxSessionAge: 10 * time.Second})
	alice := f.resumeSession("alice", 2, protocol.Resume{Sequence: 1})
	f.advanceTime(4*time.Second - tick)
	require.Empty(t, alice.errorCode)
	f.advanceTime(tick)
	require.Equal(t, protocol.CodeSessionTooOld, alice.errorCode)
}

func TestEverySessionTransitionIsReportedOnceWithAReasonCode(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	f.resumeSession("alice", 2, protocol.Resume{})
	f.resumeSession("alice", 3, protocol.Resume{}).silent = true
	f.advanceTime(3 * time.Second)
	f.stepOwner(f.resumeSession("alice", 4, protocol.Resume{}).buildMute(9))
	f.resumeSession("alice", 5, protocol.Resume{})
	f.stepOwner(buildModeration(room.ModerationBan))
	f.resumeSession("alice", 6, protocol.Resume{})
	f.joinRoom("bob")
	f.stepOwner(replica.Demote{NewOwner: newOwner})
	require.Equal(t, []string{
		"session attached: joined", "session detached: socket_closed",
		"session attached: resumed", "session detached: displaced",
		"session attached: resumed", "session detached: silence_timeout",
		"session attached: resumed", "session detached: invalid_message",
		"session attached: resumed", "session ended: banned", "session refused: banned",
		"session attached: joined", "session detached: room_moved",
	}, f.sessionTransitions)
}
