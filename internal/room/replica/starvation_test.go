package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestJoinAndModerationCommitBehindSlowWrites(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	finishSlowWrite := func() {
		f.advanceTime(1100 * time.Millisecond)
		f.stepOwner(replica.WriteResult{Err: f.executeWrite()})
	}
	f.writesBlocked = true
	f.stepOwner(alice.buildMute(1))
	f.stepOwner(alice.buildMute(2))
	finishSlowWrite()

	bob := f.joinRoom("bob")
	f.stepOwner(alice.buildMute(3), buildModeration(room.ModerationBan))
	finishSlowWrite()
	finishSlowWrite()
	require.NotNil(t, bob.welcome)
	require.Nil(t, f.moderationResults[0].Error)
}

func TestRepeatedModerationDoesNotWaitForTheWriteInFlight(t *testing.T) {
	f := newFixture(t)
	bob := f.joinRoom("bob")
	f.stepOwner(buildModeration(room.ModerationBan))
	f.writesBlocked = true
	f.stepOwner(bob.buildMute(1))
	f.stepOwner(buildModeration(room.ModerationBan), buildModeration(room.ModerationUnban))
	require.Equal(t, []room.ModerationResult{f.moderationResults[0], f.moderationResults[0]}, f.moderationResults)
}

func TestJoinCommitsIfTheTargetOfAHandoverNeverClaims(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	f.stepOwner(replica.PrepareHandover{Target: otherNode})
	bob := f.joinRoom("bob")
	f.advanceTime(3 * time.Second)
	require.NotNil(t, bob.welcome)
}

func TestRepeatedOfferIsAnsweredOncePerConnection(t *testing.T) {
	f := newFixture(t)
	f.joinRoom("alice")
	alice := f.resumeSession("alice", 2, protocol.Resume{TransportID: 1, Sequence: 1})
	offer := replica.Receive{Connection: alice.id, Message: protocol.ClientMessage{Negotiation: &protocol.Negotiation{Offer: &protocol.Offer{ID: 1, SDP: "v"}}}}
	f.stepOwner(offer, offer, offer)
	require.Len(t, alice.messages, 2, "the welcome and one reply")
	require.EqualValues(t, 1, alice.messages[1].Negotiation.Reply.OfferID)
}

func TestBlockedPageKeepsItsSessionOnThePromotedStandby(t *testing.T) {
	f := newLinkFixture(t)
	f.joinRoom("alice")
	f.startReplica(replica.Config{})
	f.stepOwner(replica.Follow{Position: f.committed.Position, Instance: f.committed.State.Instance, Snapshot: f.committed.State.EncodeSnapshot()})
	alice := f.resumeSession("alice", 2, protocol.Resume{})
	alice.silent = true
	connectivityCheck := replica.MediaReceived{TransportID: uint64(alice.id)}
	f.repeatInputs(time.Minute, connectivityCheck)

	log := f.claimRoom()
	f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log})
	f.repeatInputs(2*expiryTimeout, connectivityCheck)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
}

func TestPresenceChangesIfTheTargetOfAHandoverNeverClaims(t *testing.T) {
	f := newFixture(t)
	alice := f.joinRoom("alice")
	f.stepOwner(replica.PrepareHandover{Target: otherNode})
	f.closeSocket(alice)
	f.advanceTime(3 * time.Second)
	require.Equal(t, protocol.PresenceReconnecting, f.readPresence("alice"))
}

func TestStandbyIsNotPreparedBeforeTheHandshakeOfALinkWithStreams(t *testing.T) {
	f := newLinkFixture(t)
	f.joinRoom("alice")
	f.startReplica(replica.Config{})
	f.stepOwner(replica.Follow{Position: f.committed.Position, Instance: f.committed.State.Instance, Snapshot: f.committed.State.EncodeSnapshot()})
	alice := f.resumeSession("alice", 2, protocol.Resume{})
	require.True(t, f.report.IsNegotiating)
	f.stepOwner(replica.MediaReceived{TransportID: uint64(alice.id)})
	require.False(t, f.report.IsNegotiating)
}

func TestResumeWithoutMediaRestartsTheResumeWindow(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	f.advanceTime(expiryTimeout - time.Second)
	f.closeSocket(f.resumeSession("alice", 2, protocol.Resume{}))
	f.advanceTime(expiryTimeout - time.Second)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
}
