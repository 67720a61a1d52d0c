package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room/replica"
)

func TestFeedCarriesEachQualitySummaryOnceAndNeedsNoCallOfItsOwn(t *testing.T) {
	owner, standby := newFixture(t, peerA), newFixture(t, peerA)
	ownedID, fedID := owner.createRooms(1)[0], standby.becomeStandby(roomName, peerA)
	owner.commitBatch(ownedID, 1)
	owner.sendReport(ownedID, replica.Report{IsOwner: true, Quality: []byte("summaries")})
	require.Nil(t, owner.getLastFeed().Feed.Rooms[0].Follow.Quality)

	owner.commitBatch(ownedID, 2)
	follow := owner.getLastFeed().Feed.Rooms[0].Follow
	follow.Position.Index, follow.Batches = 1, nil
	standby.deliverFeed(peerA, fedID, 1, follow)
	require.Equal(t, "summaries", string(filterRoomInputs[replica.Follow](standby)[1].Quality))
	owner.commitBatch(ownedID, 3)
	require.Nil(t, owner.getLastFeed().Feed.Rooms[0].Follow.Quality)
}
