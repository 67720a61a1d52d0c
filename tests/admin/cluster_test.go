// Package admin_test runs the admin API, its commands and the webhooks against real node and store processes.
package admin_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

const roomName = clustertest.RoomName

var (
	waiter                = clustertest.Waiter{Timeout: time.Minute, PollInterval: 20 * time.Millisecond}
	waitUntil, newContext = waiter.WaitUntil, waiter.NewContext
)

// testCluster has three nodes and one store member. Its room starts on node 0, and commands go to node 2 while that runs.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	tokenPath string
	// joinURLs, if set, replace those of all nodes in a join.
	joinURLs []string
}

func startCluster(t *testing.T, nodeArguments ...string) *testCluster {
	return startClusterWithConfig(t, localcluster.Config{NodeArguments: nodeArguments})
}

func startClusterWithConfig(t *testing.T, config localcluster.Config) *testCluster {
	t.Parallel()
	config.StoreMemberCount = config.Cells.CountStores()
	c := &testCluster{t: t, tokenPath: filepath.Join(t.TempDir(), "admin.token")}
	c.Cluster = clustertest.Start(t, config)
	require.NoError(t, os.WriteFile(c.tokenPath, []byte(c.runCommand("secret", "admin")), 0o600))
	return c
}

func (c *testCluster) selectAdminURL() string {
	if len(c.Nodes) > 2 && c.Nodes[2].IsRunning() {
		return c.Nodes[2].AdminURL
	}
	return c.Nodes[0].AdminURL
}

// findOwner returns the room's node, which is node 0 until a fault or a stall of the machine moves the room.
func (c *testCluster) findOwner() *localcluster.Node {
	name := runJSONCommand[admin.Room](c, "room", "show", roomName).Node
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node *localcluster.Node) bool { return node.Name == name })]
}

func (c *testCluster) attemptCommand(arguments ...string) (output string, err error) {
	command := exec.CommandContext(newContext(c.t), clustertest.BuildBinary(c.t), arguments...)
	command.Env = []string{"RSFU_KEY_FILE=" + c.KeyPath, "RSFU_ADMIN_URL=" + c.selectAdminURL(), "RSFU_ADMIN_TOKEN_FILE=" + c.tokenPath}
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func (c *testCluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.attemptCommand(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func runJSONCommand[T any](c *testCluster, arguments ...string) (output T) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand(append(arguments, "--json")...)), &output))
	return output
}

func (c *testCluster) signToken(identity string, issuedAt time.Time) string {
	return clustertest.SignToken(c.t, c.Cluster, identity, issuedAt, time.Hour)
}
