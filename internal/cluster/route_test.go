package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/owner"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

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

func TestRedirectedJoinCreatesTheRoomWithoutPlacement(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: true}, auth.Claims{Room: roomName, Node: peerA.Name})
	f.requireClaim(store.ClaimCreate)
	require.Len(t, filterRoomInputs[owner.Attach](f), 1)
}

func TestResumeDoesNotCreateARoom(t *testing.T) {
	f := newFixture(t, peerA)
	f.requireError(f.sendResume(), protocol.CodeSessionNotFound)
	f.requireNoClaim()
}

func TestHelloIsRedirectedToAnUnsuspectedOwner(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	id := f.setOwner(peerA, store.ClaimCreate)
	require.Equal(t, &protocol.Redirect{Node: peerA.Node, Epoch: id.Epoch}, f.getLastMessage(f.sendResume()).Redirect)

	heldConnection := f.sendResume(peerA.Incarnation)
	id = f.setOwner(peerB, store.ClaimCrash)
	require.Equal(t, &protocol.Redirect{Node: peerB.Node, Epoch: id.Epoch}, f.getLastMessage(heldConnection).Redirect)
}

func TestHelloThatSuspectsAHealthyOwnerIsHeldUntilATimeout(t *testing.T) {
	f := newFixture(t, peerA)
	f.setOwner(peerA, store.ClaimCreate)
	connection := f.sendResume(peerA.Incarnation)
	f.advanceTime(5*time.Second - tick)
	require.NotNil(t, f.getLastMessage(connection).Heartbeat)

	f.advanceTime(tick)
	f.requireError(connection, protocol.CodeRetry)
	f.requireNoClaim()
}

func TestRoomClaimedByAnotherNodeIsStoppedWithARedirect(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	redirect := protocol.Redirect{Node: peerA.Node, Epoch: f.setOwner(peerA, store.ClaimLapse).Epoch}
	require.Equal(t, []owner.Stop{{Message: protocol.ServerMessage{Redirect: &redirect}}}, filterRoomInputs[owner.Stop](f))
}
