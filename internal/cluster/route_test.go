package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/room/replica"
	"github.com/wovenleaf/rsfu/internal/store"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestRedirectedJoinCreatesTheRoomWithoutPlacement(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendHello(protocol.Hello{Join: &protocol.Join{}, Redirected: true}, auth.Claims{Room: roomName, Node: peerA.Name})
	f.requireClaim(store.ClaimCreate)
	require.Len(t, filterRoomInputs[replica.Attach](f), 1)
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

func TestRoomClaimedByAnotherNodeIsDemoted(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	redirect := protocol.Redirect{Node: peerA.Node, Epoch: f.setOwner(peerA, store.ClaimLapse).Epoch}
	require.Equal(t, []replica.Demote{{NewOwner: &redirect}}, filterRoomInputs[replica.Demote](f))
}

func TestStaleOwnerRedirectsTheResumeOfACanceledJoin(t *testing.T) {
	f := newFixture(t, peerA)
	f.sendJoin(roomName, localNode.Name)
	f.isWatchStalled = true
	id := f.setOwner(peerA, store.ClaimLapse)
	connection := f.sendHello(protocol.Hello{Resume: &protocol.Resume{Room: roomName}}, auth.Claims{Room: roomName})
	require.Equal(t, &protocol.Redirect{Node: peerA.Node, Epoch: id.Epoch}, f.getLastMessage(connection).Redirect)
}

func TestManyHeldHellosAreVisitedOnlyTwicePerTick(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.setOwner(peerA, store.ClaimCreate)
	for range 1000 {
		f.sendResume(peerA.Incarnation)
	}
	f.sendJoin("other", localNode.Name)
	require.Len(t, filterRoomInputs[replica.Attach](f), 1, "another room does not wait")

	f.setOwner(peerB, store.ClaimHandover)
	require.Nil(t, f.getLastMessage(1).Redirect)
	f.advanceTime(tick)
	require.Equal(t, peerB.URL, f.getLastMessage(1).Redirect.Node.URL)
}
