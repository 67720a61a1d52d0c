package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/cluster/health"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestNodeThatStallsRepeatedlyTakesNoNewRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	stallRepeatedly := func(runDuration time.Duration) {
		for range 3 {
			f.now = f.now.Add(350 * time.Millisecond)
			f.advanceTime(runDuration)
		}
	}
	stallRepeatedly(20 * time.Second)
	require.Contains(t, f.placeRooms(""), localNode.Name)

	stallRepeatedly(50 * time.Millisecond)
	f.advanceTime(time.Second)
	require.True(t, f.getPublishedRecord().Stalling)
	require.Nil(t, f.getLastMessage(f.sendJoin("pinned", localNode.Name)).Redirect)
	for range 20 {
		require.NotNil(t, f.getLastMessage(f.sendJoin(f.now.String(), "")).Redirect)
		f.advanceTime(tick)
	}

	f.advanceTime(30 * time.Second)
	require.False(t, f.getPublishedRecord().Stalling)
}

func TestOnlyNodeTakesRoomsAlthoughItsWorkIsStuck(t *testing.T) {
	f := newFixture(t)
	f.stepAgent(cluster.WorkStuck{})
	require.True(t, f.getPublishedRecord().Stalling)
	f.createRooms(1)
}

func TestStallingPeerGetsNoRoomAndLosesItsStandbys(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	ids := f.createRooms(2000, 2000, 2000, 2000)
	f.putNode(store.NodeRecord{Node: peerB, Load: 8000})
	f.putNode(store.NodeRecord{Node: peerA, Stalling: true})
	require.Equal(t, map[string]int{peerB.URL: len(ids)}, f.countStandbys(ids))
	f.advanceTime(20 * time.Second)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](f))
	require.NotContains(t, f.placeRooms(""), peerA.Name)
}

func TestSuspectedPeerGetsNoNewRoom(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation})
	require.NotContains(t, f.placeRooms(""), peerA.Name)
}

func TestStuckRoomMovesAlone(t *testing.T) {
	f := newFixture(t, peerA)
	ids := f.createRooms(1, 1)
	f.stepAgent(cluster.ReplicaStuck{Replica: f.replicaIDs[ids[0].Name]})
	f.advanceTime(time.Second)
	require.Len(t, filterEffects[cluster.SendHandover](f), 1)
	f.requireHandoverRequest(ids[0], peerA, store.ClaimEvacuation)
	require.False(t, f.getPublishedRecord().Stalling)
}

func TestRoomThatIsStuckOnItsNextNodeTooWaitsForItsBackoff(t *testing.T) {
	f := newFixture(t, peerA)
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{f.setOwner(peerA, store.ClaimCreate)}, Reason: store.ClaimEvacuation})
	id, stuck := f.requireClaim(store.ClaimEvacuation).Room, cluster.ReplicaStuck{Replica: f.replicaIDs[roomName]}
	f.advanceTime(4*time.Second - tick)
	f.stepAgent(stuck)
	require.Empty(t, filterEffects[cluster.SendHandover](f))
	f.advanceTime(tick)
	f.stepAgent(stuck)
	f.requireHandoverRequest(id, peerA, store.ClaimEvacuation)
}

func TestStuckStandbyIsStartedAgain(t *testing.T) {
	f := newFixture(t, peerA)
	id := f.becomeStandby(roomName, peerA)
	f.stepAgent(cluster.ReplicaStuck{Replica: f.replicaIDs[roomName]})
	require.Contains(t, f.effects, cluster.LimitForwarding{Room: roomName, Deadline: f.now})
	f.deliverFeed(peerA, id, 1, replica.Follow{Position: replica.Position{Index: 1}, Snapshot: []byte("state")})
	require.Len(t, filterEffects[cluster.StartReplica](f), 2)
}

func TestNodeThatKeepsStallingHandsItsRoomsOverAlthoughItsHandshakesAreLate(t *testing.T) {
	f := newFixture(t, peerA)
	f.createRooms(1)
	for range 6 {
		f.stepAgent(cluster.LateHandshake{})
		f.now = f.now.Add(220 * time.Millisecond)
		f.advanceTime(200 * time.Millisecond)
	}
	require.NotEmpty(t, filterRoomInputs[replica.PrepareHandover](f))
}

