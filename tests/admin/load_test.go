package admin_test

import (
	"testing"

	"github.com/wovenleaf/rsfu/internal/server/admin"
)

func TestNodePublishesTheCapacityThatItsTrafficLeavesOnItsLink(t *testing.T) {
	// A load of 1 is about 40 packets a second, so the idle link has a capacity of 445.
	c := startCluster(t, "--link-packet-rate=20000")
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	tutor.waitForAudioFrom(student)
	waitUntil(t, "the owner publishes the load of its room and the capacity of its link", func() bool {
		node := runJSONCommand[admin.Node](c, "node", "show", runJSONCommand[admin.Room](c, "room", "show", roomName).Node)
		return node.Load > 0 && node.Capacity > node.Load && node.Capacity < 2000
	})
}
