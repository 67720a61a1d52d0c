package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

// finishPreparation reports that unlinkedCount clients have not reached the room's last target, and returns that target.
func (f *fixture) finishPreparation(id cluster.RoomID, unlinkedCount int) store.Node {
	preparations := filterRoomInputs[replica.PrepareHandover](f)
	prepared := buildPrepared(id, preparations[len(preparations)-1].Target)
	prepared.Handover.UnlinkedCount = unlinkedCount
	f.advanceTime(3200 * time.Millisecond)
	require.False(f.t, f.agent.CanExit())
	f.stepAgent(prepared)
	return *prepared.Handover.Target
}

func TestDrainChoosesTheTargetThatMostClientsReach(t *testing.T) {
	for name, test := range map[string]struct {
		unlinkedCounts []int
		expectedIndex  int
	}{
		"all reach the second":     {[]int{2, 0}, 1},
		"as many reach the second": {[]int{1, 1}, 1},
		"more reach the first":     {[]int{1, 2, 1}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB)
			id := f.createRooms(1)[0]
			f.stepAgent(cluster.Drain{Exit: true})
			var targets []store.Node
			for _, count := range test.unlinkedCounts {
				require.Empty(t, filterEffects[cluster.SendHandover](f))
				targets = append(targets, f.finishPreparation(id, count))
			}
			require.NotEqual(t, targets[0], targets[1])
			f.requireHandoverRequest(id, targets[test.expectedIndex], store.ClaimHandover)
		})
	}
}

func TestDrainPrefersTheStandbyForARoomWithABlockedPage(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.createRooms(1)[0]
	f.setRoomSize(id, replica.Size{HasMediaOnlyClient: true})
	f.addPeer(peerB)
	f.putNode(store.NodeRecord{Node: peerB, Version: "v2.0.0"})
	f.stepAgent(cluster.Drain{})
	require.Equal(t, peerA, f.finishPreparation(id, 1))
	f.requireHandoverRequest(id, peerA, store.ClaimHandover)
}
