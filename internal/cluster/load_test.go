package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	nodecapacity "github.com/wovenleaf/rsfu/internal/cluster/capacity"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

// packetsPerLoad is the number of sent packets a second that have a load of 1.
const packetsPerLoad = 1 / (5.5e-6 * nodecapacity.LoadPerCore)

// usageSampler delivers the samples of a fixture's node.
type usageSampler struct {
	*fixture
	sample cluster.UsageSample
	// loads has the traffic of each room, by name.
	loads     map[string]float64
	usedCores float64
	// shedShare is the part of that traffic that the node withholds.
	shedShare  float64
	isLinkFull bool
}

func newUsageSampler(f *fixture) *usageSampler {
	sample := cluster.UsageSample{Node: nodecapacity.NodeSample{Cores: 16}, Rooms: map[cluster.ReplicaID]nodecapacity.Traffic{}}
	return &usageSampler{fixture: f, sample: sample, loads: map[string]float64{}}
}

func (u *usageSampler) sampleFor(duration time.Duration) {
	const interval = nodecapacity.SampleInterval
	for range duration / interval {
		u.advanceTime(interval)
		for name, load := range u.loads {
			room, packetCount := u.sample.Rooms[u.replicaIDs[name]], load*packetsPerLoad*interval.Seconds()
			for _, traffic := range []*nodecapacity.Traffic{&room, &u.sample.Node.Traffic} {
				traffic.PacketsOut += uint64(packetCount * (1 - u.shedShare))
				traffic.ShedPackets += uint64(packetCount * u.shedShare)
			}
			u.sample.Rooms[u.replicaIDs[name]] = room
		}
		u.sample.Uptime += interval
		u.sample.Node.CPUTime += time.Duration(u.usedCores * float64(interval))
		u.sample.Node.IsShedding, u.sample.Node.IsLinkFull = u.shedShare > 0, u.shedShare > 0 && u.isLinkFull
		u.stepAgent(u.sample)
	}
}

func TestMeasuredLoadReplacesTheEstimate(t *testing.T) {
	u := newUsageSampler(newFixture(t, peerA))
	quiet, busy := u.createRooms(2000)[0], u.createRooms(4)[0]
	u.loads[quiet.Name], u.loads[busy.Name] = 0, 1000
	u.sampleFor(20 * time.Second)
	const expected = 1000 + 2004*35e-6*nodecapacity.LoadPerCore
	require.InEpsilon(t, expected, u.getPublishedRecord().Load, 0.05)

	u.setRoomLoad(quiet, 2100)
	require.InEpsilon(t, expected, u.agent.Status().Load, 0.05)
}

func TestSteadyTrafficRarelyRewritesTheRecord(t *testing.T) {
	u := newUsageSampler(newFixture(t, peerA))
	name := u.createRooms(1)[0].Name
	u.loads[name] = 8000
	u.sampleFor(10 * time.Second)
	u.effects = nil
	for index := range 60 {
		u.loads[name], u.usedCores = float64(7600+index%3*400), float64(2+index%5)
		u.sampleFor(time.Second)
	}
	require.LessOrEqual(t, len(filterEffects[cluster.PutNode](u.fixture)), 3)
}

func TestNodePublishesTheCapacityThatItsCoresAllow(t *testing.T) {
	u := newUsageSampler(newFixture(t, peerA))
	u.sample.Node.Cores = 4
	u.sampleFor(2 * time.Second)
	require.InEpsilon(t, 0.85*4*nodecapacity.LoadPerCore, u.getPublishedRecord().Capacity, 0.01)
}

func TestRoomArrivesWithTheLoadThatItsOwnerMeasured(t *testing.T) {
	u := newUsageSampler(newFixture(t, peerA))
	u.sampleFor(time.Second)
	id := u.setOwner(peerA, store.ClaimCreate)
	follow := replica.Follow{Position: replica.Position{Epoch: id.Epoch, Index: 1}, Snapshot: []byte("state")}
	u.stepAgent(cluster.Feed{Incarnation: localNode.Incarnation, Owner: peerA, Rooms: []cluster.FeedRoom{{Room: roomName, Number: 1, Follow: follow, Load: 700}}})
	u.stepAgent(cluster.NodeSuspected{Incarnation: peerA.Incarnation, HasCrashed: true})
	u.setRoomSize(u.requireClaim(store.ClaimCrash).Room, buildSize(40))
	require.EqualValues(t, 700, u.agent.Status().Load)
}

