package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestAdmissionReservesCapacityForANodeFailure(t *testing.T) {
	for name, test := range map[string]struct {
		peerB store.NodeRecord
		// limit is the load of peerA at which new rooms are refused.
		limit int64
	}{
		"equal nodes":     {store.NodeRecord{Node: peerB, Load: 100}, 2*capacity - 100},
		"larger node":     {store.NodeRecord{Node: peerB, Capacity: 5 * capacity}, 2 * capacity},
		"draining node":   {store.NodeRecord{Node: peerB, Load: 100, Draining: true}, capacity - 100},
		"overloaded node": {store.NodeRecord{Node: peerB, Load: 100, Overloaded: true}, capacity},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, peerA, peerB)
			f.putNode(test.peerB)
			f.putNode(store.NodeRecord{Node: peerA, Load: test.limit - 1})
			require.Nil(t, f.getLastMessage(f.sendJoin("admitted", "")).Error)
			f.putNode(store.NodeRecord{Node: peerA, Load: test.limit})
			f.requireError(f.sendJoin("refused", ""), protocol.CodeNoCapacity)
		})
	}
}

func TestSingleNodeAdmitsUpToItsCapacity(t *testing.T) {
	f := newFixture(t)
	f.createRooms(capacity-1, 1)
	f.requireError(f.sendJoin(roomName, ""), protocol.CodeNoCapacity)
}

func TestFullClusterRefusesOnlyUnpinnedNewRooms(t *testing.T) {
	f := newFixture(t, peerA)
	existing := f.createRooms(2 * capacity)[0]
	f.stepAgent(cluster.MediaOverload{Overloaded: true})
	f.requireError(f.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: true}, auth.Claims{Room: "new"}), protocol.CodeNoCapacity)

	f.effects = nil
	f.sendJoin(existing.Name, "")
	f.sendJoin("pinned", localNode.Name)
	f.setOwner(peerA, store.ClaimCreate)
	f.probeOutcome = cluster.ProbeCrashed
	f.sendResume(peerA.Incarnation)
	require.Len(t, filterRoomInputs[replica.Attach](f), 3)
}

func TestOverloadedNodePublishesThatAndTakesNoNewRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.stepAgent(cluster.MediaOverload{Overloaded: true})
	require.True(t, f.getPublishedRecord().Overloaded)
	require.NotContains(t, f.placeRooms(""), localNode.Name)
	connection := f.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: true}, auth.Claims{Room: roomName})
	require.NotNil(t, f.getLastMessage(connection).Redirect)

	f.stepAgent(cluster.MediaOverload{})
	require.Contains(t, f.placeRooms(""), localNode.Name)
}

func TestMinorLoadChangesArePublishedRarely(t *testing.T) {
	f := newFixture(t)
	id := f.createRooms(1000)[0]
	f.setRoomSize(id, replica.Size{ParticipantCount: 10, SubscriptionCount: 1000})
	require.Equal(t, cluster.Status{Ready: true, Rooms: 1, Participants: 10, Load: 1020, Capacity: capacity}, f.agent.Status())
	var delay time.Duration
	for ; f.getPublishedRecord().Load == 1000 && delay < time.Minute; delay += tick {
		f.advanceTime(tick)
	}
	require.EqualValues(t, 1020, f.getPublishedRecord().Load)
	require.Greater(t, delay, 20*time.Second)
	require.Less(t, delay, 40*time.Second, "each incarnation has its own interval below the longest")

	f.setRoomLoad(id, 2000)
	f.advanceTime(time.Second - tick)
	require.EqualValues(t, 1020, f.getPublishedRecord().Load)
	f.advanceTime(tick)
	require.EqualValues(t, 2000, f.getPublishedRecord().Load)
}

// countStandbys returns how many of the rooms have their standby at each URL.
func (f *fixture) countStandbys(ids []cluster.RoomID) map[string]int {
	counts := map[string]int{}
	for _, id := range ids {
		counts[f.getStandbyURL(id)]++
	}
	return counts
}

func (f *fixture) getStandbyURL(id cluster.RoomID) (url string) {
	for _, send := range filterEffects[cluster.SendToRoom](f) {
		if status, isStatus := send.Input.(replica.Status); isStatus && send.Room == id.Name {
			url = status.FallbackURLs[0]
		}
	}
	return url
}

