package admin_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

func TestLostMajorityIsUnconfirmedUntilANodeIsRemoved(t *testing.T) {
	c := startCluster(t)
	c.joinParticipant("student")
	c.runCommand("room", "move", roomName, c.Nodes[2].Name)
	output, err := c.attemptCommand("node", "remove", c.Nodes[0].Name)
	require.Error(t, err)
	require.Contains(t, output, admin.CodeNotFound)

	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	output, err = c.attemptCommand("room", "mute", roomName, "student")
	require.Error(t, err)
	require.Contains(t, output, admin.CodeUnconfirmed)

	for _, arguments := range [][]string{{"node", "remove", c.Nodes[0].Name}, {"room", "mute", roomName, "student"}} {
		waitUntil(t, arguments[1]+" succeeds", func() bool {
			_, err := c.attemptCommand(arguments...)
			return err == nil
		})
	}
}

func TestModerationIsConfirmedAfterEveryNodeHasCrashedAndRestarted(t *testing.T) {
	c := startCluster(t)
	c.joinParticipant("student")
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	waitUntil(t, "the mute is confirmed", func() bool {
		_, err := c.attemptCommand("room", "mute", roomName, "student")
		return err == nil
	})
}

func TestDrainOutlastsALostStore(t *testing.T) {
	c := startCluster(t)
	drained := runJSONCommand[admin.Node](c, "node", "drain", c.Nodes[0].Name)
	require.NoError(t, c.Members[0].Wipe())
	require.NoError(t, c.Members[0].Start(newContext(t)))
	var restarted admin.Node
	waitUntil(t, "the node has a new incarnation", func() bool {
		output, err := c.attemptCommand("node", "show", drained.Name, "--json")
		return err == nil && json.Unmarshal([]byte(output), &restarted) == nil && restarted.Incarnation != drained.Incarnation
	})
	require.True(t, restarted.Draining)
}
