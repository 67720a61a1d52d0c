package clients_test

import "testing"

func TestPeersSuspectANodeThatLosesOnlyThem(t *testing.T) {
	c := startCluster(t)
	tutor, student := c.joinParticipant("tutor"), c.joinParticipant("student")
	tutor.waitForMediaFrom(student)
	c.gates.ToPeers.Block()
	c.gates.FromPeers.Block()
	c.waitForLog("node suspected", c.Nodes[1:]...)
	c.gates.ToPeers.Unblock()
	c.gates.FromPeers.Unblock()
	c.waitForLog("node recovered", c.Nodes[1:]...)
	tutor.waitForMediaFrom(student)
}