func TestRoomsThatGrowLargeStopSharingAStandby(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	ids := slices.DeleteFunc(f.createRooms(2, 2, 2, 2), func(id cluster.RoomID) bool { return f.getStandbyURL(id) != peerA.URL })
	for _, id := range ids {
		f.setRoomLoad(id, 400)
	}
	require.Equal(t, map[string]int{peerA.URL: 2}, f.countStandbys(ids))
	for _, id := range ids {
		f.setRoomLoad(id, 2500)
	}
	require.Equal(t, map[string]int{peerA.URL: 1, peerB.URL: 1}, f.countStandbys(ids))
}

func TestStandbyIsReassignedOnlyWhenItsNodeCannotTakeRooms(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.createRooms(slices.Repeat([]int{100}, 10)...)
	f.addPeer(peerB)
	require.Equal(t, map[string]int{peerA.URL: 10}, f.countStandbys(ids))
	f.putNode(store.NodeRecord{Node: peerA, Draining: true})
	f.putNode(store.NodeRecord{Node: peerA})
	require.Equal(t, map[string]int{peerB.URL: 10}, f.countStandbys(ids))
}

func TestStandbysSpreadRoomsWhoseSizesArriveLater(t *testing.T) {
	f := newFixture(t, peerA, peerB, buildNode("peer-c"))
	f.createRooms(100, 100)
	sizes := slices.Concat(slices.Repeat([]int{2, 2, 2, 5, 5, 12}, 20), slices.Repeat([]int{40}, 6))
	ids := f.createRooms(make([]int, len(sizes))...)
	for index, id := range ids {
		f.setRoomSize(id, buildSize(sizes[index]))
	}
	inheritedLoads := map[string]int64{}
	for index, id := range ids {
		inheritedLoads[f.getStandbyURL(id)] += cluster.EstimateLoad(buildSize(sizes[index]))
	}
	for url, load := range inheritedLoads {
		require.Less(t, load, f.agent.Status().Load/3*110/100, "%s in %v", url, inheritedLoads)
	}
}

// placeRooms joins 300 new rooms and returns the number of rooms per node name.
func (f *fixture) placeRooms(preferredNode string) map[string]int {
	roomCounts := map[string]int{}
	for index := range 300 {
		name := localNode.Name
		if redirect := f.getLastMessage(f.sendJoin(fmt.Sprint("room-", index), preferredNode)).Redirect; redirect != nil {
			name = redirect.Node.Name
		}
		roomCounts[name]++
	}
	return roomCounts
}

func TestPlacementSpreadsRoomsOverIdleNodes(t *testing.T) {
	expectedCounts := map[string]int{localNode.Name: 100, peerA.Name: 100, peerB.Name: 100}
	require.InDeltaMapValues(t, expectedCounts, newFixture(t, peerA, peerB).placeRooms(""), 25)
}

func TestPlacementSkipsTheMostLoadedOrADrainingNode(t *testing.T) {
	for _, record := range []store.NodeRecord{{Node: peerA, Load: 1}, {Node: peerA, Draining: true}} {
		f := newFixture(t, peerA, peerB)
		f.putNode(record)
		require.NotContains(t, f.placeRooms(""), peerA.Name, "record %+v", record)
	}
}

func TestPlacementUsesTheNodeInTheToken(t *testing.T) {
	require.Equal(t, map[string]int{peerB.Name: 300}, newFixture(t, peerA, peerB).placeRooms(peerB.Name))
}

func TestPlacementWaitsForTheRecordOfANodeThatHasJustRegistered(t *testing.T) {
	f := newFixture(t, peerA)
	f.isWatchStalled = true
	f.addPeer(peerB)
	id := f.sendJoin(roomName, peerB.Name)
	f.advanceTime(4 * tick)
	f.requireNoClaim()
	require.Nil(t, f.getLastMessage(id).Redirect)

	f.isWatchStalled = false
	f.stepAgent()
	require.Equal(t, peerB.Node, f.getLastMessage(id).Redirect.Node)
}

func TestPlacementIgnoresAnUnknownNodeInTheToken(t *testing.T) {
	for isWatchStalled, maxDelay := range map[bool]time.Duration{false: 3 * tick, true: 600 * time.Millisecond} {
		f := newFixture(t)
		f.isWatchStalled = isWatchStalled
		f.sendJoin(roomName, "unknown")
		f.advanceTime(maxDelay)
		f.requireClaim(store.ClaimCreate)
	}
}