func TestNodeCountsItsClaimsThatAreInFlight(t *testing.T) {
	f := newFixture(t)
	f.createRooms(capacity - 500)
	f.effects, f.claimsFail = nil, true
	for index := range 50 {
		f.sendHello(protocol.Hello{Join: &protocol.Join{}}, auth.Claims{Room: fmt.Sprint("new-", index)})
	}
	require.Len(t, filterEffects[cluster.Claim](f), 10)
	f.requireError(f.lastConnectionID, protocol.CodeNoCapacity)
}

func TestNearlyFullPartnerGetsFewerStandbys(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.putNode(store.NodeRecord{Node: peerA, Load: capacity * 9 / 10})
	f.putNode(store.NodeRecord{Node: peerB, Load: capacity / 2})
	counts := f.countStandbys(f.createRooms(make([]int, 60)...))
	require.InDelta(t, 17, counts[peerA.URL], 1)
}

func TestNodeThatShedsHandsOverEvenPinnedRooms(t *testing.T) {
	u := newUsageSampler(newFixture(t, peerA))
	for _, id := range u.createRooms(make([]int, 10)...) {
		u.sendJoin(id.Name, localNode.Name)
		u.loads[id.Name] = 1000
	}
	u.sampleFor(10 * time.Second)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](u.fixture))

	u.shedShare = 0.3
	u.sampleFor(8 * time.Second)
	require.Empty(t, filterRoomInputs[replica.PrepareHandover](u.fixture))
	u.sampleFor(2 * time.Second)
	require.Len(t, filterRoomInputs[replica.PrepareHandover](u.fixture), 4)
	require.InEpsilon(t, capacity/4, u.getPublishedRecord().Capacity, 0.01)
}

func TestSaturatedNodeAdmitsResumesAtOnceJoinsAtAPaceAndNoNewRoom(t *testing.T) {
	u := newUsageSampler(newFixture(t))
	u.sendJoin(roomName, localNode.Name)
	u.loads[roomName], u.usedCores = 10_000, 15
	u.sampleFor(3 * time.Second)
	countAttached := func() int { return len(filterRoomInputs[replica.Attach](u.fixture)) }

	u.effects = nil
	for range 10 + 3*16 + 1 {
		u.sendJoinAs(fmt.Sprint("user-", u.lastConnectionID))
	}
	u.requireError(u.lastConnectionID, protocol.CodeNoCapacity)
	require.Equal(t, 10, countAttached())
	u.sendResume()
	require.Equal(t, 11, countAttached())
	u.sampleFor(time.Second)
	require.Equal(t, 11+16, countAttached())
	u.sampleFor(2 * time.Second)
	require.Equal(t, 11+3*16, countAttached())
	u.requireError(u.sendJoin("pinned", localNode.Name), protocol.CodeNoCapacity)

	u.usedCores = 3
	u.sampleFor(time.Second)
	u.effects = nil
	for range 100 {
		u.sendJoin("pinned", localNode.Name)
	}
	require.Equal(t, 100, countAttached())
}

func TestNewRoomDoesNotCompeteWithWaitingJoins(t *testing.T) {
	u := newUsageSampler(newFixture(t))
	u.sendJoin(roomName, localNode.Name)
	u.usedCores = 15
	u.sampleFor(time.Second)
	for range 100 + 2*50 {
		u.sendJoinAs(fmt.Sprint("user-", u.lastConnectionID))
	}
	u.requireError(u.sendJoin("pinned", localNode.Name), protocol.CodeNoCapacity)
	u.sampleFor(1500 * time.Millisecond)
	require.Nil(t, u.getLastMessage(u.sendJoin("pinned", localNode.Name)).Error)
}

func TestOnlyPartnerWithSpareCapacityDoesNotGetAllStandbys(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC)
	f.putNode(store.NodeRecord{Node: peerA, Load: capacity})
	f.putNode(store.NodeRecord{Node: peerB, Load: capacity})
	for index := range 90 {
		f.sendJoin(fmt.Sprint("room-", index), localNode.Name)
	}
	var ids []cluster.RoomID
	for _, claimed := range filterEffects[cluster.RoomClaimed](f) {
		ids = append(ids, claimed.Room)
	}
	require.InDelta(t, 50, f.countStandbys(ids)[peerC.URL], 1)
}

func (f *fixture) sendJoinAs(identity string) replica.ConnectionID {
	return f.sendHello(protocol.Hello{Join: &protocol.Join{}}, auth.Claims{Room: roomName, Identity: identity})
}

