// Package admin_test runs the admin API, its commands and the webhooks against real node and store processes.
package admin_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/localcluster"
	"github.com/wovenleaf/rsfu/internal/localcluster/clustertest"
)

const (
	// roomName has characters that are special in store keys, URLs and markup.
	roomName    = "algebra/7b <ü> 100%"
	waitTimeout = time.Minute
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// testCluster has three nodes and one store member. Its room starts on node 0, and commands go to node 2.
type testCluster struct {
	*localcluster.Cluster
	t         *testing.T
	tokenPath string
}

func startCluster(t *testing.T, nodeArguments ...string) *testCluster {
	t.Parallel()
	c := &testCluster{t: t, tokenPath: filepath.Join(t.TempDir(), "admin.token")}
	c.Cluster = clustertest.Start(t, localcluster.Config{StoreMemberCount: 1, NodeArguments: nodeArguments})
	require.NoError(t, os.WriteFile(c.tokenPath, []byte(c.runCommand("secret", "admin")), 0o600))
	return c
}

func (c *testCluster) attemptCommand(arguments ...string) (output string, err error) {
	command := exec.CommandContext(newContext(c.t), clustertest.BuildBinary(c.t), arguments...)
	command.Env = []string{"RSFU_KEY_FILE=" + c.KeyPath, "RSFU_ADMIN_URL=" + c.Nodes[2].AdminURL, "RSFU_ADMIN_TOKEN_FILE=" + c.tokenPath}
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
	token, err := c.Key.Sign(auth.Claims{
		Room: roomName, Identity: identity, Grants: auth.AllGrants(), Node: c.Nodes[0].Name, IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(time.Hour),
	})
	require.NoError(c.t, err)
	return token
}
