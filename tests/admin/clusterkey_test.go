package admin_test

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
)

func TestModerationAndWebhooksWorkWhileTheClusterKeyIsReplaced(t *testing.T) {
	r, secondaryPath := startReceiver(t), filepath.Join(t.TempDir(), "secondary.key")
	require.NoError(t, auth.WriteKeyFile(secondaryPath, auth.GenerateKey()))
	c := startCluster(t, "--webhook-url", r.url, "--secondary-key-file", secondaryPath)
	require.NoError(t, os.Rename(secondaryPath, c.KeyPath))
	require.NoError(t, auth.WriteKeyFile(secondaryPath, c.Key))
	require.NoError(t, c.Nodes[2].Terminate(newContext(t)))
	require.NoError(t, c.Nodes[2].Start(t.Context()))

	// Node 2 and the receiver use the new key. The owner, the admin token and the join tokens use the old one.
	c.joinParticipant("student")
	c.runCommand("room", "mute", roomName, "student")
	r.receiveUntil(c, 4, http.StatusOK)
	waitUntil(t, "the room has moved", func() bool {
		_, err := c.attemptCommand("room", "move", roomName, c.Nodes[2].Name)
		return err == nil
	})
	c.joinParticipant("tutor")
}

func TestNodeWithAnotherKeyDoesNotStart(t *testing.T) {
	c, keyPath := startCluster(t), filepath.Join(t.TempDir(), "other.key")
	require.NoError(t, auth.WriteKeyFile(keyPath, auth.GenerateKey()))
	// The system's choice of a TCP port may be in use for UDP.
	peerAddress, releaseAddress, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, releaseAddress()) })
	output, err := exec.CommandContext(newContext(t), clustertest.BuildBinary(t), "server",
		"--name=added", "--key-file="+keyPath, "--store="+strings.Join(c.StoreEndpoints(), ","), "--media-port=0",
		"--listen=127.0.0.1:0", "--advertise-url=ws://127.0.0.1:1", "--peer-listen="+peerAddress, "--advertise-peer-url=http://127.0.0.1:1").CombinedOutput()
	require.Contains(t, string(output), "key-file has another key than the running nodes")
	require.EqualError(t, err, "exit status 2")
	require.NotContains(t, c.runCommand("node", "list"), "added")
}
