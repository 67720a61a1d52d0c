package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
)

const pacedRoomSize = 10

// createRoomsWithoutLinks starts 100 rooms of pacedRoomSize clients, whose standbys answer their first feeds at once.
func (f *fixture) createRoomsWithoutLinks() []cluster.RoomID {
	ids := f.createRooms(make([]int, 100)...)
	for _, id := range ids {
		f.setRoomSize(id, replica.Size{ParticipantCount: pacedRoomSize})
		f.commitBatch(id, 1)
	}
	return ids
}

func (f *fixture) countLinkingClients() (count int) {
	for _, status := range filterRoomInputs[replica.Status](f) {
		if status.StandbyURL != "" {
			count += pacedRoomSize
		}
	}
	return count
}

func TestLinksToNewStandbysSpeedUpWhileFeedsArePrompt(t *testing.T) {
	f := newFixture(t, peerA)
	f.createRoomsWithoutLinks()
	require.Equal(t, 100, f.countLinkingClients())
	f.advanceTime(time.Second)
	require.InDelta(t, 310, f.countLinkingClients(), 20)
	f.advanceTime(time.Second)
	require.Equal(t, 1000, f.countLinkingClients())
}

func TestLinksToNewStandbysContinueSlowlyWhileAFeedIsLate(t *testing.T) {
	f := newFixture(t, peerA)
	f.createRoomsWithoutLinks()
	f.areFeedsUnanswered = true
	f.advanceTime(2 * time.Second)
	require.InDelta(t, 170, f.countLinkingClients(), 20)
}

func TestHandoverDoesNotWaitForThePaceOfLinks(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.createRoomsWithoutLinks()
	f.stepAgent(cluster.RoomHandover{Room: ids[len(ids)-1], Handover: replica.Handover{Target: &peerA}})
	require.Equal(t, 100+pacedRoomSize, f.countLinkingClients())
}