func TestRepeatedJoinsOfOneParticipantDelayNoOther(t *testing.T) {
	u := newUsageSampler(newFixture(t))
	u.sendJoin(roomName, localNode.Name)
	u.loads[roomName], u.usedCores = 10_000, 15
	u.sampleFor(3 * time.Second)
	for range 200 {
		u.sendJoinAs("repeating")
	}
	id := u.sendJoinAs("other")
	u.advanceTime(150 * time.Millisecond)
	attached := filterRoomInputs[replica.Attach](u.fixture)
	require.Equal(t, id, attached[len(attached)-1].Connection)
}

func TestLatecomerWaitsAtMostThreeSecondsAtASaturatedNode(t *testing.T) {
	u := newUsageSampler(newFixture(t))
	u.sendJoin(roomName, localNode.Name)
	u.loads[roomName], u.usedCores = 10_000, 15
	u.sampleFor(30 * time.Second)
	u.effects = nil
	for index := range 90 {
		u.sendJoinAs(fmt.Sprint("user-", index))
	}
	u.sampleFor(3 * time.Second)
	require.Len(t, filterRoomInputs[replica.Attach](u.fixture), 90)
}

func TestFullLinkDelaysNoJoinAndRefusesNoRoom(t *testing.T) {
	u := newUsageSampler(newFixture(t))
	u.sendJoin(roomName, localNode.Name)
	u.loads[roomName], u.usedCores, u.isLinkFull = capacity/2, 8, true
	// The second pass has the learned capacity without the shedding.
	for _, shedShare := range []float64{0.3, 0} {
		u.shedShare = shedShare
		u.stepAgent(cluster.MediaOverload{Overloaded: shedShare > 0})
		u.sampleFor(6 * time.Second)
		require.True(t, u.getPublishedRecord().LinkLimited)
		require.Less(t, u.getPublishedRecord().Capacity, int64(capacity*0.6))
		u.effects = nil
		for index := range 40 {
			u.sendJoinAs(fmt.Sprint("user-", index))
		}
		u.sendJoin(fmt.Sprint("new-", shedShare), "")
		require.Len(t, filterRoomInputs[replica.Attach](u.fixture), 41)
	}
}

func TestNewRoomFindsANodeWhenEveryLinkLooksFull(t *testing.T) {
	f := newFixture(t, peerA, peerB, peerC)
	f.createRooms(capacity)
	record := store.NodeRecord{Load: capacity / 2, Capacity: capacity / 3, ConfiguredCapacity: capacity, Overloaded: true}
	putRecords := func() {
		for _, record.Node = range []store.Node{peerA, peerB, peerC} {
			f.putNode(record)
		}
	}
	putRecords()
	f.requireError(f.sendJoin("new", ""), protocol.CodeNoCapacity)
	record.LinkLimited = true
	putRecords()
	require.NotNil(t, f.getLastMessage(f.sendJoin("new", "")).Redirect)

	f.putNode(store.NodeRecord{Node: peerB, Load: capacity * 6 / 10, Capacity: capacity})
	for index := range 20 {
		require.Equal(t, peerB.URL, f.getLastMessage(f.sendJoin(fmt.Sprint("new-", index), "")).Redirect.Node.URL)
	}
}

func TestSaturatedNodePassesItsPinnedRoomOn(t *testing.T) {
	u := newUsageSampler(newFixture(t, peerA))
	u.sendJoin(roomName, localNode.Name)
	u.loads[roomName], u.usedCores = 10_000, 15
	u.sampleFor(3 * time.Second)
	redirected := protocol.Hello{Join: &protocol.Join{}, Redirected: true}
	id := u.sendHello(redirected, auth.Claims{Room: "pinned", Node: localNode.Name})
	require.Equal(t, peerA.URL, u.getLastMessage(id).Redirect.Node.URL)
	u.requireError(u.sendHello(redirected, auth.Claims{Room: "passed on", Node: peerA.Name}), protocol.CodeNoCapacity)
}

func TestStandbysSlowlyLeaveANodeThatStaysOverloadedAlone(t *testing.T) {
	for _, isOverloadCommon := range []bool{false, true} {
		f := newFixture(t, peerA, peerB, peerC)
		ids := f.createRooms(make([]int, 12)...)
		f.putNode(store.NodeRecord{Node: peerA, Overloaded: true})
		f.putNode(store.NodeRecord{Node: peerB, Overloaded: isOverloadCommon})
		f.advanceTime(5*time.Second - tick)
		require.Equal(t, 4, f.countStandbys(ids)[peerA.URL])
		f.advanceTime(2 * time.Second)
		require.Equal(t, map[bool]int{false: 2, true: 4}[isOverloadCommon], f.countStandbys(ids)[peerA.URL])
	}
}
