package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

var thirdNode = store.Node{Node: protocol.Node{Name: "third", Incarnation: "third", URL: "ws://third"}}

// repeatInputs delivers inputs on every tick of duration.
func (f *fixture) repeatInputs(duration time.Duration, inputs ...replica.Input) {
	for range duration / tick {
		f.stepOwner(inputs...)
		f.advanceTime(tick)
	}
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

func TestAwaitedReportsDeferAnExpiry(t *testing.T) {
	f := newFixture(t)
	f.closeSocket(f.joinRoom("alice"))
	f.closeSocket(f.joinRoom("bob"))
	f.stepOwner(replica.Status{AwaitsReports: true})
	f.advanceTime(expiryTimeout + time.Second)
	require.Len(t, f.readStoredRoom().State.Sessions(), 2)
	f.reportWaiting("alice", tick)
	f.stepOwner(replica.Status{})
	f.reportWaiting("alice", time.Second)
	require.Len(t, f.readStoredRoom().State.Sessions(), 1)
	require.Equal(t, protocol.PresenceReconnecting, f.readPresence("alice"))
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
