package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/cluster"
	"github.com/wovenleaf/rsfu/internal/store"
)

func TestModerationWaitsForTheNodesOfALostStore(t *testing.T) {
	f := newFixture(t)
	f.stepAgent(newFixture(t, peerA, peerB).agent.ListFormerNodes())
	id := f.createRooms(1)[0]
	nodes, _ := f.confirmRoom(id, time.Minute)
	require.Equal(t, []string{peerA.Name, peerB.Name}, nodes)
	require.Equal(t, localNode.Name, filterEffects[cluster.SendConfirmation](f)[0].Survivor)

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
	require.Empty(t, filterEffects[cluster.SendConfirmation](f)[0].Survivor)
}

func TestNodeThatStartsAfterAStoreLossWaitsForTheFormerNodesOfASurvivor(t *testing.T) {
	survivor := newFixture(t)
	survivor.stepAgent(newFixture(t, peerA, peerB).agent.ListFormerNodes())
	survivor.advanceTime(2 * time.Second)
	record := survivor.getPublishedRecord()
	record.Node = peerC

	started := newFixture(t, peerC)
	started.putNode(record)
	started.setReachablePeers([]store.Node{peerC}, 1)
	id := started.createRooms(1)[0]
	nodes, _ := started.confirmRoom(id, time.Minute)
	require.Equal(t, []string{"former peers of " + peerC.Name}, nodes)
	require.Equal(t, peerC.Name, filterEffects[cluster.SendConfirmation](started)[0].Survivor)

	// The operator stops the survivor.
	started.renewingPeers = nil
	nodes, _ = started.confirmRoom(id, time.Minute)
	require.Empty(t, nodes)
}
