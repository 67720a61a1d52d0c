package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestFailingRoomIsClaimedWithBackoffUntilItIsDeleted(t *testing.T) {
	f := newFixture(t)
	f.sendJoin(roomName, localNode.Name)
	claimCount := 0
	for range 5 * time.Minute / tick {
		starts := filterEffects[cluster.RoomClaimed](f)
		f.effects = nil
		for range starts {
			claimCount++
			f.stepAgent(cluster.ReplicaStopped{Replica: f.replicaIDs[roomName], Failed: true})
		}
		f.advanceTime(tick)
	}
	require.Equal(t, 10, claimCount)

	require.NoError(t, f.store.ForceDeleteRoom(t.Context(), roomName, store.Receipt{}))
	f.stepAgent()
	f.sendJoin(roomName, localNode.Name)
	require.Len(t, filterEffects[cluster.RoomClaimed](f), 1)
}
