package admin_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wovenleaf/rsfu/internal/server/admin"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/layout"
)

// The store and node-0 to node-2 are in region-0, which therefore stays up.
func TestRoomRunsInTheRegionOfItsTokenAndReturnsAfterThatHasCrashed(t *testing.T) {
	c := startClusterWithConfig(t, localcluster.Config{
		NodeCount: 5, Regions: layout.Regions{Count: 2, RTT: 20 * time.Millisecond}, ClientRTTs: []time.Duration{20 * time.Millisecond, 0},
	})
	join := func(identity string) *participant {
		return c.joinWithToken(strings.TrimSpace(c.runCommand("token", "--room", roomName, "--identity", identity, "--region", "region-1")))
	}
	waitForRegion := func(expected string) {
		waitUntil(t, "the room runs in "+expected, func() bool {
			room := runJSONCommand[admin.Room](c, "room", "show", roomName)
			require.Equal(t, "region-1", room.HomeRegion)
			for _, node := range c.Nodes {
				if node.Name == room.Node {
					return node.Region == expected
				}
			}
			return false
		})
	}
	tutor, student := join("tutor"), join("student")
	waitForRegion("region-1")
	require.Regexp(t, `\nnode-2 .* region-0\nnode-3 .* region-1\n`, c.runCommand("node", "list"))
	require.Regexp(t, roomName+` .* region-1`, c.runCommand("room", "list"))

	for _, node := range c.Nodes[3:] {
		node.Kill()
	}
	waitForRegion("region-0")
	tutor.waitForAudioFrom(student)

	for _, node := range c.Nodes[3:] {
		require.NoError(t, node.Start(newContext(t)))
	}
	waitForRegion("region-1")
	student.waitForAudioFrom(tutor)
}
