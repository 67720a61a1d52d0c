package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestHandoverCarriesTheLinkLimits(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	prepared := buildPrepared(f.requireClaim(store.ClaimCreate).Room, peerA)
	f.stepAgent(cluster.Drain{})
	prepared.Handover.LinkLimits = replica.LinkLimits{"alice": 400e3}
	f.stepAgent(prepared)
	require.Equal(t, prepared.Handover.LinkLimits, filterEffects[cluster.SendHandover](f)[0].Handover.LinkLimits[roomName])
}

func TestFeedCarriesEachChangeOfTheLinkLimits(t *testing.T) {
	owner, standby := newFixture(t, peerA), newFixture(t, peerA)
	ownedID, fedID := owner.createRooms(1)[0], standby.becomeStandby(roomName, peerA)
	owner.commitBatch(ownedID, 1)
	for index, limits := range []replica.LinkLimits{{"alice": 400e3}, nil} {
		owner.sendReport(ownedID, replica.Report{IsOwner: true, LinkLimits: limits})
		for range 2 {
			standby.deliverFeed(peerA, fedID, 1, owner.getLastFeed().Feed.Rooms[0].Follow)
		}
		follows := filterRoomInputs[replica.Follow](standby)[1:]
		require.Len(t, follows, index+1)
		require.Equal(t, limits, follows[index].LinkLimits)
	}
}

func TestFeedCarriesTheSpeakerOrderWhenItChangesAndInARefresh(t *testing.T) {
	owner, standby := newFixture(t, peerA), newFixture(t, peerA)
	ownedID, fedID := owner.createRooms(1)[0], standby.becomeStandby(roomName, peerA)
	owner.commitBatch(ownedID, 1)
	report := replica.Report{IsOwner: true, SpeakerOrder: []string{"bob", "alice"}}
	owner.sendReport(ownedID, report)
	standby.deliverFeed(peerA, fedID, 1, owner.getLastFeed().Feed.Rooms[0].Follow)
	follows := filterRoomInputs[replica.Follow](standby)
	require.Equal(t, report.SpeakerOrder, follows[len(follows)-1].SpeakerOrder)

	owner.commitBatch(ownedID, 2)
	follow := owner.getLastFeed().Feed.Rooms[0].Follow
	require.Len(t, follow.Batches, 1)
	require.Empty(t, follow.SpeakerOrder)

	owner.advanceTime(3 * time.Second)
	require.Equal(t, report.SpeakerOrder, owner.getLastFeed().Feed.Rooms[0].Follow.SpeakerOrder)
}
