package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
)

func TestModerationWaitsForTheNodesOfALostStore(t *testing.T) {
	f := newFixture(t)
	f.stepAgent(newFixture(t, peerA, peerB).agent.ListFormerNodes())
	id := f.createRooms(1)[0]
	nodes, _ := f.confirmRoom(id, time.Minute)
	require.Equal(t, []string{peerA.Name, peerB.Name}, nodes)
	require.True(t, filterEffects[cluster.SendConfirmation](f)[0].HasFormerNodes)

	successor := peerA
	successor.Incarnation = "peer-a-2"
	f.addPeer(successor)
	nodes, elapsed := f.confirmRoom(id, 4*time.Second)
	require.Empty(t, nodes)
	require.Greater(t, elapsed, 2*time.Second, "the permit of peerB must expire")
}

// The watch of the lost generation has delivered the records of two nodes that detected the loss earlier.
func TestNodeThatRenewsInTheNewStoreIsNoFormerNode(t *testing.T) {
	f := newFixture(t, peerA, peerB)
	f.stepAgent(newFixture(t, peerA, peerB).agent.ListFormerNodes())
	f.confirmRoom(f.createRooms(1)[0], 4*time.Second)
	require.False(t, filterEffects[cluster.SendConfirmation](f)[0].HasFormerNodes)
}
