package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/rtc/table"
	"github.com/wovenleaf/rsfu/protocol"
)

// startStandby returns a second replica that has the state of owner, and a link to it for each of identities.
func startStandby(owner *fixture, identities ...string) (standby *fixture, links []*connection) {
	standby = &fixture{t: owner.t, now: owner.now, store: owner.store, epoch: owner.epoch, keepsLinks: true}
	standby.startReplica(replica.Config{})
	state := owner.committed.State
	standby.stepOwner(replica.Follow{Position: owner.committed.Position, Instance: state.Instance, Snapshot: state.EncodeSnapshot()})
	for _, identity := range identities {
		links = append(links, standby.sendHello(identity, protocol.Hello{Passive: true, Generation: 2, Resume: &protocol.Resume{Sequence: state.Sequence}}))
	}
	return standby, links
}

func (f *fixture) followLastCommit(owner *fixture) {
	f.stepOwner(replica.Follow{Position: owner.committed.Position, Batches: [][]byte{owner.committed.Batch}})
}

func (f *fixture) promoteReplica() {
	log := f.claimRoom()
	f.stepOwner(replica.Promote{Epoch: f.epoch, Log: log})
}

func TestStandbyEnforcesTheOwnersCommits(t *testing.T) {
	owner := newLinkFixture(t)
	owner.joinRoom("alice")
	standby, links := startStandby(owner, "alice")
	require.Zero(t, links[0].messages[0].Epoch)
	require.False(t, standby.table.Transports[0].Uplinks[0].Muted)

	owner.stepOwner(buildModeration(room.ModerationMute))
	standby.followLastCommit(owner)
	require.True(t, standby.table.Transports[0].Uplinks[0].Muted)
	require.Equal(t, owner.report.Position, standby.report.Position)

	owner.stepOwner(buildModeration(room.ModerationBan))
	standby.followLastCommit(owner)
	require.Empty(t, standby.table.Transports)
	require.Equal(t, protocol.CodeRetry, links[0].errorCode)
	require.Empty(t, links[0].events)
	require.Empty(t, standby.commits)
}

func TestLaggingStandbyAnswersRetry(t *testing.T) {
	owner := newLinkFixture(t)
	owner.joinRoom("alice")
	_, links := startStandby(owner, "bob")
	require.Equal(t, protocol.CodeRetry, links[0].errorCode)
}

func TestActivationIsAnnouncedOnBothPaths(t *testing.T) {
	owner := newLinkFixture(t)
	owner.joinRoom("alice")
	standby, links := startStandby(owner, "alice")
	activation := protocol.Activation{Epoch: owner.epoch, Number: 1}
	standby.stepOwner(replica.Activate{Activation: activation})
	require.Equal(t, activation, links[0].heartbeat.Activation)
	require.Equal(t, table.Activation(activation), standby.table.Activation)
}

func TestPromotionReplaysWhatTheStandbyMissedWithoutSDP(t *testing.T) {
	owner := newLinkFixture(t)
	atOwner := owner.joinRoom("alice")
	standby, links := startStandby(owner, "alice")
	owner.stepOwner(atOwner.buildMute(1))
	alice := links[0]
	alice.messages = nil

	standby.promoteReplica()
	require.Len(t, alice.messages, 2)
	require.Equal(t, standby.epoch, alice.messages[0].Epoch)
	require.Equal(t, uint64(2), alice.welcome.TransportID)
	require.Equal(t, atOwner.events, alice.events)
	require.True(t, standby.table.Transports[0].Uplinks[0].Muted)

	// Request 3 was sent before the Welcome arrived.
	standby.stepOwner(alice.buildMute(3), alice.buildMute(1), alice.buildMute(2))
	require.Equal(t, []protocol.Outcome{{RequestID: 1, Sequence: 2}, {RequestID: 2, Sequence: 3}}, alice.outcomes)
}

func TestPromotionDoesNotShowASilentLinkAsConnected(t *testing.T) {
	owner := newLinkFixture(t)
	owner.closeSocket(owner.joinRoom("alice"))
	standby, links := startStandby(owner, "alice")
	links[0].silent = true
	standby.promoteReplica()
	standby.advanceTime(5 * time.Second)
	require.Empty(t, standby.commits)
}

func TestOwnerCountsAsSilentOnlyForMostClients(t *testing.T) {
	identities := []string{"alice", "bob", "carol", "dave"}
	for roomSize, reportCount := range map[int]int{2: 2, 3: 2, 4: 3} {
		owner := newLinkFixture(t)
		for _, identity := range identities[:roomSize] {
			owner.joinRoom(identity)
		}
		standby, links := startStandby(owner, identities[:roomSize]...)
		for _, link := range links[:reportCount] {
			require.False(t, standby.report.IsOwnerSilent)
			link.ping = protocol.Ping{NeedsOwner: true, OwnerSilent: true}
			standby.stepOwner(link.buildPing())
		}
		require.True(t, standby.report.IsOwnerSilent)
		require.Len(t, standby.report.Waiting, reportCount)
	}
}
