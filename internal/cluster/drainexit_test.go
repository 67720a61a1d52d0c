package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestExitHandsOverEveryRoomAlthoughEachHasAClientThatCannotLink(t *testing.T) {
	const linkWaitTimeout = 3200 * time.Millisecond
	f := newFixture(t, peerA, peerB, peerC, peerD)
	ids := f.createRooms(slices.Repeat([]int{1}, 20)...)
	for _, id := range ids {
		f.setRoomSize(id, replica.Size{ParticipantCount: 40})
	}
	targets, preparedAt := map[string]store.Node{}, map[string]time.Time{}
	for f.stepAgent(cluster.Drain{Exit: true}); !f.agent.CanExit(); f.advanceTime(tick) {
		sends, handovers := filterEffects[cluster.SendToRoom](f), filterEffects[cluster.SendHandover](f)
		f.effects = nil
		for _, send := range sends {
			if prepare, isPrepare := send.Input.(replica.PrepareHandover); isPrepare {
				targets[send.Room], preparedAt[send.Room] = prepare.Target, f.now.Add(linkWaitTimeout)
			}
		}
		for _, send := range handovers {
			for _, id := range send.Handover.Rooms {
				f.claimRoom(id, send.Target)
			}
		}
		for _, id := range ids {
			if target, isPreparing := targets[id.Name]; isPreparing && !f.now.Before(preparedAt[id.Name]) {
				f.stepAgent(cluster.RoomHandover{Room: id, Handover: replica.Handover{Target: &target, IsPrepared: true, UnlinkedCount: 1}})
			}
		}
	}
	for _, ownership := range f.store.ListRecords().Ownerships {
		require.NotEqual(t, localNode, ownership.Owner, ownership.Room)
	}
}