func TestStallThatCostsARoomMakesANodeStallingUntilItHasBeenSteady(t *testing.T) {
	for gap, expected := range map[time.Duration]bool{0: false, 300 * time.Millisecond: true, 5 * time.Second: false} {
		f := newFixture(t, peerA)
		f.sendJoin(roomName, localNode.Name)
		f.now = f.now.Add(gap)
		f.setOwner(peerA, store.ClaimSuspected)
		require.Equal(t, expected, f.getPublishedRecord().Stalling, gap)

		f.advanceTime(25 * time.Second)
		f.now = f.now.Add(250 * time.Millisecond)
		f.advanceTime(25 * time.Second)
		require.Equal(t, expected, f.getPublishedRecord().Stalling, gap)
		f.advanceTime(7 * time.Second)
		require.False(t, f.getPublishedRecord().Stalling, gap)
	}
}

// measureSilenceTimeout returns the silence of owner after which the agent takes the room, as a health.Detector reports it.
func (f *fixture) measureSilenceTimeout(owner store.Node) time.Duration {
	f.effects = nil
	f.stepAgent(cluster.NodeSuspected{Incarnation: owner.Incarnation})
	silence := health.SilenceTimeout
	for next := 440 * time.Millisecond; next < time.Second && len(filterEffects[cluster.Claim](f)) == 0; next += 200 * time.Millisecond {
		silence = next
		f.stepAgent(cluster.NodeLate{Incarnation: owner.Incarnation, Silence: silence})
	}
	f.requireClaim(store.ClaimSuspected)
	return silence
}

func TestRoomWaitsLongerForItsOwnerWhereAMoveWouldNotEndTheStalls(t *testing.T) {
	for name, test := range map[string]struct {
		stallingPeers     []store.Node
		isStandbyStalling bool
		expected          time.Duration
	}{
		"the previous owner has failed":   {nil, false, 260 * time.Millisecond},
		"only the owner stalls":           {[]store.Node{peerA}, false, 260 * time.Millisecond},
		"only the standby stalls":         {nil, true, 260 * time.Millisecond},
		"the previous owner stalls":       {[]store.Node{peerB}, false, 440 * time.Millisecond},
		"the standby and others stall":    {[]store.Node{peerC}, true, 440 * time.Millisecond},
		"both owners stall":               {[]store.Node{peerA, peerB}, false, 840 * time.Millisecond},
		"the owner and the standby stall": {[]store.Node{peerA}, true, 840 * time.Millisecond},
	} {
		f := newFixture(t, peerA, peerB, peerC)
		f.setOwner(peerB, store.ClaimCreate)
		f.deliverFeed(peerA, f.setOwner(peerA, store.ClaimSuspected), 1, replica.Follow{Position: replica.Position{Index: 1}, Snapshot: []byte("state")})
		for _, peer := range test.stallingPeers {
			f.putNode(store.NodeRecord{Node: peer, Stalling: true})
		}
		if test.isStandbyStalling {
			f.now = f.now.Add(250 * time.Millisecond)
			f.stepAgent(cluster.WorkStuck{})
		}
		require.Equal(t, test.expected, f.measureSilenceTimeout(peerA), name)
	}
}

func TestRoomWaitsLongerForAnOverloadedOwner(t *testing.T) {
	for isStandbyOverloaded, expected := range map[bool]time.Duration{false: 440 * time.Millisecond, true: 840 * time.Millisecond} {
		f := newFixture(t, peerA)
		f.becomeStandby(roomName, peerA)
		f.putNode(store.NodeRecord{Node: peerA, Overloaded: true})
		f.stepAgent(cluster.MediaOverload{Overloaded: isStandbyOverloaded})
		require.Equal(t, expected, f.measureSilenceTimeout(peerA))
	}
}

func TestCrashOfAStallingOwnerNeedsNoWait(t *testing.T) {
	f := newFixture(t, peerA)
	f.becomeStandby(roomName, peerA)
	f.putNode(store.NodeRecord{Node: peerA, Stalling: true})
	f.stepAgent(cluster.WorkStuck{}, cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
	f.requireClaim(store.ClaimCrash)
}

func TestStandbysStayOnceManyNodesAreStalling(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC)
	ids := f.createRooms(make([]int, 6)...)
	f.putNode(store.NodeRecord{Node: peerA, Stalling: true})
	f.putNode(store.NodeRecord{Node: peerB, Stalling: true})
	require.Equal(t, map[string]int{peerB.URL: 3, peerC.URL: 3}, f.countStandbys(ids))
}
