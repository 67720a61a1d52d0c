package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestModerationWaitsForTheNodesOfALostStore(t *testing.T) {
	f := newFixture(t)
	f.stepAgent(newFixture(t, peerA, peerB).agent.ListFormerNodes())
	id := f.createRooms(1)[0]
	nodes, _ := f.confirmRoom(id, time.Minute)
	require.Equal(t, []string{peerA.Name, peerB.Name}, nodes)

	successor := peerA
	successor.Incarnation = "peer-a-2"
	f.addPeer(successor)
	nodes, elapsed := f.confirmRoom(id, 4*time.Second)
	require.Empty(t, nodes)
	require.Greater(t, elapsed, 2*time.Second, "the permit of peerB must expire")
}
