package admin_test

import (
	"testing"
	"time"

	"github.com/wovenleaf/rsfu/client"
	"github.com/wovenleaf/rsfu/internal/tools/localcluster/clustertest"
	"github.com/wovenleaf/rsfu/protocol"
)

func TestClientThatReachesOnlyADrainedNodeGetsItsFinalError(t *testing.T) {
	c := startCluster(t)
	drained := c.Nodes[2]
	c.runCommand("node", "drain", drained.Name)
	c.joinParticipant("tutor")
	student := c.joinParticipant("student")
	student.BlockSignaling(c.Nodes...)
	c.runCommand("room", "ban", roomName, "student")
	student.UnblockSignaling(drained)
	student.WaitForEnd(protocol.CodeBanned)

	joiner := clustertest.NewParticipant(t, c.Cluster, waiter)
	joiner.BlockSignaling(c.Nodes[:2]...)
	_, err := client.Join(newContext(t), client.Config{URLs: c.URLs(), Token: c.signToken("student", time.Now()), Dial: joiner.Link.Dial})
	clustertest.RequireErrorCode(t, protocol.CodeBanned, err)
}
