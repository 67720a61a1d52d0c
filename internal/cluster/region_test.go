package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/internal/store/memstore"
	"github.com/wovenleaf/rsfu/protocol"
)

var westOwner, westStandby, southNode = buildNode("west-owner"), buildNode("west-standby"), buildNode("south")

// newRegionFixture puts localNode and peerA into the region east. The region west is 80 ms away, and south 200 ms.
func newRegionFixture(t *testing.T) *fixture {
	f := startAgentInRegion(t, memstore.New(), "east", peerA, westOwner, westStandby, southNode)
	for _, record := range []store.NodeRecord{
		{Node: peerA, Region: "east"}, {Node: westOwner, Region: "west"}, {Node: westStandby, Region: "west"}, {Node: southNode, Region: "south"},
	} {
		// The removal makes the agent read the record as that of a new node, whose region never changes.
		require.NoError(t, f.store.RemoveNode(t.Context(), store.Lapse{Incarnation: record.Incarnation, Revision: 1 << 62}))
		f.stepAgent()
		record.ReadsReports = true
		f.putNode(record)
		f.stepAgent(cluster.NodeHeard{Incarnation: record.Incarnation, IsHeard: true})
	}
	f.stepAgent(
		cluster.NodeMeasured{Incarnation: westOwner.Incarnation, RoundTrip: 80 * time.Millisecond},
		cluster.NodeMeasured{Incarnation: southNode.Incarnation, RoundTrip: 200 * time.Millisecond},
	)
	f.advanceTime(3 * time.Second)
	return f
}

func (f *fixture) silenceNodes(nodes ...store.Node) {
	for _, node := range nodes {
		f.stepAgent(cluster.NodeHeard{Incarnation: node.Incarnation}, cluster.NodeSuspected{Incarnation: node.Incarnation})
	}
}

// setWestOwner gives the room to westOwner, and stops the renewals of its region.
func (f *fixture) setWestOwner() {
	_, err := f.store.Claim(f.t.Context(), store.Claim{Room: roomName, Owner: westOwner, Reason: store.ClaimCreate, HomeRegion: "west"})
	require.NoError(f.t, err)
	f.renewingPeers, f.probeOutcome = []store.Node{peerA, southNode}, cluster.ProbeSilent
	f.stepAgent()
}

func (f *fixture) sendWestResume() {
	hello := protocol.Hello{Resume: &protocol.Resume{Sequence: 1}, Suspects: []string{westOwner.Incarnation}, StandbyURL: westStandby.URL}
	f.sendHello(hello, auth.Claims{Room: roomName})
}

func (f *fixture) sendRegionJoin(region string, isRedirected bool) replica.ConnectionID {
	return f.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: isRedirected}, auth.Claims{Room: roomName, Region: region})
}

func TestRoomHasItsStandbyInItsRegionAndItsSecondFallbackInTheNearestOther(t *testing.T) {
	f := newRegionFixture(t)
	f.sendRegionJoin("", true)
	require.Equal(t, "east", f.readOwnership().HomeRegion)
	statuses := filterRoomInputs[replica.Status](f)
	status := statuses[len(statuses)-1]
	require.Equal(t, []string{peerA.URL, status.RecoveryURL}, status.FallbackURLs)
	require.Contains(t, []string{westOwner.URL, westStandby.URL}, status.RecoveryURL)
}

func TestFirstJoinIsRedirectedToTheRegionOfItsToken(t *testing.T) {
	f := newRegionFixture(t)
	require.Equal(t, southNode.Node, f.getLastMessage(f.sendRegionJoin("south", false)).Redirect.Node)
}

func TestLostRegionsRoomIsClaimedAtOnceForAClientAndKeepsItsHome(t *testing.T) {
	f := newRegionFixture(t)
	f.setWestOwner()
	f.silenceNodes(westOwner, westStandby)
	f.advanceTime(time.Second)
	f.requireNoClaim()

	// The store elects a leader meanwhile, so no lease ages.
	f.renewalsFail = true
	f.advanceTime(time.Second)
	f.sendWestResume()
	f.requireClaim(store.ClaimRegionLost)
	require.Equal(t, "west", f.readOwnership().HomeRegion)
	f.advanceTime(2 * time.Second)
	require.EqualValues(t, 1, f.agent.Status().DisplacedRooms)
}

