package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// activateInOutage returns the activated standby of peerA's room on a node that reaches neither the store nor a peer.
func activateInOutage(t *testing.T) (*fixture, cluster.RoomID) {
	f := newFixture(t, peerA, peerB)
	id := f.becomeStandby(roomName, peerA)
	f.renewalsFail = true
	f.advanceTime(3 * time.Second)
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
	return f, id
}

func TestActivatedStandbyWithoutAPermitStopsOnlyIfItsClientsHearTheOwner(t *testing.T) {
	for silentCount := range 2 {
		f, id := activateInOutage(t)
		f.sendReport(id, replica.Report{Waiting: []room.SecretHash{room.HashSecret(secret)}, SilentCount: silentCount})
		f.advanceTime(2 * time.Second)
		require.Len(t, filterRoomInputs[replica.Stop](f), 1-silentCount)
	}
}

func TestOwnerWithoutTheStoreReversesAnActivationByItsFeed(t *testing.T) {
	owner := newFixture(t, peerA)
	owned := owner.createRooms(1)[0]
	owner.commitBatch(owned, 1)
	owner.setReachablePeers([]store.Node{peerA}, 1)
	owner.renewalsFail = true
	owner.advanceTime(3 * time.Second)
	owner.effects = nil
	owner.stepAgent(cluster.ReverseActivation{Room: owned.Name})
	feeds := filterEffects[cluster.SendFeed](owner)
	require.NotEmpty(t, feeds)

	standby, id := activateInOutage(t)
	rooms := slices.Clone(feeds[0].Feed.Rooms)
	rooms[0].Room, rooms[0].Follow.Position.Epoch = id.Name, id.Epoch
	standby.stepAgent(cluster.Feed{Incarnation: localNode.Incarnation, Owner: peerA, Rooms: rooms})
	require.Len(t, filterRoomInputs[replica.Stop](standby), 1)
}

func TestRepeatedReportOfAnActivationNeedsTheStandbysConfirmation(t *testing.T) {
	f := newFixture(t, peerA)
	name := f.createRooms(1)[0].Name
	countReclaims := func(reportCount int) int {
		for range reportCount {
			claims := filterEffects[cluster.RoomClaimed](f)
			f.commitBatch(claims[len(claims)-1].Room, 1)
			f.setRoomLoad(claims[len(claims)-1].Room, 1)
			f.advanceTime(500 * time.Millisecond)
			f.stepAgent(cluster.ReverseActivation{Room: name})
		}
		return len(filterEffects[cluster.RoomClaimed](f)) - 1
	}
	require.Equal(t, 1, countReclaims(40))
	f.isStandbyActivated = true
	require.Equal(t, 2, countReclaims(2))
}
