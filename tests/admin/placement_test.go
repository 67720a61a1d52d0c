package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

func TestMoveToANamedNodeIsIdempotent(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	moved := runJSONCommand[admin.Room](c, "room", "move", roomName, "node-1")
	require.Equal(t, "node-1", moved.Node)
	require.Equal(t, moved.Epoch, runJSONCommand[admin.Room](c, "room", "move", roomName, "node-1").Epoch)
	require.Regexp(t, roomName+` +2 +node-1 `, c.runCommand("room", "list"))
	tutor.waitForAudioFrom(student)

	target := runJSONCommand[admin.Node](c, "node", "show", "node-2")
	require.Equal(t, target.Name, runJSONCommand[admin.Room](c, "room", "move", roomName, target.Incarnation).Node)

	output, err := c.attemptCommand("room", "move", roomName, "node-9")
	require.Error(t, err)
	require.Regexp(t, `no_target.*node-9`, output)
}

func TestDrainedNodeKeepsRunningAndTakesRoomsAfterAnUndrain(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	require.True(t, runJSONCommand[admin.Node](c, "node", "drain", "node-0").Draining)
	waitUntil(t, "node-0 has no room", func() bool { return runJSONCommand[admin.Node](c, "node", "show", "node-0").RoomCount == 0 })

	require.False(t, runJSONCommand[admin.Node](c, "node", "undrain", "node-0").Draining)
	c.runCommand("room", "move", roomName, "node-0")
	require.Regexp(t, `\nnode-0 +1 .*\nnode-1 +0 .*\nnode-2 +0 `, c.runCommand("node", "list"))
	tutor.waitForAudioFrom(student)
}
