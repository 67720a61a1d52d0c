package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/protocol"
)

// relayMediaOnlySessions advances both replicas, passes packets to source, and passes its reports to owner.
func relayMediaOnlySessions(source, owner *fixture, duration time.Duration, packets ...replica.Input) {
	for range duration / tick {
		source.mediaOnlySessions = nil
		source.repeatInputs(tick, packets...)
		owner.repeatInputs(tick, replica.Waiting{IsIndirect: true, Sessions: source.mediaOnlySessions})
	}
}

func TestBlockedPageKeepsItsSessionOnANodeWithoutItsTransport(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		previous := newLinkFixture(t)
		alice := previous.joinRoom("alice")
		alice.silent = true
		previous.sendMedia(alice, time.Second)

		next, _ := startStandby(previous)
		next.promoteReplica()
		if previous.stepOwner(replica.Demote{NewOwner: newOwner}); isStopped {
			previous.stepOwner(replica.Stop{})
		}
		relayMediaOnlySessions(previous, next, 2*expiryTimeout, replica.MediaReceived{TransportID: uint64(alice.id)})
		require.Len(t, next.readStoredRoom().State.Sessions(), 1)

		relayMediaOnlySessions(previous, next, expiryTimeout+2*time.Second)
		require.Empty(t, next.readStoredRoom().State.Sessions())
		require.Equal(t, isStopped, previous.isStopped)
	}
}

func TestStoppedReplicaKeepsOnlySilentClientsWithoutStreamsForAnHour(t *testing.T) {
	f := newLinkFixture(t)
	alice, _ := f.joinRoom("alice"), f.joinRoom("bob")
	alice.silent = true
	f.sendMedia(alice, time.Second)
	f.stepOwner(replica.Stop{})
	f.sendMedia(alice, time.Hour-time.Second)
	require.Len(t, f.table.Transports, 1)
	require.Empty(t, f.table.Transports[0].Uplinks)
	require.Empty(t, f.table.Transports[0].Downlinks)
	require.Nil(t, f.resumeSession("alice", 2, protocol.Resume{}).welcome)

	f.sendMedia(alice, time.Second)
	require.True(t, f.isStopped)
	require.Empty(t, f.table.Transports)
}

func TestStandbyDoesNotReportAClientThatPingsAtThePassiveInterval(t *testing.T) {
	owner := newLinkFixture(t)
	owner.joinRoom("alice")
	standby, links := startStandby(owner, "alice")
	links[0].silent = true
	standby.sendMedia(links[0], protocol.PassiveInterval+time.Second)
	require.Empty(t, standby.mediaOnlySessions)
}
