// Package clients_test runs single clients against real node and store processes.
package clients_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/room"
	"github.com/wovenleaf/rsfu/internal/server/node"
	"github.com/wovenleaf/rsfu/internal/server/peer"
	"github.com/wovenleaf/rsfu/internal/store/etcdstore"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const roomName = clustertest.RoomName

var (
	waiter                = clustertest.Waiter{Timeout: 40 * time.Second, PollInterval: 5 * time.Millisecond}
	waitUntil, newContext = waiter.WaitUntil, waiter.NewContext
)

// testCluster has three nodes and one store member. Its room starts on node 0.
type testCluster struct {
	*localcluster.Cluster
	t     *testing.T
	gates *clustertest.Gates
}

func startCluster(t *testing.T, nodeArguments ...string) *testCluster {
	t.Parallel()
	return startExclusiveCluster(t, localcluster.Config{NodeArguments: nodeArguments})
}

// startSingleNode is for a client that cannot follow a move, such as a rawSocket. With one node, no stall of the machine causes one.
func startSingleNode(t *testing.T) *testCluster {
	t.Parallel()
	return startExclusiveCluster(t, localcluster.Config{NodeCount: 1})
}

// startExclusiveCluster is for a test that saturates the cores, which therefore runs beside no other.
func startExclusiveCluster(t *testing.T, config localcluster.Config) *testCluster {
	c := &testCluster{t: t, gates: clustertest.NewGates(t)}
	config.StoreMemberCount, config.Router = 1, c.gates
	c.Cluster = clustertest.Start(t, config)
	return c
}

func (c *testCluster) signToken(identity string, lifetime time.Duration) string {
	return clustertest.SignToken(c.t, c.Cluster, identity, time.Now(), lifetime)
}

// readRoom returns the room as stored.
func (c *testCluster) readRoom() *room.Restored {
	etcd, err := etcdstore.Open(newContext(c.t), etcdstore.Config{Endpoints: c.StoreEndpoints()})
	require.NoError(c.t, err)
	defer etcd.Close()
	log, err := etcd.ReadLog(newContext(c.t), roomName)
	require.NoError(c.t, err)
	restored, err := room.Restore(log)
	require.NoError(c.t, err)
	return restored
}

// getStatus returns that of node 0.
func (c *testCluster) getStatus() (status node.Status) {
	peers, err := peer.NewClient(c.Key, "test", "", nil)
	require.NoError(c.t, err)
	waitUntil(c.t, "the node reports its status", func() bool {
		return peers.GetStatus(c.t.Context(), "http://"+c.Nodes[0].PeerAddress, &status) == nil
	})
	return status
}

// waitForLog returns the first of nodes whose log contains text.
func (c *testCluster) waitForLog(text string, nodes ...*localcluster.Node) (found *localcluster.Node) {
	c.t.Helper()
	waitUntil(c.t, "a node logs "+text, func() bool {
		for _, found = range nodes {
			log, err := os.ReadFile(found.LogPath)
			require.NoError(c.t, err)
			if strings.Contains(string(log), text) {
				return true
			}
		}
		return false
	})
	return found
}
