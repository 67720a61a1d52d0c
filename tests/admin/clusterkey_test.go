package admin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/auth"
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