func TestRegionIsNotLostWhileOneOfItsNodesIsHeard(t *testing.T) {
	f := newRegionFixture(t)
	f.setWestOwner()
	f.silenceNodes(westOwner)
	f.sendWestResume()
	f.advanceTime(200 * time.Millisecond)
	f.requireNoClaim()
}

func TestRegionIsNotLostIfOnlyItsHeartbeatsAreBlocked(t *testing.T) {
	f := newRegionFixture(t)
	renewingPeers := f.renewingPeers
	f.setWestOwner()
	f.renewingPeers, f.probeOutcome = renewingPeers, cluster.ProbeAlive
	f.silenceNodes(westOwner, westStandby)
	f.advanceTime(2 * time.Second)
	f.sendWestResume()
	f.advanceTime(time.Second)
	f.requireNoClaim()
	redirect := f.getLastMessage(f.sendHello(protocol.Hello{Join: &protocol.Join{}}, auth.Claims{Room: "other", Region: "west"})).Redirect
	require.Contains(t, []string{westOwner.URL, westStandby.URL}, redirect.Node.URL)
}

func TestOwnerInAnotherRegionHasThreeMoreRoundTripsToAnswer(t *testing.T) {
	f := newRegionFixture(t)
	f.setOwner(southNode, store.ClaimCreate)
	f.stepAgent(cluster.NodeHeard{Incarnation: southNode.Incarnation})
	f.probeOutcome = cluster.ProbeSilent
	f.sendResume(southNode.Incarnation)
	f.advanceTime(1500*time.Millisecond + 3*200*time.Millisecond - tick)
	f.requireNoClaim()
	f.advanceTime(tick)
	f.requireClaim(store.ClaimUnreachable)
}

func TestDrainLeavesTheRegionOnlyForLackOfCapacity(t *testing.T) {
	f := newRegionFixture(t)
	f.putNode(store.NodeRecord{Node: peerA, Region: "east", Load: capacity - 2500})
	f.createRooms(1000, 1000, 1000)
	f.stepAgent(cluster.Drain{})
	counts := f.countDrainTargets()
	require.Equal(t, 2, counts[peerA.Name])
	require.Equal(t, 1, counts[westOwner.Name]+counts[westStandby.Name])
}

func TestOperatorsMoveToANamedNodeChangesTheHomeRegion(t *testing.T) {
	f := newRegionFixture(t)
	id := f.createRooms(10)[0]
	f.stepAgent(f.addRevision(cluster.MoveRoom{Room: id.Name, TargetName: southNode.Name}), buildPrepared(id, southNode))
	sends := filterEffects[cluster.SendHandover](f)
	require.Equal(t, []string{id.Name}, sends[len(sends)-1].Handover.RelocatedRooms)

	for expected, relocatedRooms := range map[string][]string{"west": nil, "east": {roomName}} {
		f = newRegionFixture(t)
		f.setWestOwner()
		rooms := []cluster.RoomID{{Name: roomName, Epoch: f.readOwnership().Epoch}}
		f.stepAgent(cluster.Handover{Rooms: rooms, Reason: store.ClaimHandover, RelocatedRooms: relocatedRooms})
		f.requireClaim(store.ClaimHandover)
		require.Equal(t, expected, f.readOwnership().HomeRegion)
	}
}

func TestRoomThatACommandHasCreatedMovesToTheRegionOfItsFirstToken(t *testing.T) {
	f := newRegionFixture(t)
	f.advanceTime(10 * time.Second)
	f.stepAgent(cluster.Handover{Rooms: []cluster.RoomID{{Name: roomName}}, Reason: store.ClaimCreate})
	require.Empty(t, f.readOwnership().HomeRegion)
	f.sendRegionJoin("south", true)
	require.Equal(t, "south", f.readOwnership().HomeRegion)
	require.Len(t, filterRoomInputs[replica.Attach](f), 1)
	f.advanceTime(time.Second)
	offers := f.takeHandoverCalls(southNode).Offers
	require.Len(t, offers, 1)
	require.Equal(t, store.ClaimReturn, offers[0].Reason)
}
